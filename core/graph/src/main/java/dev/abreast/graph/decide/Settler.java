package dev.abreast.graph.decide;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.abreast.graph.Graph;
import dev.abreast.graph.Standing;
import dev.abreast.graph.Turn;
import dev.abreast.graph.apply.CommitParts;
import dev.abreast.graph.apply.QueryShare;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.AbreastException;
import dev.abreast.transaction.Budget;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Settles the commits of one sequence in order: it numbers each, and sees to it that its decision
 * holds at that place. One thread at a time may call it, but any may call {@link #run}.
 *
 * <p>It looks into a plain commit only if a query may have missed it, and builds the overlay only
 * for a conflict. So plain commits alone cost it next to nothing.
 */
final class Settler {
  /** A commit that has been void so often no longer runs on a guess, but waits for the log. */
  private static final int MOST_GUESSES = 2;

  /** An overlay is built anew once it has this many commits, and this many for each pending one. */
  private static final int OVERLAY_COMMITS = Scale.of(512, 4);

  private static final int OVERLAY_GROWTH = 4;

  /** What a conflict adds to the contention, and how much of it starts a forecast. */
  private static final int CONFLICT = 32;

  private static final int FREQUENT = Scale.of(1024, 64);

  /** Guards that read no more keys than this are quick enough to check while settling. */
  private static final int FEW_KEYS = Scale.of(24, 3);

  /** A number in the sequence. The last place is empty, and waits for the next commit. */
  private static final class Place {
    final long number;
    byte @Nullable [] logged;
    @Nullable Content content;
    @Nullable Premise premise;
    long timeMillis;

    /** What the overlay expects the trail to be when this commit's turn comes. */
    long trail;

    @Nullable Place next;

    Place(long number) {
      this.number = number;
    }

    Place next() {
      return requireNonNull(next);
    }
  }

  private final Graph graph;
  private final Turn opening;
  private final Decider.Shared shared;
  private final Counts counts;
  private final Decider decider;
  private final CommitParts parts = new CommitParts();
  private final RecentWrites writes = new RecentWrites();
  private final RecentPuts puts = new RecentPuts(writes);

  private Place oldest;

  // The first place that is empty, unapplied, unknown to the table of writes, and not overlaid.
  private volatile long end;
  private Place empty;
  private Place unapplied;
  private Place unnoted;
  private Place uncovered;
  private @Nullable Overlay overlay;
  private long overlays;

  /** It is kept only while conflicts are frequent, since it costs every worker something. */
  private volatile @Nullable Forecast forecast;

  /** Rises with each conflict, and falls with each commit that has none. */
  private int contention;

  /** The first commit that the snapshot of a long run lacks, until that has been settled. */
  private volatile long longSnapshotEnd = Long.MAX_VALUE;

  Settler(Graph graph, Turn opening, Decider.Shared shared, Counts counts) {
    this.graph = graph;
    this.opening = opening;
    this.shared = shared;
    this.counts = counts;
    decider = new Decider(shared);
    end = opening.first();
    empty = new Place(end);
    oldest = empty;
    unapplied = empty;
    unnoted = empty;
    uncovered = empty;
  }

  /** The number of the first commit that the graph lacks, or -1 if it has left this sequence. */
  private long numberAt(Standing standing) {
    long position = standing.position();
    if (position == opening.after()) {
      return opening.first();
    }
    return position >= opening.first() && position <= end ? position : -1;
  }

  /** For a worker: runs the queries of these commits, each on the newest snapshot. */
  void run(List<Attempt> attempts) {
    Decider own = new Decider(shared);
    Standing standing = null;
    Footing footing = null;
    for (Attempt attempt : attempts) {
      Standing newest = graph.standing();
      if (footing == null || !newest.equals(standing)) {
        standing = newest;
        footing = Footing.on(newest, shared.indexes());
      }
      attempt.snapshotEnd = numberAt(newest);
      if (attempt.snapshotEnd >= 0) {
        Decider judge = attempt.isHeldBack ? new Decider(shared.with(QueryShare.usedUp())) : own;
        attempt.ruling = judge.decide(attempt.sent, footing, attempt.timeMillis, true);
        announce(attempt);
      }
    }
    // By now, the workers with earlier commits have probably announced theirs.
    Forecast hints = forecast;
    for (int i = 0; hints != null && i < attempts.size(); i++) {
      runOnPremises(attempts.get(i), hints, own);
    }
  }

  private void announce(Attempt attempt) {
    Forecast hints = forecast;
    Content content = attempt.ruling == null ? Content.OPAQUE : attempt.ruling.content();
    boolean isPremise = hints != null && content.isChecked() && !content.isRefused();
    // A second run often comes to the same, and then the commits that counted on the first stand.
    if (isPremise && attempt.own != null && attempt.own.content.equals(content)) {
      return;
    }
    attempt.own = isPremise ? new Premise(attempt.order, content) : null;
    if (hints != null) {
      hints.expect(attempt.order, attempt.own);
    }
  }

  /** Runs a commit again, on a snapshot and the few commits that it seems to conflict with. */
  private void runOnPremises(Attempt attempt, Forecast hints, Decider own) {
    Ruling first = attempt.ruling;
    LongArrayList reads = first == null ? null : first.reads();
    if (first == null || reads == null || attempt.voids >= MOST_GUESSES) {
      return;
    }
    int from = first.restAt() <= FEW_KEYS ? first.restAt() : 0;
    if (hints.writersOf(reads, from, attempt.order, attempt.snapshotEnd).isEmpty()) {
      return;
    }
    Standing standing = graph.standing();
    long snapshotEnd = numberAt(standing);
    List<Premise> premises = hints.writersOf(reads, from, attempt.order, snapshotEnd);
    Footing footing = Footing.on(standing, shared.indexes()).after(premises);
    Ruling ruling =
        snapshotEnd < 0 || footing == null
            ? null
            : own.decide(attempt.sent, footing, attempt.timeMillis, true);
    if (ruling != null) {
      ruling.restOn(premises);
      attempt.ruling = ruling;
      attempt.snapshotEnd = snapshotEnd;
      attempt.premises = premises;
      announce(attempt);
    }
  }

  /** For a worker: the same for a commit that needs its whole budget. */
  void runLong(Attempt attempt) {
    Standing standing = graph.standing();
    attempt.snapshotEnd = numberAt(standing);
    if (attempt.snapshotEnd >= 0) {
      longSnapshotEnd = attempt.snapshotEnd;
      attempt.ruling = decideLong(attempt, Footing.on(standing, shared.indexes()));
    }
  }

  /** Each may take a good part of the heap, so they take turns, and keep no buffers. */
  private @Nullable Ruling decideLong(Attempt attempt, Footing footing) {
    // Its own first run may have used up the share, and would at every attempt.
    boolean hasPaid =
        attempt.wasAside && attempt.ruling != null && !attempt.ruling.content().isRefused();
    var payer = hasPaid ? shared.with(new QueryShare()) : shared;
    synchronized (shared) {
      return new Decider(payer).decide(attempt.sent, footing, attempt.timeMillis, false);
    }
  }

  /** A checkpoint may have replaced the graph, and left the position as it was. */
  boolean isOn(Graph current) {
    return graph.equals(current);
  }

  /** The number that the next commit gets. Any thread may ask. */
  long end() {
    return end;
  }

  /** Whether the graph has applied the commits below a number, or never will. */
  boolean hasApplied(long upTo) {
    long number = numberAt(graph.standing());
    return number < 0 || number >= upTo;
  }

  /** Whether the graph has applied all that has been settled, or never will. Any thread may ask. */
  boolean isQuiet() {
    return hasApplied(end);
  }

  /**
   * Lets go of the commits that have applied.
   *
   * @param isRunningAny whether a worker may have a snapshot that lacks them
   */
  void trim(boolean isRunningAny) {
    passApplied(numberAt(graph.standing()));
    if (!isRunningAny && unnoted.number < unapplied.number) {
      unnoted = unapplied;
      writes.forgetBelow(unnoted.number);
    }
    // A dead place that has grown old would keep all later ones from the young collector.
    while (oldest.number < Math.min(unnoted.number, unapplied.number)) {
      Place next = oldest.next();
      oldest.next = null;
      oldest = next;
    }
  }

  private void passApplied(long number) {
    while (unapplied.number < number) {
      unapplied = unapplied.next();
    }
    if (uncovered.number < unapplied.number) {
      overlay = null;
      uncovered = unapplied;
    }
  }

  /** Settles the next commit, or returns false if it must wait until {@link #isQuiet}. */
  boolean settle(Attempt attempt) {
    Ruling ruling = attempt.ruling == null ? null : uphold(attempt.ruling, attempt);
    boolean mustRun = attempt.isDecidedHere && ruling == null;
    if (mustRun) {
      Standing standing = graph.standing();
      long number = numberAt(standing);
      ruling = number < 0 ? null : runAgain(attempt, standing, number);
      // What is left undecided is logged as it is, and the log finds it void.
      if (ruling == null && number >= 0 && number < end) {
        counts.waits.increment();
        return false;
      }
    }
    if (mustRun) {
      attempt.ruling = ruling;
      announce(attempt);
    }
    if (attempt.isDecidedHere) {
      noteContention(mustRun || !attempt.premises.isEmpty());
    }
    if (attempt.own != null) {
      attempt.own.number = empty.number;
      empty.premise = attempt.own;
    }
    attempt.premises = List.of();
    attempt.ruling = null;
    if (attempt.wasAside && attempt.snapshotEnd == longSnapshotEnd) {
      longSnapshotEnd = Long.MAX_VALUE;
    }
    if (ruling != null) {
      attempt.logged = ruling.logged();
      attempt.needsItsTime = ruling.timeMillis().isPresent();
    }
    empty.logged = attempt.logged;
    empty.content =
        ruling != null ? ruling.content() : attempt.isDecidedHere ? Content.OPAQUE : null;
    empty.timeMillis = attempt.timeMillis;
    empty.next = new Place(empty.number + 1);
    empty = empty.next;
    end = empty.number;
    return true;
  }

  private void noteContention(boolean isConflict) {
    contention = Math.clamp(contention + (isConflict ? CONFLICT : -1), 0, 2 * FREQUENT);
    if (contention == 0 ? forecast != null : (contention >= FREQUENT && forecast == null)) {
      forecast = contention == 0 ? null : new Forecast();
    }
  }

  /** Brings the table of writes up to the last commit. */
  private void noteWrites(long snapshotEnd) {
    for (; unnoted.next != null; unnoted = unnoted.next()) {
      Content content = contentOf(unnoted);
      long oldestNeeded = Math.min(snapshotEnd, longSnapshotEnd);
      if (content.changes() == null) {
        writes.forgetBelow(unnoted.number + 1);
      }
      writes.add(unnoted.number, content.writes(), unnoted.premise, oldestNeeded);
      puts.add(unnoted.number, requireNonNullElse(content.changes(), List.of()), oldestNeeded);
    }
  }

  /**
   * A worker's ruling as it holds at the next place, or null if the commit must run again. Guards
   * whose data have changed are checked by themselves, since they mostly still hold.
   */
  private @Nullable Ruling uphold(Ruling ruling, Attempt attempt) {
    long snapshotEnd = attempt.snapshotEnd;
    noteWrites(snapshotEnd);
    if (ruling.timeMillis().orElse(attempt.timeMillis) != attempt.timeMillis) {
      return null;
    }
    LongArrayList reads = ruling.reads();
    List<Premise> premises = attempt.premises;
    if (premises.isEmpty() && (snapshotEnd == end || (reads != null && reads.isEmpty()))) {
      return ruling;
    }
    if (reads == null || isTouched(ruling, ruling.restAt(), reads.size(), attempt)) {
      return null;
    }
    boolean doubtsGuards = isTouched(ruling, 0, ruling.restAt(), attempt);
    if (!doubtsGuards && premises.isEmpty()) {
      return ruling;
    }
    Overlay pending = attempt.voids >= MOST_GUESSES ? null : overlayWith(premises, snapshotEnd);
    IntPredicate isInDoubt =
        guard ->
            guard < ruling.guardEnds().length
                && isTouched(ruling, ruling.startOf(guard), ruling.guardEnds()[guard], attempt);
    if (pending == null
        || (doubtsGuards && !decider.confirms(attempt, ruling, isInDoubt, pending.footing()))) {
      return null;
    }
    return ruling.withTrail(pending.trail());
  }

  /** Whether a commit that a run missed may have changed some of its keys, or a span among them. */
  private boolean isTouched(Ruling ruling, int start, int stop, Attempt attempt) {
    if (writes.touch(
        requireNonNull(ruling.reads()), start, stop, attempt.snapshotEnd, attempt.premises)) {
      return true;
    }
    for (SpanRead span : ruling.spans()) {
      if (span.position >= start && span.position < stop && mayHavePhantom(span, attempt)) {
        return true;
      }
    }
    return false;
  }

  private boolean mayHavePhantom(SpanRead span, Attempt attempt) {
    Standing standing = graph.standing();
    Source data = new SnapshotSource(standing.snapshot(), shared.indexes());
    data.chargeTo(new Budget(QueryShare.SHORT_STEPS));
    try {
      return puts.touch(span, attempt.snapshotEnd, end, data, numberAt(standing));
    } catch (Budget.Exhausted | AbreastException _) {
      return true;
    }
  }

  /** The overlay, if its trail vouches that these commits apply, and in this order. */
  private @Nullable Overlay overlayWith(List<Premise> premises, long snapshotEnd) {
    Standing standing = graph.standing();
    long number = numberAt(standing);
    passApplied(number);
    Overlay pending = number < 0 ? null : cover(standing);
    long least = snapshotEnd;
    for (Premise premise : premises) {
      if (premise.overlay != overlays || premise.number < least) {
        return null;
      }
      least = premise.number + 1;
    }
    return pending;
  }

  private Content contentOf(Place place) {
    if (place.content == null) {
      place.content = Content.of(requireNonNull(place.logged), parts);
    }
    return place.content;
  }

  /** Runs a commit on the data that it will meet, or returns null if those are not known yet. */
  private @Nullable Ruling runAgain(Attempt attempt, Standing standing, long number) {
    passApplied(number);
    Overlay pending = number == end || attempt.voids >= MOST_GUESSES ? null : cover(standing);
    if (pending == null && number < end) {
      return null;
    }
    counts.secondRuns.increment();
    Footing footing = pending == null ? Footing.on(standing, shared.indexes()) : pending.footing();
    Ruling ruling =
        attempt.ruling == null || attempt.wasAside
            ? null
            : decider.decide(attempt.sent, footing, attempt.timeMillis, true);
    return ruling != null ? ruling : decideLong(attempt, footing);
  }

  /** Brings the overlay up to the last commit, or returns null if one can't be taken in. */
  private @Nullable Overlay cover(Standing standing) {
    Overlay pending = overlay;
    if (pending == null
        || unapplied.trail != standing.trail()
        || !pending.isReadable()
        || pending.count() > OVERLAY_COMMITS + OVERLAY_GROWTH * (end - unapplied.number)) {
      pending = new Overlay(standing, shared.indexes());
      overlays++;
      uncovered = unapplied;
      uncovered.trail = pending.trail();
    }
    overlay = null;
    for (; uncovered.next != null; uncovered = uncovered.next()) {
      if (!pending.add(contentOf(uncovered), uncovered.number, uncovered.timeMillis)) {
        return null;
      }
      if (uncovered.premise != null && pending.trail() != uncovered.trail) {
        uncovered.premise.overlay = overlays;
      }
      uncovered.next().trail = pending.trail();
    }
    overlay = pending;
    return pending;
  }
}
