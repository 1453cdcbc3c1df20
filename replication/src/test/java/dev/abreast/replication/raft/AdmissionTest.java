package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.PeerSecurity;
import dev.abreast.replication.storage.Checkpoint;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One real voter with an empty disk, among voters that the test plays over real links. */
class AdmissionTest {
  private static final long PATIENCE_SECONDS = 30;

  @TempDir Path root;
  private final Address self = Ports.free();
  private final List<Played> others = new ArrayList<>();
  private DataFolder folder;
  private RaftNode node;

  /** A voter that says what it is told to, and notes the votes that it is asked for. */
  private final class Played implements Transport.Handler {
    final Address address = Ports.free();
    final Semaphore asked = new Semaphore(0);
    final List<RequestVoteRequest> voteRequests = new CopyOnWriteArrayList<>();
    final Transport transport;
    volatile boolean up = true;
    volatile LongSupplier nonce = () -> 1;
    volatile long term = 1;
    volatile Position position = new Position(1, 5);
    volatile Position barrier;

    Played() throws IOException {
      RaftConfig config = new RaftConfig(address, address, List.of(), folder, PeerSecurity.none());
      transport = new Transport(config, new ClusterClock(System::currentTimeMillis));
      transport.listen(this);
    }

    @Override
    public void onRequest(Address from, Object request, Consumer<Object> reply) {
      if (request instanceof RequestVoteRequest vote) {
        voteRequests.add(vote);
      } else if (request == Wire.Ask.BARRIER) {
        reply.accept(barrier);
      } else {
        Standing standing =
            new Standing(
                nonce.getAsLong(), term, position, everyone(), "id", true, barrier != null);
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

    boolean winsVote(long inTerm, Position last) {
      Object answer =
          call(
              RequestVoteRequest.newBuilder()
                  .setGroupId(Exchange.GROUP)
                  .setServerId(address.toString())
                  .setPeerId(self.toString())
                  .setPreVote(false)
                  .setTerm(inTerm)
                  .setLastLogTerm(last.term())
                  .setLastLogIndex(last.index())
                  .build());
      return answer instanceof RequestVoteResponse response && response.getGranted();
    }

    boolean isFollowed(long inTerm) {
      Object answer =
          call(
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

    private Object call(Object request) {
      CompletableFuture<Object> answer = new CompletableFuture<>();
      transport.call(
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

  /** It may have led that term, or voted for its leader. */
  @Test
  void itDoesNotVoteInTheTermThatItLearns() throws Exception {
    Played candidate = play(2);
    others.getLast().term = 2;
    startAndAwaitAdmission();

    assertThat(candidate.winsVote(2, candidate.position)).isFalse();
    assertThat(candidate.winsVote(3, candidate.position)).isTrue();
  }

  /** Of five voters, the one not heard may be the only one that knows of a newer leader. */
  @Test
  void threeAnswersOfFourLetNoDeposedLeaderUseIt() throws Exception {
    Played deposed = play(4);
    Played newer = others.getLast();
    newer.term = 2;
    newer.up = false;
    start();

    deposed.awaitRounds(4);
    assertThat(deposed.isFollowed(1)).isFalse();
    assertThat(node.waitingFor()).contains(newer.address + " (down)");

    newer.up = true;
    awaitAdmission();
    assertThat(deposed.isFollowed(1)).isFalse();
    assertThat(newer.isFollowed(2)).isTrue();
  }

  @Test
  void aVoterThatRestartsBetweenRoundsIsNotHeard() throws Exception {
    Played restarting = play(2);
    restarting.nonce = new AtomicLong()::incrementAndGet;
    start();

    restarting.awaitRounds(5);

    assertThat(restarting.winsVote(5, restarting.position)).isFalse();
    assertThat(restarting.isFollowed(5)).isFalse();
  }

  @Test
  void itBacksNobodyBelowTheFloorAndDoesNotStand() throws Exception {
    Played behind = play(2);
    behind.position = new Position(1, 3);
    startAndAwaitAdmission();

    behind.awaitRounds(15);

    assertThat(behind.voteRequests).isEmpty();
    assertThat(behind.winsVote(2, behind.position)).isFalse();
    assertThat(others.getLast().winsVote(2, new Position(1, 5))).isTrue();
  }

  /** Otherwise nobody could ever be elected. */
  @Test
  void theFloorComesDownWhenItsHolderLosesIt() throws Exception {
    Played holder = play(2);
    holder.position = new Position(1, 9);
    startAndAwaitAdmission();
    assertThat(holder.winsVote(2, new Position(1, 5))).isFalse();

    holder.nonce = () -> 2;
    holder.position = new Position(1, 5);
    holder.awaitRounds(4);

    assertThat(holder.winsVote(2, new Position(1, 5))).isTrue();
  }

  @Test
  void aLeadersBarrierAdmitsItWhileAnotherVoterIsDown() throws Exception {
    Played leader = play(4);
    leader.term = 3;
    leader.barrier = new Position(3, 8);
    others.getLast().up = false;
    startAndAwaitAdmission();

    assertThat(others.get(1).isFollowed(2)).isFalse();
    assertThat(others.get(1).winsVote(4, new Position(3, 7))).isFalse();
    assertThat(leader.isFollowed(3)).isTrue();
  }

  private Played play(int count) throws IOException {
    folder = DataFolder.open(root);
    for (int i = 0; i < count; i++) {
      others.add(new Played());
    }
    return others.getFirst();
  }

  private List<Address> everyone() {
    return Stream.concat(Stream.of(self), others.stream().map(played -> played.address)).toList();
  }

  private void start() throws IOException {
    node =
        new RaftNode(
            new RaftConfig(self, self, everyone(), folder, PeerSecurity.none()), new Idle());
    node.start();
  }

  private void startAndAwaitAdmission() throws Exception {
    start();
    awaitAdmission();
  }

  private void awaitAdmission() throws InterruptedException {
    for (int round = 0; !node.waitingFor().startsWith("catching up"); round++) {
      assertThat(round).isLessThan(300);
      others.getFirst().awaitRounds(1);
    }
  }

  /** No entry ever commits in these tests. */
  private static final class Idle implements StateMachine {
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
