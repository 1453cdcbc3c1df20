package dev.abreast.replication.raft;

import static com.alipay.sofa.jraft.entity.EnumOutter.EntryType.ENTRY_TYPE_CONFIGURATION;
import static com.alipay.sofa.jraft.entity.EnumOutter.EntryType.ENTRY_TYPE_DATA;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.ByteString;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Head;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.PeerSecurity;
import dev.abreast.replication.storage.Capture;
import dev.abreast.replication.storage.Checkpoint;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** One real voter with an empty disk, among voters that the test plays over real links. */
abstract class PlayedVotersTestBase {
  static final long TIMEOUT_SECONDS = 30;

  @TempDir Path root;
  final Address self = Ports.free();
  final List<Played> others = new ArrayList<>();
  DataFolder folder;
  final Machine machine = new Machine();
  CommitRoom room = CommitRoom.OF_THIS_PROCESS;
  RaftNode node;

  record Asked(Object request, Consumer<Object> reply) {
    /** Grants a vote, or acknowledges an append. */
    void agree() {
      if (request instanceof RequestVoteRequest vote) {
        long term = vote.getPreVote() ? vote.getTerm() - 1 : vote.getTerm();
        reply.accept(RequestVoteResponse.newBuilder().setTerm(term).setGranted(true).build());
      } else if (request instanceof AppendEntriesRequest append) {
        reply.accept(
            AppendEntriesResponse.newBuilder().setTerm(append.getTerm()).setSuccess(true).build());
      } else if (request instanceof RaftMessages.Welcome
          || request instanceof RaftMessages.Deposit
          || request instanceof RaftMessages.Redeem) {
        reply.accept(RaftMessages.Done.DONE);
      }
    }
  }

  /** A log entry for a played leader to send. */
  record Entry(EntryMeta meta, ByteString data) {
    static Entry of(long term, int bytes) {
      byte[] data = new byte[bytes];
      data[0] = 1;
      return new Entry(
          EntryMeta.newBuilder().setTerm(term).setType(ENTRY_TYPE_DATA).setDataLen(bytes).build(),
          ByteString.copyFrom(data));
    }

    static Entry voters(long term, List<Address> voters, List<Address> outgoing) {
      return new Entry(
          EntryMeta.newBuilder()
              .setTerm(term)
              .setType(ENTRY_TYPE_CONFIGURATION)
              .addAllPeers(Peers.texts(voters))
              .addAllOldPeers(Peers.texts(outgoing))
              .build(),
          ByteString.EMPTY);
    }
  }

  /** A voter that says what it is told to, and notes what else it is sent. */
  final class Played implements Transport.Handler {
    final Address address = Ports.free();
    final Semaphore asked = new Semaphore(0);
    final BlockingQueue<Asked> requests = new LinkedBlockingQueue<>();
    final AtomicInteger keepAlives = new AtomicInteger();
    final Transport transport;
    volatile boolean up = true;
    volatile LongSupplier nonce = () -> 1;
    volatile long term = 1;
    volatile LogPosition position = new LogPosition(1, 5);
    volatile LogPosition barrier;
    volatile long epoch;
    volatile int level = FeatureLevel.NEWEST.number();
    volatile String clusterId = "id";
    volatile List<Address> joining = List.of();
    volatile Absence absence;

    /** Whether its log names no other voter. */
    volatile boolean isAlone;

    /** The requests that it agrees to at once. */
    volatile Predicate<Object> obeys = _ -> false;

    Played() throws IOException {
      transport = newLinks();
      transport.listen(this);
    }

    /** Another set of links under this voter's name. */
    Transport newLinks() {
      return new Transport(configOf(address), new ClusterClock(System::currentTimeMillis));
    }

    @Override
    public void onRequest(Address from, Object request, Consumer<Object> reply) {
      if (request.equals(RaftMessages.KEEP_ALIVE)) {
        keepAlives.incrementAndGet();
        reply.accept(RaftMessages.refusal("alive"));
      } else if (!(request instanceof RaftMessages.Ask)) {
        Asked next = new Asked(request, reply);
        requests.add(next);
        if (obeys.test(request)) {
          next.agree();
        }
      } else if (request == RaftMessages.Ask.BARRIER) {
        reply.accept(barrier);
      } else {
        VoterStatus status = status();
        reply.accept(up ? status : RaftMessages.refusal("down"));
        asked.release();
      }
    }

    @Override
    public void onHangUp(Address from) {}

    VoterStatus status() {
      List<Address> voters = isAlone ? List.of(address) : everyone();
      return new VoterStatus(
          nonce.getAsLong(),
          term,
          position,
          voters,
          clusterId,
          true,
          barrier != null,
          new Capabilities(level, Long.MAX_VALUE, Long.MAX_VALUE),
          Peers.majorityOf(voters.stream().filter(voter -> !joining.contains(voter)).toList()),
          epoch,
          0,
          List.of(),
          joining,
          absence);
    }

    void awaitRounds(int count) throws InterruptedException {
      asked.drainPermits();
      assertThat(asked.tryAcquire(count, TIMEOUT_SECONDS, SECONDS)).isTrue();
    }

    /** Drops requests until a wanted one comes. */
    Asked await(Predicate<Object> wanted) throws InterruptedException {
      while (true) {
        Asked next = requests.poll(TIMEOUT_SECONDS, SECONDS);
        assertThat(next).isNotNull();
        if (wanted.test(next.request())) {
          return next;
        }
      }
    }

