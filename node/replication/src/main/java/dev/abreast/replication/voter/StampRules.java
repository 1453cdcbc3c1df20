package dev.abreast.replication.voter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Stamp;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Capabilities;
import dev.abreast.replication.raft.RaftNode;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a leader stamps on its entries. It asks the voters what they can do, and logs the feature
 * level that all can follow and the limit that the smallest has room for. While a voter is silent,
 * neither rises, unless the cluster is new or below the oldest level that is served. The state
 * belongs to Raft's network thread, and any thread may call.
 */
final class StampRules {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(1_000);

  private final RaftNode raft;
  private final Supplier<Graph> graph;
  private final Runnable logEmptyEntry;
  private final long steadyStart = new SecureRandom().nextLong();
  private boolean isAsking;

  /** What this leader has decided, or null until it has asked. */
  private volatile @Nullable Decision decision;

  private record Decision(FeatureLevel level, long limitBytes, long heapBytes) {}

  StampRules(RaftNode raft, Supplier<Graph> graph, Runnable logEmptyEntry) {
    this.raft = raft;
    this.graph = graph;
    this.logEmptyEntry = logEmptyEntry;
  }

  /** Reviews the rules now and then, until the voter closes. */
  void start() {
    raft.schedule(
        TICK_NANOS,
        () -> {
          // An only voter that is idle would otherwise not begin to follow a jump of its clock.
          clockMillis();
          review();
          start();
        });
  }

  /** This voter may have begun or ceased to lead. */
  void onChange() {
    if (!raft.leads()) {
      decision = null;
    }
    raft.schedule(0, this::review);
  }

  /** Whether commits should wait, so that the first of a new cluster is at the right level. */
  boolean isUndecided() {
    Graph now = graph.get();
    return decision == null
        && now.revision() == 0
        && now.level() != FeatureLevel.NEWEST
        && raft.leads();
  }

  long clockMillis() {
    return raft.clusterTimeMillis(graph.get().head().timeMillis());
  }

  Stamp stamp(long timeMillis) {
    Graph now = graph.get();
    Decision decided = decision;
    long steadyMillis = steadyStart + NANOSECONDS.toMillis(System.nanoTime());
    return decided == null || !decided.level().atLeast(now.level())
        ? new Stamp(now.level(), timeMillis, steadyMillis, now.limitBytes(), now.heapBytes())
        : new Stamp(
            decided.level(), timeMillis, steadyMillis, decided.limitBytes(), decided.heapBytes());
  }

  private void review() {
    if (raft.leads() && !isAsking) {
      isAsking = true;
      long term = raft.stats().term();
      List<Address> voters = raft.voters();
      List<CompletableFuture<Optional<Capabilities>>> answers =
          voters.stream().map(this::ask).toList();
      var _ =
          CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
              .thenRunAsync(
                  () -> {
                    isAsking = false;
                    if (raft.leads()
                        && raft.stats().term() == term
                        && raft.voters().equals(voters)) {
                      decide(answers.stream().map(CompletableFuture::join).toList());
                    }
                  },
                  task -> raft.schedule(0, task));
    }
  }

  private CompletableFuture<Optional<Capabilities>> ask(Address voter) {
    Graph now = graph.get();
    return raft.ask(voter).thenApply(said -> said.or(() -> ofSilent(raft.saidAtStart(voter), now)));
  }

  /**
   * All voters of a new cluster have just answered each other, though one may have died since. One
   * that this voter has not heard since its own restart counts as of this release. It holds no
   * data, and an older level would store policies that check no writes.
   */
  static Optional<Capabilities> ofSilent(Optional<Capabilities> saidAtStart, Graph graph) {
    boolean isNew = graph.revision() == 0 && graph.level() == FeatureLevel.ONE;
    var assumed =
        new Capabilities(FeatureLevel.NEWEST.number(), graph.limitBytes(), graph.heapBytes());
    return isNew ? Optional.of(saidAtStart.orElse(assumed)) : Optional.empty();
  }

  private void decide(List<Optional<Capabilities>> answers) {
    Stamp logged = stamp(clockMillis());
    int level = FeatureLevel.NEWEST.number();
    long limitBytes = Stamp.NO_LIMIT;
    long heapBytes = Stamp.NO_LIMIT;
    for (Optional<Capabilities> answer : answers) {
      Capabilities capabilities =
          answer.orElse(
              new Capabilities(logged.level().number(), logged.limitBytes(), logged.heapBytes()));
      level = Math.min(level, capabilities.level());
      limitBytes = Math.min(limitBytes, capabilities.capacityBytes());
      heapBytes = Math.min(heapBytes, capabilities.heapBytes());
    }
    // A voter that can't follow the oldest served level is refused, so no silent one holds that up.
    FeatureLevel next = FeatureLevel.of(level).max(logged.level()).max(FeatureLevel.OLDEST_SERVED);
    Decision decided = new Decision(next, limitBytes, heapBytes);
    decision = decided;
    if (next != graph.get().level()
        || decided.limitBytes() != graph.get().limitBytes()
        || decided.heapBytes() != graph.get().heapBytes()) {
      logEmptyEntry.run();
    }
  }
}
