package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.memory.Scale;
import dev.abreast.view.operator.Operator;
import dev.abreast.view.operator.PendingChanges;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.Task;
import dev.abreast.view.operator.walk.Walk;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowBags;
import dev.abreast.view.row.RowTable;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Sieve;
import dev.abreast.view.watch.Watches;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The delta rule of every step that reads the graph. It keeps its input rows by source. A row that
 * comes or goes is joined with all that its source leads to now. A touch names a few candidates,
 * each of which is joined with the rows of its source at both revisions.
 */
abstract class Lookup extends Operator {
  /** Between so many rows, a sieve for each is put off until the lack of them has cost as much. */
  private static final int FEW_ROWS = Scale.of(4, 0);

  private static final int MANY_ROWS = Scale.of(1024, 8);
  private static final int SIEVES_A_WAKE = 6;

  /** Numbers the sources, each as a key of one value. */
  private final RowTable sources = new RowTable(0);

  private final RowBags rows = new RowBags();

  /** The aspects that are watched: of vertices found, and of what sources lead to. */
  final long vertexMask;

  final long sourceMask;

  /** Null while no vertex has a watch of its own. */
  @Nullable FoundVertices found;

  private final LookupStep step;

  /** Null until the first row is kept. */
  private @Nullable Listener listener;

  /** How many needless wakes it will bear before its watches take the bound, or 0 if they have. */
  private int wakesToBear;

  /** The view's {@link Cutoff}, if this is its screened lookup. */
  final @Nullable Cutoff cutoff;

  /** Makes a lookup whose sources' keys matter in the aspects of {@code ownMask} too. */
  Lookup(LookupStep step, Run run, long ownMask) {
    this.step = step;
    vertexMask = run.watches == null ? 0 : step.mask(Load.Kind.VERTEX_PROPERTY, run.graph());
    sourceMask = Keys.EXISTENCE | ownMask;
    cutoff = step.screen == null ? null : Cutoff.of(run);
  }

  /** Visits the keys of what a source leads to. */
  abstract void keys(Object source, LongConsumer visitor);

  /** Whether other sources may have the same keys. */
  abstract boolean sharesKeys(Object source);

  /** Whether the vertices that this source leads to need watches of their own. */
  abstract boolean watchesFound(Object source);

  /** The aspects that the step's relays must pass on. */
  abstract long relayedMask();

  /**
   * Gets a walk ready for the frame's row. If that takes long, it does a slice and returns false.
   *
   * @param best what the walk is for, if that is to find the best few
   */
  abstract boolean open(Run run, Walk walk, Object source, @Nullable Shortlist best);

  /** Moves on to what the source leads to next, and returns false at the end. */
  abstract boolean advance(Walk walk, Object source, Snapshot graph);

  /** Whether a vertex that the walk has come to is one that the source leads to. */
  abstract boolean admits(Object source, Walk walk, Snapshot graph);

  /** Whether that is known of every vertex that a walk can come to. */
  abstract boolean admitsAll(Walk walk, Snapshot graph);

  /** Whether what a source leads to can be counted with {@link Cursor#skipSome}. */
  abstract boolean canCount();

  /** Whether a touch could matter here, as far as can be told without reading the graph. */
  abstract boolean mayConcern(long key, long mask, long detail);

  /** Adds each candidate of this lookup's sources that a touch names. */
  abstract void follow(Run run, long key, long detail, Suspects suspects);

  /** Whether the source leads to it at this revision. */
  abstract boolean exists(Candidate candidate, Snapshot graph);

  /** Whether a write can change what a row joins with. If not, rows aren't kept. */
  boolean canChange() {
    return true;
  }

  final long bound() {
    return cutoff == null ? Sieve.NO_BOUND : cutoff.bound;
  }

  final int sourceCount() {
    return sources.size();
  }

  final boolean hasSource(Object source) {
    return sources.find(new Object[] {source}) != RowTable.NONE;
  }

  final List<Row> rowsOf(Object source) {
    return rows.rows(sources.find(new Object[] {source}));
  }

  final void forEachSource(Consumer<Object> visitor) {
    sources.forEachNumber(number -> visitor.accept(requireNonNull(sources.key(number)[0])));
  }

