package dev.abreast.replication.voter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Block;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.PeerSecurity;
import dev.abreast.replication.raft.CommitRoom;
import dev.abreast.replication.raft.Crashes;
import dev.abreast.replication.raft.Ports;
import dev.abreast.replication.raft.RaftConfig;
import dev.abreast.replication.raft.RaftNode;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Real voters on real ports and files, in this process, and what a test may do to them. */
final class Voters implements AutoCloseable {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(60);

  private final Path root;
  private final List<Node> nodes = new ArrayList<>();
  private final AtomicLong counter = new AtomicLong();

  /** The digest of the history up to each revision that any voter has applied. */
  private final Map<Long, Long> digests = new ConcurrentHashMap<>();

  private final List<String> violations = new CopyOnWriteArrayList<>();
  long checkpointLogBytes = 64L << 20;
  CommitRoom room = CommitRoom.OF_THIS_PROCESS;
  boolean keepsBlocks;

  /** Unless a test lowers it, no voter is excluded, however slow the machine is. */
  long absenceMillis = Long.MAX_VALUE;

  /** One address and folder, which a voter may run on. */
  final class Node implements Voter.Listener {
    final Address address = Ports.free();
    final Path path = root.resolve("node" + nodes.size());
    final List<Block> blocks = new CopyOnWriteArrayList<>();
    GraphOptions options = GraphOptions.DEFAULT;
    volatile long clockOffsetMillis;

    /** How long each block holds the apply thread. */
    volatile long blockMillis;

    volatile Graph graph;

    /** The revision at which its present graph was loaded. */
    volatile long firstRevision;

    volatile Throwable fatal;
    volatile Voter voter;
    private volatile CompletableFuture<Void> mayApply = CompletableFuture.completedFuture(null);
    private DataFolder folder;

    Node start() throws IOException {
      return start(nodes);
    }

    Node start(List<Node> voters) throws IOException {
      folder = DataFolder.open(path);
      fatal = null;
      voter = Voter.start(config(voters, folder), options, this);
      return this;
    }

    RaftConfig config(List<Node> voters, DataFolder opened) {
      return new RaftConfig(
          address,
          address,
          voters.stream().map(node -> node.address).toList(),
          List.of(),
          opened,
          PeerSecurity.none(),
          () -> System.currentTimeMillis() + clockOffsetMillis,
          checkpointLogBytes,
          room,
          absenceMillis);
    }

    /** Holds the apply thread at its next block, as a long replay would. */
    void holdApplying() {
      mayApply = new CompletableFuture<>();
    }

    void resumeApplying() {
      mayApply.complete(null);
    }

    void stop() throws IOException {
      resumeApplying();
      if (voter != null) {
        voter.close();
        folder.close();
        voter = null;
        graph = null;
      }
    }

    /** Stops without a word to the others, and so without a stop token. */
    void crash() throws IOException {
      Crashes.silence(voter.raft);
      stop();
    }

    boolean leads() {
      Voter running = voter;
      return running != null && address.equals(running.leader());
    }

    String clusterId() {
      return folder.clusterId();
    }

    void awaitRevision(long revision) {
      await(
          address + " to vote, and to reach revision " + revision,
          () -> graph != null && graph.revision() >= revision && voter.waitingFor() == null);
    }

    void awaitWaitingFor(String words) {
      await(address + " to say " + words, () -> String.valueOf(voter.waitingFor()).contains(words));
    }

    /** Copies the stopped node's folder. */
    Path saveDisk() throws IOException {
      Path copy = Files.createTempDirectory(root, "disk");
      copy(path, copy);
      return copy;
    }

    void restoreDisk(Path saved) throws IOException {
      wipe();
      copy(saved, path);
    }

    void wipe() throws IOException {
      for (Path file : files(path, "")) {
        Files.delete(file);
      }
    }

    /** Flips one bit of the first file whose name ends so. */
    void corrupt(String ending, long offset) throws IOException {
      try (RandomAccessFile file =
          new RandomAccessFile(files(path, ending).getFirst().toFile(), "rw")) {
        file.seek(offset);
        int old = file.read();
        file.seek(offset);
        file.write(old ^ 1);
      }
    }

    @Override
    public void onGraph(Graph published) {
      firstRevision = published.revision();
      graph = published;
    }

    @Override
    public void onBlock(Block block) {
      mayApply.join();
      LockSupport.parkNanos(MILLISECONDS.toNanos(blockMillis));
      if (keepsBlocks) {
        blocks.add(block);
      }
      Long earlier = digests.putIfAbsent(block.lastRevision(), block.digest());
      if (earlier != null && earlier != block.digest()) {
        violations.add(address + " has another history at revision " + block.lastRevision());
      }
    }

    @Override
    public void onChange() {}

    @Override
    public void onFatal(Throwable cause) {
      fatal = cause;
    }
  }

  Voters(Path root) {
    this.root = root;
  }

