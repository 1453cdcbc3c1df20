package dev.abreast.replication.voter;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Head;
import dev.abreast.graph.constraint.DigestTrail;
import dev.abreast.graph.constraint.EdgeDuplicates;
import dev.abreast.replication.raft.WitnessedLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out which {@link EdgeDuplicates} this voter accepted under release 0.9.0, so that its
 * replay keeps those commits. The log doesn't say, but the witness knows where it led. So this
 * replays the log with one guess after another: first those that a {@link DigestTrail} suggests,
 * and then all, from the fewest duplicates up.
 */
final class OverlookedDuplicates {
  private static final Logger LOG = LoggerFactory.getLogger(OverlookedDuplicates.class);
  private static final Duration LONGEST_SEARCH = Duration.ofMinutes(10);
  private static final Duration LONGEST_SEARCH_OF_TRAIL = Duration.ofMinutes(2);

  /** A wrong guess, and how many commits had a duplicate under it. */
  private record Miss(List<Long> overlooked, long count) {}

  private final GraphMachine machine;
  private final WitnessedLog log;

  // What the last replay came across.
  private long count;
  private DigestTrail trail = new DigestTrail();

  private OverlookedDuplicates(GraphMachine machine, WitnessedLog log) {
    this.machine = machine;
    this.log = log;
  }

  /** Leaves the machine at the log's start. If no guess fits, its replay will differ. */
  static void prepare(GraphMachine machine, WitnessedLog log) throws IOException {
    var search = new OverlookedDuplicates(machine, log);
    if (search.mayHaveAny()) {
      LongPredicate found = search.find();
      machine.graph().expect(new EdgeDuplicates(found));
    }
  }

  private boolean mayHaveAny() {
    boolean checksAlready = machine.graph().checksKeysOfEdges();
    return log.entries()
        .map(Entry::decode)
        .takeWhile(entry -> !entry.stamp().level().atLeast(FeatureLevel.NINE))
        .filter(entry -> entry.stamp().level() == FeatureLevel.EIGHT)
        .anyMatch(entry -> checksAlready || EdgeDuplicates.areCheckedAfter(entry.commits()));
  }

  private LongPredicate find() throws IOException {
    if (fits(_ -> false) || count == 0) {
      return _ -> false;
    }
    LOG.warn("Looking for commits in which release 0.9.0 overlooked a duplicate key of an edge.");
    Queue<Miss> misses = new ArrayDeque<>(List.of(new Miss(List.of(), count)));
    long endNanos = System.nanoTime() + LONGEST_SEARCH.toNanos();
    LongPredicate suggested = tryTrail();
    if (suggested == null) {
      suggested = fits(_ -> true) ? _ -> true : tryTrail();
    }
    if (suggested != null) {
      return reported(suggested);
    }
    for (Miss miss; (miss = misses.poll()) != null; ) {
      long next = miss.overlooked.isEmpty() ? 0 : miss.overlooked.getLast() + 1;
      for (; next < miss.count && System.nanoTime() - endNanos < 0; next++) {
        List<Long> guess = Stream.concat(miss.overlooked.stream(), Stream.of(next)).toList();
        if (fits(guess::contains)) {
          return reported(guess::contains);
        }
        misses.add(new Miss(guess, count));
      }
    }
    return _ -> false;
  }

  /** The guess that the last replay's trail suggests, if it fits. */
  private @Nullable LongPredicate tryTrail() throws IOException {
    long endNanos = System.nanoTime() + LONGEST_SEARCH_OF_TRAIL.toNanos();
    long revision = log.revision();
    List<Long> chosen =
        trail.choose(
            revision,
            digest -> log.ledTo(new Head(revision, 0, digest)),
            () -> System.nanoTime() - endNanos < 0);
    if (chosen == null) {
      return null;
    }
    LongPredicate guess = Set.copyOf(chosen)::contains;
    return fits(guess) ? guess : null;
  }

  /** Confines the guess that has just fitted to the log, so that later duplicates are refused. */
  private LongPredicate reported(LongPredicate guess) {
    LOG.warn("Those commits are kept, so some edges may share a key despite a unique constraint.");
    long witnessed = count;
    return number -> number < witnessed && guess.test(number);
  }

  private boolean fits(LongPredicate guess) throws IOException {
    trail = new DigestTrail();
    var duplicates = new EdgeDuplicates(guess, trail);
    machine.graph().expect(duplicates);
    log.entries().forEach(entry -> machine.applyUnheard(Entry.decode(entry), () -> {}));
    count = duplicates.count();
    boolean fits = log.ledTo(machine.head());
    machine.clear();
    log.loadStart(machine);
    return fits;
  }
}