  @Override
  public final void begin(Run run) {
    PendingChanges touches = run.touches;
    for (int i = 0; i < touches.size(); i++) {
      if (mayConcern(touches.key(i), touches.mask(i), touches.detail(i))) {
        ((LookupTask) run.task(step)).suspect(touches);
        run.mustStartOver |= found != null && found.isTooCoarse(run);
        return;
      }
    }
  }

  @Override
  public final Task newTask(Run run) {
    return new LookupTask(this, step);
  }

  @Override
  public final void release(Watches watches) {
    Listener own = listener;
    if (own != null) {
      forEachSource(source -> setOwnWatches(own, source, false));
      own.release();
    }
    if (found != null) {
      found.release(watches);
    }
  }

  /**
   * Adds the frame's row to the state. Returns 1 if it is the first of its source, -1 if it was the
   * last, and else 0.
   */
  final int keep(Run run, Object source, @Nullable Object[] values, long weight) {
    if (run.watches == null || !canChange()) {
      return 0;
    }
    if (listener == null) {
      listener = listen(run, wakesToBear > 0 ? Sieve.NO_BOUND : bound());
    }
    Listener own = listener;
    int size = sources.size();
    int number = sources.findOrAdd(new Object[] {source});
    rows.add(number, values, weight);
    if (rows.isEmpty(number)) {
      sources.remove(number);
    }
    int change = sources.size() - size;
    if (change != 0) {
      setOwnWatches(own, source, change > 0);
    }
    if (own.isByRow() || (change != 0 && sharesKeys(source))) {
      keys(source, key -> own.count(run, key, own.isByRow() ? weight : change));
    }
    run.holdGrowth(sources);
    run.holdGrowth(rows);
    return change;
  }

  /**
   * Tells a screened lookup how many rows it starts with. Where the bound means something else for
   * each, as in a ranking by the sum of two hops, their sieves are most of the view.
   */
  final void expect(int rowCount) {
    boolean mayWait =
        step instanceof HopStep && step.siftsByRow(bound()) && !step.siftsByRow(Sieve.NO_BOUND);
    if (mayWait && rowCount > FEW_ROWS && rowCount <= MANY_ROWS) {
      wakesToBear = Math.ceilDiv(rowCount, SIEVES_A_WAKE);
    }
  }

  /** Ends an advance, in which some touches may have changed nothing. */
  final void endAdvance(Run run, int needlessTouches) {
    if (wakesToBear > 0) {
      wakesToBear = sources.size() > MANY_ROWS ? 0 : Math.max(0, wakesToBear - needlessTouches);
      if (wakesToBear == 0 && listener != null) {
        takeBound(run, listener);
      }
    }
  }

  private void takeBound(Run run, Listener plain) {
    Listener sifted = listen(run, bound());
    listener = sifted;
    try {
      forEachSource(source -> {
        for (Row row : rowsOf(source)) {
          run.beginSlice();
          run.restore(step.input, row.values());
          keys(source, key -> sifted.count(run, key, row.weight()));
        }
      });
    } finally {
      // The new sieves may outgrow the view's memory, and then only they are released with it.
      forEachSource(source -> setOwnWatches(plain, source, false));
      plain.release();
    }
  }

  private Listener listen(Run run, long bound) {
    return new Listener(run, step, sourceMask, relayedMask(), bound);
  }

  /** Counts one more or fewer way to a vertex, and returns whether that has to be settled. */
  final boolean countFound(Run run, Object source, int vertex, int change) {
    if (change == 0 || vertexMask == 0 || !watchesFound(source)) {
      return false;
    }
    if (found == null) {
      int sieve = requireNonNull(run.watches).hold(step.sifterOfFound().sieve(run, bound()));
      found = new FoundVertices(step.label, vertexMask, sieve);
    }
    return found.count(run, vertex, source instanceof Integer origin ? origin : 0, change);
  }

  private void setOwnWatches(Listener own, Object source, boolean on) {
    if (!own.isByRow() && !sharesKeys(source)) {
      keys(source, key -> own.set(key, on));
    }
  }
}
