package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.abreast.model.Failure;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AppendWindowTest extends PlayedVotersTestBase {
  private static final int ENTRY_BYTES = 5 << 20;
  private static final int ENTRIES = 6;

  @Test
  void aSilentFollowerIsSentNoMoreThanFitsAndLaterGetsTheRest() throws Exception {
    Played silent = leadWithASilentFollower(128 << 20);

    // The second fills the room of 8 MiB.
    List<Asked> sent = largeAppendsTo(silent);
    assertThat(sent).hasSizeBetween(1, 2);
    silent.requests.clear();
    silent.await(AppendWindowTest::isHeartbeat);

    silent.obeys = _ -> true;
    sent.forEach(Asked::agree);
    for (int number = sent.size(); number < ENTRIES; number++) {
      var append = (AppendEntriesRequest) silent.await(AppendWindowTest::isLarge).request();
      assertThat(append.getData().asReadOnlyByteBuffer()).isEqualTo(entry(number));
    }
  }

  @Test
  void aLargeHeapSendsWithoutWaitingForAnswers() throws Exception {
    Played silent = leadWithASilentFollower(4L << 30);

    await(() -> largeAppendsTo(silent).size() == ENTRIES);
  }

  @Test
  void theAppendsOfALongEntryShareItsBytes() throws Exception {
    room = new CommitRoom(4L << 30);
    Played silent = play(2);
    startAsLeader();
    silent.obeys = request -> !isLarge(request);
    ByteBuffer entry = entry(0);
    long before = liveBytes();
    for (int number = 0; number < ENTRIES; number++) {
      commit(entry.duplicate());
      silent.await(AppendWindowTest::isLarge);
    }

    await(() -> {
      others.forEach(follower -> follower.requests.clear());
      return liveBytes() - before < ENTRIES / 2 * ENTRY_BYTES;
    });
  }

  private static long liveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  /** Commits large entries with the other follower, and returns the one that answers none. */
  private Played leadWithASilentFollower(long heapBytes) throws IOException {
    room = new CommitRoom(heapBytes);
    Played silent = play(2);
    startAsLeader();
    silent.obeys = request -> !isLarge(request);
    for (int number = 0; number < ENTRIES; number++) {
      commit(entry(number));
      if (number == 0) {
        await(() -> !largeAppendsTo(silent).isEmpty());
      }
    }
    return silent;
  }

  private void commit(ByteBuffer entry) {
    CompletableFuture<Object> outcome = new CompletableFuture<>();
    Proposal proposal =
        new Proposal() {
          @Override
          public void onCommitted() {
            outcome.complete("committed");
          }

          @Override
          public void onFailed(Failure failure) {
            outcome.complete(failure);
          }
        };
    assertThat(node.propose(entry, proposal)).isTrue();
    await(outcome::isDone);
    assertThat(outcome.join()).isEqualTo("committed");
  }

  private static ByteBuffer entry(int number) {
    byte[] bytes = new byte[ENTRY_BYTES];
    new Random(number).nextBytes(bytes);
    bytes[0] = 1;
    return ByteBuffer.wrap(bytes);
  }

  private static List<Asked> largeAppendsTo(Played follower) {
    return follower.requests.stream().filter(asked -> isLarge(asked.request())).toList();
  }

  private static boolean isLarge(Object request) {
    return request instanceof AppendEntriesRequest append && append.getData().size() >= ENTRY_BYTES;
  }

  private static boolean isHeartbeat(Object request) {
    return request instanceof AppendEntriesRequest append
        && !append.getPeerId().isEmpty()
        && !append.hasData();
  }
}
