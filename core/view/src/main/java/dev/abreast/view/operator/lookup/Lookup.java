package dev.abreast.view.operator.lookup;

import static dev.abreast.view.row.FlatTable.NONE;
import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.memory.Scale;
import dev.abreast.view.operator.Operator;
import dev.abreast.view.operator.PendingChanges;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.Task;
import dev.abreast.view.operator.walk.Walk;
import dev.abreast.view.watch.Sieve;
import dev.abreast.view.watch.Watches;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The delta rule of every step that reads the graph, for a whole {@link Chain}. It keeps its input
 * rows by source. A row that comes or goes is joined with all that its source leads to now. A touch
 * names a few first elements, each of which is joined with the rows of its source at both
 * revisions.
 *
 * <p>A method that takes no source finds it in the frame, in the step's slot for that.
 */
abstract class Lookup extends Operator {
  /** Between so many rows, a sieve for each is put off until the lack of them has cost as much. */
  private static final int FEW_ROWS = Scale.of(4, 0);

  private static final int MANY_ROWS = Scale.of(1024, 8);
  private static final int SIEVES_A_WAKE = 6;

  final Chain chain;

  /** Both are null until the first row is kept. */
  private @Nullable SourceRows rows;

  private @Nullable Listener listener;

  /** The first of a list, with one for each link whose vertices have watches of their own. */
  @Nullable FoundVertices found;

  /** How many needless wakes it will bear before its watches take the bound, or 0 if they have. */
  private int wakesToBear;

  Lookup(Chain chain) {
    this.chain = chain;
  }

  /** Visits the keys of what a source leads to. */
  abstract void keys(Object source, LongConsumer visitor);

  /** Whether several sources may have the same keys. */
  abstract boolean sharesKeys();

  /** Whether the vertices that a walk comes to need watches of their own, if they are read. */
  abstract boolean watchesFound(Walk walk);

  /** The aspects of its sources' keys that matter, besides existence. */
  abstract long ownMask(Snapshot graph);

  /** The aspects that the step's relays must pass on. */
  abstract long relayedMask(Snapshot graph);

  /** Tells a new walk what the source is. */
  abstract void aim(Run run, Walk walk);

  /**
   * Gets a walk ready for the frame's row. If that takes long, it does a slice and returns false.
   *
   * @param best what the walk is for, if that is to find the best few
   */
  abstract boolean open(Run run, Walk walk, @Nullable Shortlist best);

  /** Moves on to what the source leads to next, and returns false at the end. */
  abstract boolean advance(Walk walk, Snapshot graph);

  /** Whether a vertex that the walk has come to is one that the source leads to. */
  abstract boolean admits(Walk walk, Snapshot graph);

  /** Whether that is known of every vertex that a walk can come to. */
  abstract boolean admitsAll(Walk walk, Snapshot graph);

  /** Whether what a source leads to can be counted with {@link Cursor#skipSome}. */
  abstract boolean canCount();

  /** Whether the details of its sources' keys are edges, and not vertices. */
  abstract boolean findsEdges();

  /**
   * Names a first element under each source that leads to it, or did.
   *
   * @param lasts whether it is known to be there at both revisions
   */
  abstract void suspect(Run run, long element, boolean lasts, Suspects suspects);

  /** Whether a source leads to the element that a walk stands on, at the walk's revision. */
  abstract boolean exists(int source, Walk element, Snapshot graph);

  /** Whether a write can change what a row joins with. If not, rows aren't kept. */
  boolean canChange() {
    return true;
  }

  /** The view's {@link Cutoff}, if this is its screened lookup. */
  final @Nullable Cutoff cutoff(Run run) {
    return chain.head.screen == null ? null : Cutoff.of(run);
  }

  final long bound(Run run) {
    Cutoff cutoff = cutoff(run);
    return cutoff == null ? Sieve.NO_BOUND : cutoff.bound;
  }

  /** Only once a row has been kept. */
  final SourceRows rows() {
    return requireNonNull(rows);
  }

  /** The number of the frame's source, or {@link FlatTable#NONE}. */
  final int findSource(Run run) {
    return rows().find(run, chain.head.sourceOnly);
  }

  /** Whether the first vertices that a walk comes to have to be counted. */
  final boolean countsFound(Run run, Walk walk) {
    return run.watches != null && chain.links[0].watchesFound() && watchesFound(walk);
  }

  /** Whether a touch may name a first element, as far as can be told without reading the graph. */
  final boolean mayName(long key, long mask) {
    return Keys.concernsEdges(key) == findsEdges() && listener != null && listener.hears(mask);
  }

