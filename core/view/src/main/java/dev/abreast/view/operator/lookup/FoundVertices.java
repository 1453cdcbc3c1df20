package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.ViewState;
import dev.abreast.view.row.FlatTable;
import dev.abreast.view.row.Shelf;
import dev.abreast.view.watch.Route;
import dev.abreast.view.watch.Watches;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Watches the vertices that one link of a chain has found. It begins with a watch for each, and a
 * row whose key is the vertex. Once they are a large share of their label, or very many, it trades
 * them for one watch on the label and keeps nothing, at the price of being touched for vertices
 * that it hasn't found.
 *
 * <p>When a vertex changes, the lookup needs the first elements that lead there. A vertex's row
 * tells a sole one, and {@link WayLists} tell the others. A view with very many of those gives the
 * lists up, and has {@link Origins} search the graph.
 */
final class FoundVertices extends FlatTable {
  /** From {@link #soleElement}: any number of first elements may lead to the vertex. */
  static final long UNKNOWN = -1;

  private static final int LABEL_SHARE = 4;
  private static final int VERY_MANY = 100_000;

  /** The words of a vertex: how many ways lead there, above two flags. */
  private static final int STATE = 0;

  private static final int WATCHED = 1;
  private static final int UNSETTLED = 2;
  private static final int COUNT_SHIFT = 2;

  /** The XOR of the first elements of those ways. */
  private static final int ELEMENTS = 1;

  /** The head of the list of those ways, from the time that there are two. */
  private static final int LIST = 2;

  // Its modes.
  private static final int UNUSED = 0;
  private static final int BY_VERTEX = 1;
  private static final int LISTING = 2;
  private static final int BY_LABEL = 3;

  final int link;

  private final ViewState state;
  private final LookupStep step;
  private final Places places;
  private final long mask;

  private @Nullable WayLists listed;

  /** A way that has just gone and is still counted, since it mostly comes back at once. */
  private int leavingVertex = Snapshot.NONE;

  private long leavingElement;

  /** The rows whose watch may have to begin or end when the advance does. */
  private int[] unsettled = IntArrays.EMPTY_ARRAY;

  private int unsettledCount;

  /**
   * Where a view has the two tables, and some numbers.
   *
   * @param mode one of the modes
   * @param limit how many vertices it may watch one by one, as of the last look at the label's size
   * @param ways how many ways lead to a vertex, over all of them
   * @param wastedEdges how many edges its searches have lately walked beyond what the ways found
   *     were worth
   */
  record Places(
      int vertices, int listed, int mode, int sieve, int limit, int ways, int wastedEdges) {
    Places(Shelf.Layout layout) {
      this(
          layout.newTable(),
          layout.newTable(),
          layout.newInt(),
          layout.newInt(),
          layout.newInt(),
          layout.newLong(),
          layout.newLong());
    }
  }

  FoundVertices(ViewState state, LookupStep step, int link, long mask) {
    super(state, requireNonNull(step.foundAt).vertices, 0, 3);
    this.state = state;
    this.step = step;
    this.places = requireNonNull(step.foundAt);
    this.link = link;
    this.mask = mask;
  }

  /** Whether a view watches a step's label for what has become too small a share of it. */
  static boolean isTooCoarse(Run run, LookupStep step) {
    Places places = requireNonNull(step.foundAt);
    return run.state.intAt(places.mode) == BY_LABEL
        && run.state.longAt(places.ways) < limit(run, step) / LABEL_SHARE;
  }

  @Override
  protected boolean isRare(int word) {
    return word == LIST;
  }

  /** Whether it has a row for each vertex found. */
  boolean knowsAll() {
    return mode() != BY_LABEL;
  }

  boolean mayHave(long vertex) {
    int row = find(vertex);
    return mode() == BY_LABEL || (row != NONE && word(row, STATE) >> COUNT_SHIFT != 0);
  }

  long ways() {
    return state.longAt(places.ways);
  }

  long wastedEdges() {
    return state.longAt(places.wastedEdges);
  }

  void setWastedEdges(long edges) {
    state.setLong(places.wastedEdges, edges);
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
        : elements * ways() / Math.max(1, allElements);
  }

  /** Suspects the first elements that lead to a vertex, or returns false if it hasn't kept them. */
  boolean suspectWaysTo(Run run, int vertex, Lookup lookup, Suspects suspects) {
    countLeaving(run);
    int row = find(vertex);
    if (row == NONE) {
      return knowsAll();
    }
    // The first edge of a way that is counted here has had a touch of its own if it came or went.
    LongConsumer visitor = each -> lookup.suspect(run, each, lookup.findsEdges(), suspects);
    if (word(row, STATE) >> COUNT_SHIFT == 1) {
      visitor.accept(word(row, ELEMENTS));
      return true;
    }
    if (mode() == LISTING && suspects.isNewHub(link, vertex)) {
      run.charge(word(row, STATE) >> COUNT_SHIFT);
      listed().forEach((int) word(row, LIST), visitor);
    }
    return mode() == LISTING;
  }

