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
import dev.abreast.model.Change;
import dev.abreast.transaction.Budget;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commits of one sequence that have been settled, and that the graph or a worker's snapshot
 * still lacks. It works out no more than it is asked for: first their keys, then which of them will
 * apply, and only then the data that they all leave. So plain commits alone cost it next to
 * nothing. It is for one thread at a time, except where a method says otherwise.
 */
final class Pending {
  /** An overlay is built anew once it has this many commits, and this many for each pending one. */
  private static final int OVERLAY_COMMITS = Scale.of(512, 4);

  private static final int OVERLAY_GROWTH = 4;

  /** The changes of applied commits are kept up to about this size in the log. */
  private static final int KEPT_BYTES = Scale.of(128 << 10, 2000);

  private static final long RECENT_PUTS_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** A number in the sequence. The last place is empty, and waits for the next commit. */
  private static final class Place {
    final long number;
    byte[] logged = {};
    @Nullable Content content;
    long contentBytes;
    long timeMillis;

    /** What the trail is expected to be when this commit's turn comes. */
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

  /** Of the unapplied commits. While it is full, further ones are waited for and not followed. */
  private final HeapShare contents;

  private final CommitParts parts = new CommitParts();
  private final Breaches breaches = new Breaches();
  private final RecentWrites writes = new RecentWrites();
  private final RecentPuts puts = new RecentPuts(writes, RECENT_PUTS_BYTES);
  private final LongArrayList needs = new LongArrayList();

  /** Whether each commit is expected to apply. The trail vouches for those from a number on. */
  private final boolean[] applies = new boolean[WriteLog.COMMITS];

  private long vouchedFrom = Long.MAX_VALUE;

  private Place oldest;
  private long keptBytes;

  // The first place that is empty, unapplied, unknown to the writes, unforeseen and not overlaid.
  private volatile long end;
  private Place empty;
  private Place unapplied;
  private Place unnoted;
  private Place unforeseen;
  private Place uncovered;
  private @Nullable Overlay overlay;

  /** How many more bytes of the log the overlay holds for applied commits than for pending ones. */
  private long overlayExcess;

  /** Where the graph was when it lacked just the unapplied commits. */
  private Standing standing;

  private @Nullable Footing applied;

  Pending(Graph graph, Turn opening) {
    this.graph = graph;
    this.opening = opening;
    contents = new HeapShare(graph);
    standing = graph.standing();
    end = opening.first();
    empty = new Place(end);
    oldest = empty;
    unapplied = empty;
    unnoted = empty;
    unforeseen = empty;
    uncovered = empty;
  }

  /** The number that the next commit gets. Any thread may ask. */
  long end() {
    return end;
  }

  /**
   * The number of the first commit that the graph lacks, or -1 if it has left this sequence. Any
   * thread may ask.
   */
  long numberAt(Standing other) {
    long position = other.position();
    if (position == opening.after()) {
      return opening.first();
    }
    return position >= opening.first() && position <= end ? position : -1;
  }

  /** Adds the next commit. Its content may be left to be found out. */
  void add(byte[] logged, @Nullable Content content, long timeMillis) {
    empty.logged = logged;
    if (content != null) {
      keep(empty, content);
    }
    empty.timeMillis = timeMillis;
    empty.next = new Place(empty.number + 1);
    empty = empty.next;
    end = empty.number;
  }

  /** Whether it would keep no changes of another commit. */
  boolean isFull() {
    return contents.isFull();
  }

  /** Sees how far the graph has come, and returns whether it is still in this sequence. */
  boolean follow() {
    Standing newest = graph.standing();
    long number = numberAt(newest);
    if (number < 0) {
      return false;
    }
    if (!newest.equals(standing)) {
      standing = newest;
      applied = null;
    }
    for (; unapplied.number < number; unapplied = unapplied.next()) {
      contents.add(-unapplied.contentBytes);
      keptBytes += unapplied.logged.length;
      overlayExcess += 2L * unapplied.logged.length;
    }
    if (unforeseen.number < number || vouchedFrom > number || unapplied.trail != newest.trail()) {
      unforeseen = unapplied;
      unforeseen.trail = newest.trail();
      vouchedFrom = number;
      overlay = null;
    }
    if (overlay == null || uncovered.number < number || overlayExcess > KEPT_BYTES) {
      overlay = null;
      uncovered = unapplied;
    }
    return true;
  }

  /**
   * Lets go of the commits that have applied, and returns the number of the first that it keeps.
   *
   * @param isRunningAny whether a worker may have a snapshot that lacks them
   */
  long trim(boolean isRunningAny) {
    follow();
    boolean mayForget = !isRunningAny || keptBytes > contents.mostBytes();
    if (mayForget && unnoted.number < unapplied.number) {
      unnoted = unapplied;
      writes.forgetBelow(unnoted.number);
    }
    while (oldest.number < Math.min(unnoted.number, unapplied.number)
        && (!isRunningAny || keptBytes > KEPT_BYTES)) {
      keptBytes -= oldest.logged.length;
      writes.release(oldest.number);
      // A dead place that has grown old would keep all later ones from the young collector.
      Place next = oldest.next();
      oldest.next = null;
      oldest = next;
    }
    if (!isRunningAny) {
      puts.releaseBelow(oldest.number);
    }
    return oldest.number;
  }

  /** The number of the first commit that the graph lacked when it was last followed. */
  long firstUnapplied() {
    return unapplied.number;
  }

  /** The data of that moment. */
  Footing applied() {
    if (applied == null) {
      applied = Footing.on(standing, graph.queryIndexes());
    }
    return applied;
  }