    boolean winsVote(long inTerm, LogPosition last) {
      return isGranted(false, inTerm, last);
    }

    boolean winsPreVote(long inTerm, LogPosition last) {
      return isGranted(true, inTerm, last);
    }

    private boolean isGranted(boolean preVote, long inTerm, LogPosition last) {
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
      return isSuccess(call(links, appending(inTerm, LogPosition.NONE, 0, List.of())));
    }

    /** Sends an append as the leader of a term, and says whether the voter took it. */
    boolean appends(long inTerm, LogPosition previous, long committed, List<Entry> entries) {
      return isSuccess(call(transport, appending(inTerm, previous, committed, entries)));
    }

    AppendEntriesRequest appending(
        long inTerm, LogPosition previous, long committed, List<Entry> entries) {
      return AppendEntriesRequest.newBuilder()
          .setGroupId(Exchange.GROUP)
          .setServerId(address.toString())
          .setPeerId(self.toString())
          .setTerm(inTerm)
          .setPrevLogTerm(previous.term())
          .setPrevLogIndex(previous.index())
          .setCommittedIndex(committed)
          .addAllEntries(entries.stream().map(Entry::meta).toList())
          .setData(ByteString.copyFrom(entries.stream().map(Entry::data).toList()))
          .build();
    }

    CompletableFuture<Object> send(Transport links, Object request) {
      CompletableFuture<Object> answer = new CompletableFuture<>();
      links.call(
          self,
          Transport.Channel.CONTROL,
          request,
          SECONDS.toMillis(TIMEOUT_SECONDS),
          answer::complete);
      return answer;
    }

    private Object call(Transport links, Object request) {
      return send(links, request).join();
    }

    private static boolean isSuccess(Object answer) {
      return answer instanceof AppendEntriesResponse response && response.getSuccess();
    }
  }

  @AfterEach
  void stop() throws IOException {
    machine.mayGoOn.complete(null);
    node.close();
    others.forEach(played -> played.transport.close());
    folder.close();
    assertThat(machine.failures).isEmpty();
  }

  Played play(int count) throws IOException {
    folder = DataFolder.open(root);
    for (int i = 0; i < count; i++) {
      others.add(new Played());
    }
    return others.getFirst();
  }

  RaftConfig configOf(Address played) {
    return new RaftConfig(played, played, List.of(), folder, PeerSecurity.none());
  }

  List<Address> everyone() {
    return Stream.concat(Stream.of(self), others.stream().map(played -> played.address)).toList();
  }

  void start() throws IOException {
    start(everyone());
  }

  void start(List<Address> voters) throws IOException {
    node =
        new RaftNode(
            new RaftConfig(
                self,
                self,
                voters,
                List.of(),
                folder,
                PeerSecurity.none(),
                System::currentTimeMillis,
                1L << 40,
                room,
                Long.MAX_VALUE),
            machine);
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

  /** Starts the voter among others whose logs are empty too, and waits until it may vote. */
  void startInANewCluster() throws IOException {
    for (Played played : others) {
      played.position = LogPosition.NONE;
      played.clusterId = "";
    }
    start();
    await(() -> node.waitingFor() == null);
  }

  /** Starts the voter in a new cluster, all of whose other voters do as it says. */
  void startAsLeader() throws IOException {
    others.forEach(played -> played.obeys = _ -> true);
    startInANewCluster();
    await(() -> self.equals(node.leader()));
  }

  static void await(BooleanSupplier condition) {
    long end = System.nanoTime() + SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).as("the time waited").isLessThan(end);
      LockSupport.parkNanos(1_000_000);
    }
  }

  static boolean isVote(Object request, boolean preVote) {
    return request instanceof RequestVoteRequest vote && vote.getPreVote() == preVote;
  }

  /** Counts what it is given, and can be held at that. */
  static final class Machine implements StateMachine {
    final AtomicInteger applied = new AtomicInteger();
    final AtomicInteger loads = new AtomicInteger();
    final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    volatile CompletableFuture<Void> mayGoOn = CompletableFuture.completedFuture(null);
    volatile byte[] loaded;
    volatile int level = FeatureLevel.NEWEST.number();
    volatile Supplier<Capture> captures =
        () -> {
          throw new AssertionError("no checkpoint is due");
        };

    @Override
    public int level() {
      return level;
    }

    @Override
    public Capabilities capabilities() {
      return new Capabilities(FeatureLevel.NEWEST.number(), Long.MAX_VALUE, Long.MAX_VALUE);
    }

    @Override
    public void load(Checkpoint checkpoint) throws IOException {
      loads.incrementAndGet();
      mayGoOn.join();
      loaded = Channels.newInputStream(checkpoint).readAllBytes();
    }

    @Override
    public void publish() {}

    @Override
    public void apply(
        ByteBuffer entry, Proposal proposal, Runnable beforeShowing, Runnable beforeAnswering) {
      mayGoOn.join();
      beforeShowing.run();
      applied.incrementAndGet();
      beforeAnswering.run();
    }

    @Override
    public Head head() {
      return Head.EMPTY;
    }

    @Override
    public Capture capture() {
      return captures.get();
    }

    @Override
    public void onChange() {}

    @Override
    public void onFatal(Throwable cause) {
      failures.add(cause);
    }
  }
}