  /** One more or one fewer way leads from a first element of a lookup to a vertex. */
  void count(Run run, int vertex, long element, int change, Lookup lookup) {
    if (mode() == UNUSED) {
      if (lookup.chain.links[link].watchesProperties()) {
        state.setInt(
            places.sieve, watches().hold(step.sifterOfFound().sieve(run, lookup.bound(run))));
      }
      state.setInt(places.mode, link > 0 || lookup.findsEdges() ? LISTING : BY_VERTEX);
    }
    if (change > 0 && vertex == leavingVertex && element == leavingElement) {
      leavingVertex = Snapshot.NONE;
      return;
    }
    countLeaving(run);
    if (change > 0) {
      countNow(run, vertex, element, 1);
    } else {
      leavingVertex = vertex;
      leavingElement = element;
    }
  }

  /** Begins and ends watches for the net change of the advance. */
  void settle(Run run) {
    countLeaving(run);
    for (int i = 0; i < unsettledCount; i++) {
      int row = unsettled[i];
      long word = word(row, STATE);
      boolean isWatched = (word & WATCHED) != 0;
      if (word >> COUNT_SHIFT == 0) {
        if (isWatched) {
          watches().unwatch(Keys.vertex((int) key(row)), mask, sieve());
        }
        remove(row);
      } else {
        setWord(row, STATE, (word & ~UNSETTLED) | WATCHED);
        if (!isWatched) {
          watches().watch(Keys.vertex((int) key(row)), mask, sieve());
        }
      }
    }
    unsettledCount = 0;
  }

  void release() {
    if (mode() != UNUSED) {
      unwatch();
    }
    if (sieve() != Watches.NO_SIEVE) {
      watches().release(sieve());
    }
  }

  private void countLeaving(Run run) {
    if (leavingVertex != Snapshot.NONE) {
      countNow(run, leavingVertex, leavingElement, -1);
      leavingVertex = Snapshot.NONE;
    }
  }

  private void countNow(Run run, int vertex, long element, int change) {
    state.setLong(places.ways, ways() + change);
    if (mode() == BY_LABEL) {
      return;
    }
    int row = findOrAdd(vertex);
    if (mode() == LISTING) {
      listWay(row, vertex, element, change);
    }
    countWay(row, element, change);
    if (size() > state.intAt(places.limit)) {
      reviewLimit(run);
    }
  }

  /** It comes before the way is counted in the vertex's row. */
  private void listWay(int row, int vertex, long element, int change) {
    int head = (int) word(row, LIST);
    if (head == WayLists.EMPTY) {
      int ways = (int) (word(row, STATE) >> COUNT_SHIFT);
      long sole = word(row, ELEMENTS);
      if (ways == 0 || (ways == -change && sole == element)) {
        return;
      }
      head = listed().count(head, vertex, sole, ways);
    }
    setWord(row, LIST, listed().count(head, vertex, element, change));
    if (listed().size() > state.setting.tuning().listedWays()) {
      state.setInt(places.mode, BY_VERTEX);
      listed().clear();
    }
  }

  private void countWay(int row, long element, int change) {
    long word = word(row, STATE) + ((long) change << COUNT_SHIFT);
    if ((word & UNSETTLED) == 0 && (word >> COUNT_SHIFT == 0 || (word & WATCHED) == 0)) {
      word |= UNSETTLED;
      if (unsettledCount == unsettled.length) {
        unsettled = Arrays.copyOf(unsettled, 2 * unsettledCount + 4);
      }
      unsettled[unsettledCount++] = row;
    }
    setWord(row, STATE, word);
    setWord(row, ELEMENTS, word(row, ELEMENTS) ^ element);
  }

  private void reviewLimit(Run run) {
    int few = run.state.setting.tuning().fewVertices();
    state.setInt(places.limit, size() <= few ? few : limit(run, step));
    if (size() > state.intAt(places.limit)) {
      setLabelWatches(true);
      unwatch();
      state.setInt(places.mode, BY_LABEL);
      unsettledCount = 0;
      clear();
      listed().clear();
    }
  }

  private void unwatch() {
    if (mode() == BY_LABEL) {
      setLabelWatches(false);
    }
    for (int row = after(NONE); row != NONE; row = after(row)) {
      if ((word(row, STATE) & WATCHED) != 0) {
        watches().unwatch(Keys.vertex((int) key(row)), mask, sieve());
      }
    }
  }

  private WayLists listed() {
    listed = listed == null ? new WayLists(state, places.listed) : listed;
    return listed;
  }

  /** One is for properties, and one for the edges by which the chain goes on from hubs. */
  private void setLabelWatches(boolean on) {
    if (mask != Keys.EXISTENCE) {
      // A sieve would also test hidden vertices, and its verdicts would tell of their values.
      int sieve = state.setting.mayHide() ? Watches.NO_SIEVE : sieve();
      Listener.set(watches(), Keys.label(step.label), mask & Keys.ALL_PROPERTIES, sieve, on);
    }
    if ((mask & Keys.EXISTENCE) != 0) {
      Listener.set(watches(), Route.nearEnds(step.label), Keys.EXISTENCE, Watches.NO_SIEVE, on);
    }
  }

  private int mode() {
    return state.intAt(places.mode);
  }

  private int sieve() {
    return state.intAt(places.sieve);
  }

  private Watches watches() {
    return requireNonNull(state.watches);
  }

  private static int limit(Run run, LookupStep step) {
    long share = run.graph().estimates().vertices(step.label) / LABEL_SHARE;
    return Math.clamp(share, run.state.setting.tuning().fewVertices(), VERY_MANY);
  }
}