  /** The commits from a number on, or null if it is not known what they write. */
  WriteLog.@Nullable Window since(long number) {
    for (; unnoted.next != null; unnoted = unnoted.next()) {
      Content content = contentOf(unnoted);
      writes.add(unnoted.number, content);
      puts.add(unnoted.number, requireNonNullElse(content.changes(), List.of()));
      if (unnoted.number < unapplied.number && keptBytes > KEPT_BYTES) {
        // Many commits may have passed a long run, which needs only their keys.
        writes.release(unnoted.number);
        unnoted.content = null;
      }
    }
    return writes.between(number, end);
  }

  /** Says about which is the lowest number that phantoms will still be sought from. */
  void keepPutsFrom(long number) {
    puts.oldestNeeded = number;
  }

  /** Whether one of the last commits may have brought a vertex into what a walk has covered. */
  boolean mayHavePhantom(SpanRead span, WriteLog.Window commits) {
    Source data = applied().data();
    data.chargeTo(new Budget(QueryShare.SHORT_STEPS));
    try {
      return puts.touch(span, commits.from, end, data, unapplied.number);
    } catch (Budget.Exhausted | AbreastException _) {
      return true;
    }
  }

  /**
   * The changes of a slice that are expected to apply, or null if the {@link #trail} can't vouch
   * for that.
   */
  @Nullable List<Change> expectedOf(Slice slice) {
    return foresee() ? foreseenOf(slice) : null;
  }

  private @Nullable List<Change> foreseenOf(Slice slice) {
    boolean[] isVouched = {true};
    List<Change> changes =
        slice.changes(number -> {
          isVouched[0] &= number >= vouchedFrom;
          return applies[WriteLog.slotOf(number)];
        });
    return isVouched[0] ? changes : null;
  }

  /** The trail that goes with the changes or the overlay that it has just given. */
  long trail() {
    return empty.trail;
  }

  /** The data that all the commits are expected to leave, or null if those are not known yet. */
  @Nullable Footing overlaid() {
    Overlay all = foresee() ? cover() : null;
    return all == null ? null : all.footing(trail());
  }

  /** Guesses which commits will apply, and returns whether it could for all. */
  private boolean foresee() {
    for (; unforeseen.next != null; unforeseen = unforeseen.next()) {
      Fate fate = nextFate();
      if (fate == Fate.UNKNOWN) {
        return false;
      }
      long trail = unforeseen.trail;
      applies[WriteLog.slotOf(unforeseen.number)] = fate == Fate.APPLIES;
      unforeseen.next().trail =
          fate == Fate.APPLIES ? Turn.extendTrail(trail, unforeseen.number) : trail;
    }
    return true;
  }

  private Fate nextFate() {
    Content content = contentOf(unforeseen);
    List<Change> changes = content.changes();
    if (changes == null) {
      return Fate.UNKNOWN;
    }
    if (content.isRefused() || unforeseen.timeMillis > content.deadlineMillis()) {
      return Fate.FAILS;
    }
    if (Breaches.mayBeIn(changes, standing)) {
      Overlay before = cover();
      return before == null
          ? Fate.UNKNOWN
          : Fate.of(
              content, before.footing(0).data(), after -> breaches.areIn(changes, after, standing));
    }
    if (content.isChecked()) {
      return Fate.APPLIES;
    }
    Footing footing = content.guards().isEmpty() ? slicedFor(changes) : null;
    if (footing != null) {
      return Fate.of(content, footing.data());
    }
    Overlay before = cover();
    return before == null ? Fate.UNKNOWN : Fate.of(content, before.footing(0).data());
  }

  /** Enough of the data before the first unforeseen commit to try its changes on. */
  private @Nullable Footing slicedFor(List<Change> changes) {
    needs.clear();
    changes.forEach(change -> Footprint.addNeeds(change, needs));
    if (needs.isEmpty()) {
      return applied();
    }
    WriteLog.Window before =
        since(unapplied.number) == null
            ? null
            : writes.between(unapplied.number, unforeseen.number);
    if (before == null) {
      return null;
    }
    Slice slice = new Slice(before);
    slice.widen(needs);
    // Along a chain of commits on one key, each slice would repeat the last.
    return slice.size() > Scale.of(16, 4) ? null : applied().after(foreseenOf(slice), 0);
  }

  /** Brings the overlay up to the first unforeseen commit, or returns null if it can't. */
  private @Nullable Overlay cover() {
    Overlay all = overlay;
    if (all == null
        || !all.isReadable()
        || all.count() > OVERLAY_COMMITS + OVERLAY_GROWTH * (end - unapplied.number)) {
      all = new Overlay(standing, graph.queryIndexes());
      overlayExcess = 0;
      uncovered = unapplied;
    }
    overlay = null;
    for (; uncovered.number < unforeseen.number; uncovered = uncovered.next()) {
      overlayExcess -= uncovered.logged.length;
      if (uncovered.next().trail != uncovered.trail
          && !all.add(requireNonNull(contentOf(uncovered).changes()))) {
        return null;
      }
    }
    overlay = all;
    return all;
  }

  private Content contentOf(Place place) {
    return place.content != null ? place.content : keep(place, contentOf(place.logged));
  }

  private Content keep(Place place, Content content) {
    long bytes = place.number < unapplied.number ? 0 : content.heapBytes();
    boolean fits = bytes == 0 || !isFull();
    place.content = fits ? content : Content.OPAQUE;
    place.contentBytes = fits ? bytes : 0;
    contents.add(place.contentBytes);
    return place.content;
  }

  Content contentOf(byte[] logged) {
    return Content.of(logged, parts);
  }
}