  /** Starts a new cluster, and waits until all its voters may vote. */
  void start(int count) throws IOException {
    for (int i = 0; i < count; i++) {
      add();
    }
    startAll();
    awaitAll(0);
  }

  Node add() {
    nodes.add(new Node());
    return nodes.getLast();
  }

  List<Node> all() {
    return List.copyOf(nodes);
  }

  void startAll() throws IOException {
    for (Node node : nodes) {
      if (node.voter == null) {
        node.start();
      }
    }
  }

  void startEach(List<Node> some) throws IOException {
    for (Node node : some) {
      node.start();
    }
  }

  /**
   * Asks again, as the command does, while voters start or the one that is gone has just answered.
   */
  void writeOff(Node asked, Node gone) {
    await(
        "a write-off",
        () -> {
          try {
            asked.voter.writeOff(List.of(gone.address)).join();
            return true;
          } catch (CompletionException e) {
            assertThat(((AbreastException) e.getCause()).code())
                .as("%s", e)
                .isEqualTo(ErrorCode.UNAVAILABLE);
            return false;
          }
        });
  }

  void stopAll() throws IOException {
    for (Node node : nodes) {
      node.stop();
    }
  }

  void awaitAll(long revision) {
    nodes.stream().filter(node -> node.voter != null).forEach(node -> node.awaitRevision(revision));
  }

  /** After a recovery, revisions that were lost may be given out again. */
  void forgetHistory() {
    digests.clear();
  }

  Node leader() {
    Node[] found = new Node[1];
    await(
        "a leader",
        () -> (found[0] = nodes.stream().filter(Node::leads).findAny().orElse(null)) != null);
    return found[0];
  }

  List<Node> followers() {
    Node leader = leader();
    return nodes.stream().filter(node -> !node.equals(leader)).toList();
  }

  /** A commit unlike any other, with a text of this many characters. */
  Commit nextCommit(int length) {
    long number = counter.incrementAndGet();
    Update update = Update.setting(Map.of("number", number, "text", "x".repeat(length)));
    return Commit.of(new Change.Put(new VertexId("Truck", number % 100), update))
        .withRetryKey(new RetryKey("test", number));
  }

  static CompletableFuture<Outcome> submit(Voter voter, Commit commit) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    voter.submit(List.of(CommitCodec.encode(commit)), all -> outcome.complete(all.getFirst()));
    return outcome.orTimeout(TIMEOUT_NANOS, NANOSECONDS);
  }

  /** Sends a commit to whoever leads, until it has a lasting outcome. */
  Committed commit(Commit commit) {
    while (true) {
      Voter voter = leader().voter;
      Outcome outcome = voter == null ? RaftNode.NOT_LEADER : submit(voter, commit).join();
      if (outcome instanceof Committed committed) {
        return committed;
      }
      assertThat(((Failure) outcome).code().isTransient()).as("%s", outcome).isTrue();
    }
  }

  /** Makes commits one by one, and returns the last one's revision. */
  long commit(int count, int length) {
    long revision = 0;
    for (int i = 0; i < count; i++) {
      revision = commit(nextCommit(length)).revision();
    }
    return revision;
  }

  /** Watches for longer than several elections would take. */
  void assertNobodyLeads() {
    long end = System.nanoTime() + SECONDS.toNanos(2);
    while (System.nanoTime() < end) {
      assertThat(nodes).noneMatch(Node::leads);
      LockSupport.parkNanos(MILLISECONDS.toNanos(5));
    }
  }

  void await(String what, BooleanSupplier condition) {
    long end = System.nanoTime() + TIMEOUT_NANOS;
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > end) {
        throw new AssertionError("Waited in vain for " + what + ": " + describe());
      }
      LockSupport.parkNanos(MILLISECONDS.toNanos(2));
    }
  }

  /** A running node renames its drafts at any time, which would fail {@link Files#walk}. */
  static List<Path> files(Path folder, String ending) throws IOException {
    List<Path> found = new ArrayList<>();
    try (Stream<Path> all = Files.list(folder)) {
      for (Path file : all.sorted().toList()) {
        if (Files.isDirectory(file)) {
          found.addAll(files(file, ending));
        } else if (file.toString().endsWith(ending)) {
          found.add(file);
        }
      }
    }
    return found;
  }

  /** Stops every voter, and checks that they all had one history and none failed. */
  @Override
  public void close() throws IOException {
    stopAll();
    assertThat(violations).isEmpty();
    for (Node node : nodes) {
      if (node.fatal != null) {
        throw new AssertionError(node.address + " failed", node.fatal);
      }
    }
  }

  private List<String> describe() {
    return nodes.stream()
        .filter(node -> node.voter != null)
        .map(node ->
            "%s: %s, %s".formatted(node.address, node.voter.waitingFor(), node.voter.stats()))
        .toList();
  }

  private static void copy(Path from, Path to) throws IOException {
    for (Path file : files(from, "")) {
      Path target = to.resolve(from.relativize(file));
      Files.createDirectories(target.getParent());
      Files.copy(file, target);
    }
  }
}