  @Override
  public final void begin(Run run) {
    PendingChanges touches = run.touches;
    boolean isConcerned = false;
    for (int i = 0; i < touches.size() && !isConcerned; i++) {
      isConcerned = mayName(touches.key(i), touches.mask(i));
      for (FoundVertices each = found; each != null && !isConcerned; each = each.next) {
        isConcerned = each.mayConcern(touches.key(i), touches.mask(i), touches.detail(i));
      }
    }
    if (isConcerned) {
      ((LookupTask) run.task(chain.head)).suspect(run);
      for (FoundVertices each = found; each != null; each = each.next) {
        run.mustStartOver |= each.isTooCoarse(run);
      }
    }
  }

  @Override
  public final Task newTask(Run run) {
    return new LookupTask(this);
  }

  @Override
  public final void release(Watches watches) {
    if (listener != null) {
      release(listener, watches);
    }
    for (FoundVertices each = found; each != null; each = each.next) {
      each.release(watches);
    }
  }

  /** Adds the frame's row to the state. */
  final SourceRows.Change keep(Run run, long weight) {
    Watches watches = run.watches;
    if (watches == null || !canChange()) {
      return SourceRows.Change.WEIGHT_ONLY;
    }
    if (listener == null) {
      rows = new SourceRows(chain.head);
      listener = new Listener(run, this, wakesToBear > 0 ? Sieve.NO_BOUND : bound(run));
    }
    Listener own = listener;
    SourceRows.Change change = rows().add(run, chain.head, weight);
    if (own.isByRow() || change.ofSource != 0) {
      Object source = requireNonNull(run.get(chain.head.sourceSlot()));
      if (own.isByRow() || sharesKeys()) {
        keys(source, key -> own.count(run, key, own.isByRow() ? weight : change.ofSource));
      } else {
        keys(source, key -> own.set(watches, key, change.ofSource > 0));
      }
    }
    // Only now, since the view may be over its limit, and is then released as it stands.
    rows().hold(run);
    return change;
  }

  /**
   * Tells a screened lookup how many rows it starts with. Where the bound means something else for
   * each, as in a ranking by the sum of two hops, their sieves are most of the view.
   */
  final void expect(Run run, int rowCount) {
    LookupStep step = chain.head;
    boolean mayWait =
        step instanceof HopStep && step.siftsByRow(bound(run)) && !step.siftsByRow(Sieve.NO_BOUND);
    if (mayWait && rowCount > FEW_ROWS && rowCount <= MANY_ROWS) {
      wakesToBear = Math.ceilDiv(rowCount, SIEVES_A_WAKE);
    }
  }

  /** Ends an advance, in which some touches may have changed nothing. */
  final void endAdvance(Run run, int needlessTouches) {
    for (FoundVertices each = found; each != null; each = each.next) {
      each.settle(run);
    }
    if (wakesToBear > 0 && listener != null) {
      wakesToBear = rows().size() > MANY_ROWS ? 0 : Math.max(0, wakesToBear - needlessTouches);
      if (wakesToBear == 0) {
        takeBound(run, listener);
      }
    }
  }

  /** Counts one more or fewer way from a first element to a vertex that a link finds. */
  final void countFound(Run run, int link, int vertex, long element, int change) {
    if (change == 0) {
      return;
    }
    FoundVertices own = found;
    while (own != null && own.link != link) {
      own = own.next;
    }
    if (own == null) {
      own = new FoundVertices(run, chain.links[link].step(), link, bound(run), found);
      found = own;
    }
    own.count(run, vertex, element, change, chain.head.sourceOnly);
  }

  /** Has the view start over with a shorter chain, since a link costs more than its rows would. */
  final void breakAt(int link, Run run) {
    if (run.state.looseSteps() == null) {
      run.allowMoreWork(run.work());
    }
    run.state.loosen(chain.links[link].step());
    run.excusedWork = run.work();
    run.mustStartOver = true;
  }

  private void takeBound(Run run, Listener plain) {
    Listener sifted = new Listener(run, this, bound(run));
    listener = sifted;
    SourceRows all = rows();
    try {
      for (int source = all.after(NONE); source != NONE; source = all.after(source)) {
        for (int row = all.first(source); row != NONE; row = all.next(source, row)) {
          run.beginSlice();
          long weight = all.restore(source, row, run, chain.head);
          keys(requireNonNull(all.get(source, 0)), key -> sifted.count(run, key, weight));
        }
      }
    } finally {
      // The new sieves may outgrow the view's memory, and then only they are released with it.
      release(plain, requireNonNull(run.watches));
    }
  }

  private void release(Listener own, Watches watches) {
    SourceRows all = rows();
    boolean hasOwn = !own.isByRow() && !sharesKeys();
    for (int source = all.after(NONE); hasOwn && source != NONE; source = all.after(source)) {
      keys(requireNonNull(all.get(source, 0)), key -> own.set(watches, key, false));
    }
    own.release(watches);
  }
}
