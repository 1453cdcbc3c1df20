package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.view.operator.RowQueue;
import dev.abreast.view.operator.Run;
import dev.abreast.view.row.FlatTable;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Sieve;
import dev.abreast.view.watch.Watches;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Watches the properties of the vertices that one link of a chain has found. It begins with a watch
 * for each, and a row whose key is the vertex. Once they are a large share of their label, or very
 * many, it trades them for one watch on the label and keeps nothing, at the price of being touched
 * for vertices that it hasn't found.
 */
final class FoundVertices extends FlatTable {
  /** From {@link #soleElement}: any number of first elements may lead to the vertex. */
  static final long UNKNOWN = -1;

  private static final int WAYS_PER_UNIT = 16;
  private static final int LABEL_SHARE = 4;
  private static final int VERY_MANY = 100_000;

  /** The words of a vertex: how many ways lead there, above two flags. */
  private static final int STATE = 0;

  private static final int WATCHED = 1;
  private static final int UNSETTLED = 2;
  private static final int COUNT_SHIFT = 2;

  /** The XOR of the first elements of those ways. */
  private static final int ELEMENTS = 1;

  final int link;

  /** That of another link of the same lookup. */
  final @Nullable FoundVertices next;

  /** How many ways lead to a vertex, over all of them. */
  long ways;

  /** How many edges its searches have lately walked beyond what the ways found were worth. */
  long wastedEdges;

  private final @Nullable Name label;
  private final long mask;
  private final int sieve;

  /** How many vertices it may watch one by one, as of the last look at the label's size. */
  private int limit;

  private boolean watchesLabel;

  /**
   * Behind a ranking's bound, the ways are few and a search for them would be long. So each is
   * kept, with its vertex as the key and its first element as the value, unless the label is
   * watched.
   */
  private @Nullable FlatTable listed;

  /** During an advance: the rows whose watch may have to begin or end when that does. */
  private @Nullable RowQueue unsettled;

  FoundVertices(Run run, LookupStep step, int link, long bound, @Nullable FoundVertices next) {
    super(0, 2);
    this.link = link;
    this.next = next;
    label = step.label;
    listed = link > 0 && bound != Sieve.NO_BOUND ? new FlatTable(1, 1) : null;
    mask = step.mask(Load.Kind.VERTEX_PROPERTY, run.graph());
    sieve = requireNonNull(run.watches).hold(step.sifterOfFound().sieve(run, bound));
  }

  /** Whether it watches the label for what has become too small a share of it. */
  boolean isTooCoarse(Run run) {
    return watchesLabel && ways < limit(run) / LABEL_SHARE;
  }

  /** Whether a touch is of a vertex that it may have found, in an aspect that matters. */
  boolean mayConcern(long key, long aspects, long detail) {
    if (Keys.concernsEdges(key) || (aspects & mask) == 0) {
      return false;
    }
    int row = find(detail);
    return watchesLabel || (row != NONE && word(row, STATE) >> COUNT_SHIFT != 0);
  }

  /** The first element of the only way to a vertex, or else {@link #UNKNOWN}. */
  long soleElement(int vertex) {
    int row = find(vertex);
    return row != NONE && word(row, STATE) >> COUNT_SHIFT == 1 ? word(row, ELEMENTS) : UNKNOWN;
  }

  /** About how many ways lead to a vertex, to which so many of all first elements lead. */
  long waysTo(int vertex, long elements, long allElements) {
    int row = find(vertex);
    return row != NONE
        ? word(row, STATE) >> COUNT_SHIFT
        : elements * ways / Math.max(1, allElements);
  }

  /** Visits the first elements of the ways to a vertex, or returns false if it hasn't kept them. */
  boolean forEachElement(Run run, int vertex, LongConsumer visitor) {
    if (listed == null) {
      return false;
    }
    run.charge(listed.size() / WAYS_PER_UNIT);
    for (int way = listed.after(NONE); way != NONE; way = listed.after(way)) {
      if (listed.key(way) == vertex) {
        visitor.accept(listed.bits(way, 0));
      }
    }
    return true;
  }

  /**
   * One more or one fewer way leads from a first element to a vertex.
   *
   * @param scratch one slot that it may overwrite
   */
  void count(Run run, int vertex, long element, int change, int[] scratch) {
    ways += change;
    if (watchesLabel) {
      return;
    }
    if (listed != null) {
      run.setInteger(scratch[0], element);
      int way = listed.findOrAdd(vertex, run, scratch);
      if (listed.addToWord(way, 0, change) == 0) {
        listed.remove(way);
      }
      run.holdGrowth(listed);
    }
    int row = findOrAdd(vertex);
    long state = word(row, STATE) + ((long) change << COUNT_SHIFT);
    boolean isRight = (state >> COUNT_SHIFT != 0) == ((state & WATCHED) != 0);
    if ((state & UNSETTLED) == 0 && !(isRight && (state & WATCHED) != 0)) {
      state |= UNSETTLED;
      unsettled = unsettled == null ? run.newQueue(0) : unsettled;
      unsettled.addNulls(row);
    }
    setWord(row, STATE, state);
    setWord(row, ELEMENTS, word(row, ELEMENTS) ^ element);
    limit = size() > limit ? limit(run) : limit;
    if (size() > limit) {
      Watches watches = requireNonNull(run.watches);
      watches.watch(Keys.label(label), mask, sieve);
      unwatch(watches);
      watchesLabel = true;
      unsettled = null;
      clear();
      dropList(run);
    }
    run.holdGrowth(this);
  }

  /** Begins and ends watches for the net change of the advance. */
  void settle(Run run) {
    RowQueue rows = unsettled;
    if (rows == null) {
      return;
    }
    unsettled = null;
    Watches watches = requireNonNull(run.watches);
    for (int i = 0; i < rows.size(); i++) {
      int row = (int) rows.weight(i);
      long key = Keys.vertex((int) key(row));
      long state = word(row, STATE);
      boolean isWatched = (state & WATCHED) != 0;
      if (state >> COUNT_SHIFT == 0) {
        remove(row);
        if (isWatched) {
          watches.unwatch(key, mask, sieve);
        }
      } else {
        setWord(row, STATE, (state & ~UNSETTLED) | WATCHED);
        if (!isWatched) {
          watches.watch(key, mask, sieve);
        }
      }
    }
    run.holdGrowth(this);
  }

  void release(Watches watches) {
    unwatch(watches);
    watches.release(sieve);
  }

  private void dropList(Run run) {
    if (listed != null) {
      listed.clear();
      run.holdGrowth(listed);
      listed = null;
    }
  }

  private void unwatch(Watches watches) {
    if (watchesLabel) {
      watches.unwatch(Keys.label(label), mask, sieve);
    }
    for (int row = after(NONE); row != NONE; row = after(row)) {
      if ((word(row, STATE) & WATCHED) != 0) {
        watches.unwatch(Keys.vertex((int) key(row)), mask, sieve);
      }
    }
  }

  private int limit(Run run) {
    long share = run.graph().estimates().vertices(label) / LABEL_SHARE;
    return Math.clamp(share, run.state.setting.tuning().fewVertices(), VERY_MANY);
  }
}
