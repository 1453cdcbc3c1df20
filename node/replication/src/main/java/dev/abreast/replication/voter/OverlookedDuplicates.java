package dev.abreast.replication.voter;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Turn;
import dev.abreast.graph.constraint.DigestTrail;
import dev.abreast.graph.constraint.EdgeDuplicates;
import dev.abreast.graph.constraint.TrailProbes;
import dev.abreast.graph.constraint.TrailSearch;
import dev.abreast.replication.raft.WitnessedLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out which {@link EdgeDuplicates} this voter accepted under release 0.9.0, so that its
 * replay keeps those commits. The log doesn't say, but the witness knows where it led. So this
 * replays the log with one guess after another: first those that a {@link TrailSearch} suggests,
 * and then all, from the fewest duplicates up.
 */
final class OverlookedDuplicates {
  private static final Logger LOG = LoggerFactory.getLogger(OverlookedDuplicates.class);
  private static final Duration LONGEST_SEARCH_FOR_SEVERAL = Duration.ofMinutes(10);
  private static final Duration SHORTEST_SEARCH_OF_TRAIL = Duration.ofSeconds(1);
  private static final Duration LONGEST_SEARCH_OF_TRAIL = Duration.ofMinutes(5);

  /** A wrong guess, and the commits after its last that had a duplicate under it. */
  private record Miss(Set<Long> overlooked, List<Long> later) {}

  private final GraphMachine machine;
  private final WitnessedLog log;
  private final TrailSearch.Goal goal;

  /** The commits that had a duplicate in the last replay. */
  private List<Long> met = List.of();

  private OverlookedDuplicates(GraphMachine machine, WitnessedLog log) {
    this.machine = machine;
    this.log = log;
    Set<Long> restarts =
        log.entries()
            .map(entry -> Entry.decode(entry).turn())
            .filter(turn -> turn.after() != turn.first())
            .map(Turn::after)
            .collect(Collectors.toSet());
    goal = new TrailSearch.Goal(log.revision(), log.digest(), restarts);
  }

  /** Leaves the machine at the log's start. If no guess fits, its replay will differ. */
  static void prepare(GraphMachine machine, WitnessedLog log) throws IOException {
    if (mayBeAmong(log.entries(), machine.graph())) {
      Set<Long> found = new OverlookedDuplicates(machine, log).find();
      machine.graph().expect(new EdgeDuplicates(found::contains));
    }
  }

  /**
   * Whether some of these entries are of level 8, and may have been checked for such duplicates.
   */
  static boolean mayBeAmong(Stream<ByteBuffer> entries, Graph graph) {
    boolean checksAlready = graph.checksKeysOfEdges();
    return entries
        .map(Entry::decode)
        .takeWhile(entry -> !entry.stamp().level().atLeast(FeatureLevel.NINE))
        .filter(entry -> entry.stamp().level() == FeatureLevel.EIGHT)
        .anyMatch(entry -> checksAlready || EdgeDuplicates.areCheckedAfter(entry.commits()));
  }

  private Set<Long> find() throws IOException {
    DigestTrail trail = new DigestTrail();
    if (fits(_ -> false, trail::add) || met.isEmpty()) {
      return Set.of();
    }
    LOG.warn(
        "Looking among {} commits for those in which release 0.9.0 overlooked a duplicate key of an"
            + " edge.",
        met.size());
    Miss none = new Miss(Set.of(), met);
    Set<Long> found = fits(_ -> true, _ -> {}) ? Set.copyOf(met) : follow(trail);
    found = found != null ? found : tryEach(none);
    if (found == null) {
      return Set.of();
    }
    LOG.warn("Those commits are kept, so some edges may share a key despite a unique constraint.");
    log.markAmbiguous();
    return found;
  }

  /** Takes up one suggestion after another, each of which brings the replay further. */
  private @Nullable Set<Long> follow(DigestTrail trail) throws IOException {
    Set<Long> guess = new HashSet<>();
    do {
      if (!guess.addAll(suggest(trail, guess))) {
        return null;
      }
      trail.clear();
    } while (!fits(guess::contains, trail::add));
    return guess;
  }

  /** What to add to the guess that left this trail. It probes only as much as it has to. */
  private List<Long> suggest(DigestTrail trail, Set<Long> guess) throws IOException {
    var probes = new TrailProbes(trail);
    long startNanos = System.nanoTime();
    while (true) {
      long nowNanos = System.nanoTime();
      long endNanos =
          nowNanos
              + (probes.areDone()
                  ? LONGEST_SEARCH_OF_TRAIL.toNanos()
                  : Math.max(nowNanos - startNanos, SHORTEST_SEARCH_OF_TRAIL.toNanos()));
      List<Long> chosen =
          new TrailSearch(trail, probes, goal, () -> System.nanoTime() - endNanos < 0).run();
      if (!chosen.isEmpty() || probes.areDone()) {
        return chosen;
      }
      for (TrailProbes.Probe probe : probes.nextRound()) {
        var _ = fits(turn -> guess.contains(turn) || probe.overlooks(turn), probe::compare);
      }
    }
  }

  /** Every single duplicate gets its replay, however long that takes. */
  private @Nullable Set<Long> tryEach(Miss none) throws IOException {
    LOG.warn("Replaying the log once for each of those commits, which may take long.");
    long endNanos = System.nanoTime() + LONGEST_SEARCH_FOR_SEVERAL.toNanos();
    Queue<Miss> misses = new ArrayDeque<>(List.of(none));
    for (Miss miss; (miss = misses.poll()) != null; ) {
      for (long next : miss.later.reversed()) {
        boolean hasTime = System.nanoTime() - endNanos < 0;
        if (!hasTime && !miss.overlooked.isEmpty()) {
          return null;
        }
        Set<Long> guess = new HashSet<>(miss.overlooked);
        guess.add(next);
        List<Long> metBefore = met;
        if (fits(guess::contains, _ -> {})) {
          return guess;
        }
        // Most replays meet the same ones, and can share one list.
        met = met.equals(metBefore) ? metBefore : met;
        if (hasTime) {
          misses.add(new Miss(guess, met.subList(met.indexOf(next) + 1, met.size())));
        }
      }
    }
    return null;
  }

  private boolean fits(LongPredicate guess, Consumer<DigestTrail.Step> steps) throws IOException {
    met = new ArrayList<>();
    LongPredicate noting =
        turn -> {
          met.add(turn);
          return guess.test(turn);
        };
    machine.graph().expect(new EdgeDuplicates(noting, steps));
    log.entries().forEach(entry -> machine.applyUnheard(Entry.decode(entry), () -> {}));
    boolean fits = log.ledTo(machine.head());
    machine.clear();
    log.loadStart(machine);
    return fits;
  }
}
