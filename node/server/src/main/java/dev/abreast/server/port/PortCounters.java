package dev.abreast.server.port;

import dev.abreast.live.budget.Account;
import dev.abreast.model.Failure;
import dev.abreast.model.Limits;
import dev.abreast.model.Outcome;
import dev.abreast.replication.Replication;
import dev.abreast.replication.raft.CommitRoom;
import dev.abreast.server.access.Grant;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Counts what passes through the client port. Safe for any thread. */
public final class PortCounters {
  /** The JVM limits direct buffers to the same size. */
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** A buffer may have twice the room that it uses. A quarter is left for peers and files. */
  private final BufferAccount buffers = new BufferAccount(HEAP_BYTES / 8 * 3);

  /** Decoding a request can take many times its size of the heap. */
  final MessageMemory requests =
      new MessageMemory(buffers.allow(Math.max(2L * Limits.REQUEST_BYTES, HEAP_BYTES / 16)));

  final Beginnings beginnings = new Beginnings(buffers.allow(HEAP_BYTES / 3));
  final MessageMemory answers = new MessageMemory(buffers.allow(HEAP_BYTES / 4));
  final Backlogs backlogs = new Backlogs(buffers.allow(HEAP_BYTES / 6));

  final ConnectionCounts counts;
  final WriterQuota writers;
  final CommitQuota commits = new CommitQuota(CommitRoom.OF_THIS_PROCESS);

  private final AtomicInteger lanesTaken = new AtomicInteger();
  private final AtomicInteger consoles = new AtomicInteger();
  private final Histogram commitSeconds;
  private final Counter refusedCommits;
  private final Counter refusedConnections;
  private final Counter pauses;
  private final Counter moves;
  private volatile boolean draining;
  private volatile BooleanSupplier warmingUp = () -> false;

  public PortCounters(int maxConnections, int subjectConnections, PrometheusRegistry registry) {
    counts = new ConnectionCounts(maxConnections, subjectConnections);
    writers = new WriterQuota(subjectConnections, System.nanoTime());
    // An exemplar would start a thread, and the system may allow none by then.
    commitSeconds =
        Histogram.builder()
            .name("abreast_commit_seconds")
            .help("From a commit's arrival at this node to its outcome")
            .classicOnly()
            .classicExponentialUpperBounds(0.0005, 2, 15)
            .withoutExemplars()
            .register(registry);
    refusedCommits =
        Counter.builder()
            .name("abreast_commits_refused")
            .help("Commits that ended in an error")
            .labelNames("code")
            .withoutExemplars()
            .register(registry);
    refusedConnections =
        Counter.builder()
            .name("abreast_connections_refused")
            .help("WebSockets turned away by a full or draining node")
            .withoutExemplars()
            .register(registry);
    moves =
        Counter.builder()
            .name("abreast_consoles_rebalanced")
            .help(
                "Times that a console was asked to move to a node with more spare CPU or less lag")
            .withoutExemplars()
            .register(registry);
    pauses =
        Counter.builder()
            .name("abreast_connection_pauses")
            .help("Times that a connection's requests had to wait")
            .withoutExemplars()
            .register(registry);
  }

  /** Open connections of any kind. */
  public int connections() {
    return counts.open();
  }

  /** Open WebSockets. */
  public int consoles() {
    return consoles.get();
  }

  /** What is set aside for large requests that are being read or decoded. */
  public long requestBytes() {
    return requests.usedBytes();
  }

  /** The large answers and pushes that clients have not yet taken. */
  public long unsentBytes() {
    return answers.usedBytes();
  }

  /** Whether new WebSockets are sent elsewhere because the node is stopping. */
  public boolean isDraining() {
    return draining;
  }

  /** Whether clients should stay away, since the node's code is not yet compiled. */
  public boolean isWarmingUp() {
    return warmingUp.getAsBoolean();
  }

  public void warmsUpWhile(BooleanSupplier condition) {
    warmingUp = condition;
  }

  public boolean isFull() {
    return counts.isFull();
  }

  /** Records the outcome of a commit that arrived at this {@link System#nanoTime}. */
  void commitEnded(long arrivedNanos, Outcome outcome) {
    commitSeconds.observe(Unit.nanosToSeconds(System.nanoTime() - arrivedNanos));
    if (outcome instanceof Failure failure) {
      refusedCommits.labelValues(failure.code().wireName()).inc();
    }
  }

  public void startDraining() {
    draining = true;
  }

  void addConsoles(int count) {
    consoles.addAndGet(count);
  }

  void connectionRefused() {
    refusedConnections.inc();
  }

  void consoleAskedToMove() {
    moves.inc();
  }

  void connectionPaused() {
    pauses.inc();
  }

  /** What a request over HTTP is charged to. */
  public Account accountOf(Grant grant) {
    return counts.accountOf(grant);
  }

  /** Each of {@link Replication#LANES} but the first, in turn. */
  int nextLane() {
    return 1 + Math.floorMod(lanesTaken.getAndIncrement(), Replication.LANES - 1);
  }
}
