package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.PeerSecurity;
import dev.abreast.replication.storage.Capture;
import dev.abreast.replication.storage.Checkpoint;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** One real voter with an empty disk, among voters that the test plays over real links. */
abstract class PlayedVotersTestBase {
  static final long PATIENCE_SECONDS = 30;

  @TempDir Path root;
  final Address self = Ports.free();
  final List<Played> others = new ArrayList<>();
  private DataFolder folder;
  RaftNode node;

  record Asked(Object request, Consumer<Object> reply) {}

  /** A voter that says what it is told to, and notes what else it is sent. */
  final class Played implements Transport.Handler {
    final Address address = Ports.free();
    final Semaphore asked = new Semaphore(0);
    final BlockingQueue<Asked> requests = new LinkedBlockingQueue<>();
    final Transport transport;
    volatile boolean up = true;
    volatile LongSupplier nonce = () -> 1;
    volatile long term = 1;
    volatile Position position = new Position(1, 5);
    volatile Position barrier;

    Played() throws IOException {
      transport = newLinks();
      transport.listen(this);
    }

    /** Another set of links under this voter's name. */
    Transport newLinks() {
      RaftConfig config = new RaftConfig(address, address, List.of(), folder, PeerSecurity.none());
      return new Transport(config, new ClusterClock(System::currentTimeMillis));
    }

    @Override
    public void onRequest(Address from, Object request, Consumer<Object> reply) {
      if (!(request instanceof Wire.Ask)) {
        requests.add(new Asked(request, reply));
      } else if (request == Wire.Ask.BARRIER) {
        reply.accept(barrier);
      } else {
        Standing standing =
            new Standing(
                nonce.getAsLong(),
                term,
                position,
                everyone(),
                "id",
                true,
                barrier != null,
                Abilities.UNREPORTED);
        reply.accept(up ? standing : Wire.refusal("down"));
        asked.release();
      }
    }

    @Override
    public void onHangUp(Address from) {}

    void awaitRounds(int count) throws InterruptedException {
      asked.drainPermits();
      assertThat(asked.tryAcquire(count, PATIENCE_SECONDS, SECONDS)).isTrue();
    }

    /** Drops requests until a wanted one comes. */
    Asked await(Predicate<Object> wanted) throws InterruptedException {
      while (true) {
        Asked next = requests.poll(PATIENCE_SECONDS, SECONDS);
        assertThat(next).isNotNull();
        if (wanted.test(next.request())) {
          return next;
        }
      }
    }

    boolean winsVote(long inTerm, Position last) {
      return isGranted(false, inTerm, last);
    }

    boolean winsPreVote(long inTerm, Position last) {
      return isGranted(true, inTerm, last);
    }

    private boolean isGranted(boolean preVote, long inTerm, Position last) {
      Object answer =
          call(
              transport,
              RequestVoteRequest.newBuilder()
                  .setGroupId(Exchange.GROUP)
                  .setServerId(address.toString())
                  .setPeerId(self.toString())
                  .setPreVote(preVote)
                  .setTerm(inTerm)
                  .setLastLogTerm(last.term())
                  .setLastLogIndex(last.index())
                  .build());
      return answer instanceof RequestVoteResponse response && response.getGranted();
    }

    boolean isFollowed(long inTerm) {
      return isFollowed(inTerm, transport);
    }

    boolean isFollowed(long inTerm, Transport links) {
      Object answer =
          call(
              links,
              AppendEntriesRequest.newBuilder()
                  .setGroupId(Exchange.GROUP)
                  .setServerId(address.toString())
                  .setPeerId(self.toString())
                  .setTerm(inTerm)
                  .setPrevLogTerm(0)
                  .setPrevLogIndex(0)
                  .setCommittedIndex(0)
                  .build());
      return answer instanceof AppendEntriesResponse response && response.getSuccess();
    }

    private Object call(Transport links, Object request) {
      CompletableFuture<Object> answer = new CompletableFuture<>();
      links.call(
          self,
          Transport.Lane.CONTROL,
          request,
          SECONDS.toMillis(PATIENCE_SECONDS),
          answer::complete);
      return answer.join();
    }
  }

  @AfterEach
  void stop() throws IOException {
    node.close();
    others.forEach(played -> played.transport.close());
    folder.close();
  }

  Played play(int count) throws IOException {
    folder = DataFolder.open(root);
    for (int i = 0; i < count; i++) {
      others.add(new Played());
    }
    return others.getFirst();
  }

  private List<Address> everyone() {
    return Stream.concat(Stream.of(self), others.stream().map(played -> played.address)).toList();
  }

  void start() throws IOException {
    node =
        new RaftNode(
            new RaftConfig(self, self, everyone(), folder, PeerSecurity.none()), new Idle());
    node.start();
  }

  void startAndAwaitAdmission() throws Exception {
    start();
    awaitAdmission();
  }

  void awaitAdmission() throws InterruptedException {
    for (int round = 0; !node.waitingFor().startsWith("catching up"); round++) {
      assertThat(round).isLessThan(300);
      others.getFirst().awaitRounds(1);
    }
  }

  /** No entry ever commits in these tests. */
  private static final class Idle implements StateMachine {
    @Override
    public Abilities abilities() {
      return Abilities.UNREPORTED;
    }

    @Override
    public void load(Checkpoint checkpoint) {}

    @Override
    public void publish() {}

    @Override
    public void apply(ByteBuffer entry, Proposal proposal) {}

    @Override
    public Capture capture() {
      throw new AssertionError();
    }

    @Override
    public void onChange() {}

    @Override
    public void onFatal(Throwable cause) {
      throw new AssertionError(cause);
    }
  }
}
