package dev.abreast.view.operator;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.Watches;
import dev.abreast.view.eval.Scalar;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowBags;
import dev.abreast.view.row.RowTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The delta rule of every step that reads the graph. It keeps its input rows by source. A row that
 * comes or goes is joined with all that its source leads to now. A touch names a few candidates,
 * each of which is joined with the rows of its source at both revisions.
 */
abstract class Lookup extends Operator {
  static final long NO_EDGE = -1;

  private static final int EDGES_PER_UNIT = 8;

  /** Numbers the sources, each as a key of one value. */
  private final RowTable sources = new RowTable(0);

  private final RowBags rows = new RowBags();

  /** The aspects that are watched: of vertices found, and of what sources lead to. */
  long vertexMask;

  long sourceMask;

  /** Null while no property of a vertex is read. */
  @Nullable FoundVertices found;

  private final LookupStep step;

  private static final class Input extends Waiting {
    final Object source;

    /** Once its turn has come: what is left of a walk, or of one that another view has made. */
    @Nullable Walk walk;

    @Nullable Iterator<RecentHub.Found> shared;

    /** 1 if it is the first row of its source, -1 if it was the last, else 0. */
    int sourceChange;

    Input(Object source, Run run, int[] slots, long weight) {
      super(run, slots, weight);
      this.source = source;
    }
  }

  Lookup(LookupStep step) {
    this.step = step;
  }

  /** The aspects of a source's keys that matter. */
  abstract long sourceMask(Snapshot graph);

  /** Begins or ends the watches on what a source leads to. */
  abstract void watch(Object source, long mask, boolean on, Watches watches);

  /** Whether the vertices that this source leads to need watches of their own. */
  abstract boolean watchesFound(Object source);

  /** Moves on to what the source leads to next, and returns false at the end. */
  abstract boolean advance(Walk walk, Object source, Snapshot graph);

  /** Whether a vertex that the walk has come to is one that the source leads to. */
  abstract boolean admits(Object source, int vertex, Snapshot graph);

  /** Whether that is known of every vertex that a walk can come to. */
  abstract boolean admitsAll(Snapshot graph);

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

  /** What the source leads to, if another view has just read it. */
  @Nullable List<RecentHub.Found> readAlready(Object source, Run run) {
    return null;
  }

  static void setWatch(long key, long mask, boolean on, Watches watches) {
    if (on) {
      watches.watch(key, mask);
    } else {
      watches.unwatch(key, mask);
    }
  }

  /** Sets the masks, and moves the watches if they have narrowed since the graph met a name. */
  final void updateMasks(Run run) {
    Watches watches = run.watches;
    if (watches == null) {
      return;
    }
    long oldSourceMask = sourceMask;
    vertexMask = step.mask(Load.Kind.VERTEX_PROPERTY, run.graph());
    sourceMask = sourceMask(run.graph());
    if (sourceMask != oldSourceMask) {
      forEachSource(source -> watch(source, sourceMask, true, watches));
      forEachSource(source -> watch(source, oldSourceMask, false, watches));
    }
    if (found != null) {
      found.setMask(vertexMask, watches);
    }
  }

  final int sourceCount() {
    return sources.size();
  }

  final boolean hasSource(Object source) {
    return sources.find(new Object[] {source}) != RowTable.NONE;
  }

  final void forEachSource(Consumer<Object> visitor) {
    sources.forEachNumber(number -> visitor.accept(requireNonNull(sources.key(number)[0])));
  }

  @Override
  void begin(Run run) {
    Touches touches = run.touches;
    for (int i = 0; i < touches.size(); i++) {
      if (mayConcern(touches.key(i), touches.mask(i), touches.detail(i))) {
        ((Work) run.task(step)).suspect(touches);
        run.mustStartOver |= found != null && found.isTooCoarse(run);
        return;
      }
    }
  }

  @Override
  final Task newTask() {
    return new Work();
  }

  @Override
  final void release(Watches watches) {
    forEachSource(source -> watch(source, sourceMask, false, watches));
    if (found != null) {
      found.release(watches);
    }
  }

  /** The work that is left: first the touches, then the input. */
  private final class Work extends Task {
    private @Nullable Suspects suspects;
    private @Nullable ArrayDeque<Input> queue;

    /** Vertices whose watch may have to begin or end when the advance does. */
    private @Nullable IntArrayList unsettled;

    void suspect(Touches touches) {
      suspects = new Suspects(touches);
      busy = true;
    }

    @Override
    void accept(Run run, long weight) {
      Object source = Scalar.valueOf(step.source.scalar(), run);
      if (source != null) {
        queue = queue == null ? new ArrayDeque<>(4) : queue;
        queue.add(new Input(source, run, step.input, weight));
        busy = true;
      }
    }

    @Override
    void work(Run run) {
      if (suspects != null) {
        followTouches(run, suspects);
        suspects = suspects.candidate() == null && !suspects.hasTouch() ? null : suspects;
      } else {
        expand(run, requireNonNull(queue));
      }
      busy = suspects != null || (queue != null && !queue.isEmpty());
    }

    @Override
    void end(Run run) {
      if (found != null && unsettled != null) {
        found.settle(run, unsettled);
      }
      if (vertexMask == Keys.ALL_PROPERTIES || (sourceMask | Keys.EXISTENCE) == -1) {
        updateMasks(run);
      }
    }

    private void followTouches(Run run, Suspects work) {
      if (work.candidate() == null) {
        Touches touches = run.touches;
        int touch = work.takeTouch();
        if (mayConcern(touches.key(touch), touches.mask(touch), touches.detail(touch))) {
          follow(run, touches.key(touch), touches.detail(touch), work);
        }
      }
      Candidate candidate = work.candidate();
      if (candidate != null) {
        revisit(run, candidate, work);
      }
    }

    /** Joins a candidate with a slice of its source's rows, at both revisions. */
    private void revisit(Run run, Candidate candidate, Suspects work) {
      int vertex = candidate.vertex();
      boolean existed = candidate.lasts() || exists(candidate, run.before);
      boolean exists = candidate.lasts() || exists(candidate, run.graph());
      if (work.nextRow == 0) {
        work.rows = rows.rows(sources.find(new Object[] {candidate.source()}));
        countFound(run, candidate.source(), vertex, Boolean.compare(exists, existed));
      }
      for (long end = run.sliceEnd(); run.work() < end && work.nextRow < work.rows.size(); ) {
        Row row = work.rows.get(work.nextRow++);
        run.charge(2);
        run.restore(step.input, row.values());
        boolean matched = existed && step.bind(run, run.before, vertex, candidate.edge(), null);
        @Nullable Object[] old = matched ? run.capture(step.output) : null;
        if (exists && step.bind(run, run.graph(), vertex, candidate.edge(), null)) {
          if (old != null && run.holds(step.output, old)) {
            continue;
          }
          step.emit(run, row.weight());
        }
        if (old != null) {
          run.restore(step.output, old);
          step.emit(run, -row.weight());
        }
      }
      if (work.nextRow == work.rows.size()) {
        work.nextCandidate();
      }
    }

    /** Joins the first input row with a slice of what its source leads to. */
    private void expand(Run run, ArrayDeque<Input> inputs) {
      Input input = inputs.getFirst();
      if (input.walk == null && input.shared == null) {
        input.sourceChange =
            run.watches == null || !canChange() ? 0 : keep(run, input, run.watches);
        List<RecentHub.Found> read = readAlready(input.source, run);
        input.shared = read == null ? null : read.iterator();
        input.walk = read == null ? Walk.take() : null;
      }
      run.restore(step.input, input.values);
      if (input.walk != null
          ? walk(run, input, input.walk)
          : replay(run, input, requireNonNull(input.shared))) {
        inputs.removeFirst().leave(run);
      }
    }

    /** Returns whether it came to the end. */
    private boolean replay(Run run, Input input, Iterator<RecentHub.Found> shared) {
      Screen screen = step.screen();
      Sort ranking = screen == null ? null : screen.ranking(run);
      for (long end = run.sliceEnd(); run.work() < end && shared.hasNext(); ) {
        RecentHub.Found next = shared.next();
        run.charge(1);
        countFound(run, input.source, next.vertex, input.sourceChange);
        step.restore(run, next.values);
        boolean isDropped = screen != null && ranking != null && screen.drops(run, ranking);
        if (!isDropped && step.conditions().apply(run)) {
          step.emit(run, input.weight);
        }
      }
      return !shared.hasNext();
    }

    /** Returns whether it came to the end. */
    private boolean walk(Run run, Input input, Walk walk) {
      Snapshot graph = run.graph();
      Screen screen = vertexMask == 0 ? step.screen() : null;
      Sort ranking = screen == null ? null : screen.ranking(run);
      boolean admitsAll = admitsAll(graph);
      boolean counts = admitsAll && step.isBlind() && canCount();
      walk.prefetches = (step.prefetches() || !admitsAll) && ranking == null;
      for (long end = run.sliceEnd(); run.work() < end; ) {
        boolean ended = step.isDecided(run) || !advance(walk, input.source, graph);
        run.charge(walk.passed);
        walk.passed = 0;
        if (ended) {
          walk.giveBack();
          return true;
        }
        run.charge(1);
        if (screen != null && ranking != null && screen.drops(run, ranking, walk)) {
          continue;
        }
        if (admitsAll || admits(input.source, walk.vertex, graph)) {
          countFound(run, input.source, walk.vertex, input.sourceChange);
          if (step.bind(run, graph, walk.vertex, walk.edge, walk.cursor)) {
            long copies = counts ? 1 + walk.cursor.skipSome() : 1;
            run.charge(copies / EDGES_PER_UNIT);
            step.emit(run, Math.multiplyExact(input.weight, copies));
          }
        }
      }
      return false;
    }

    /** Adds the row to the state, and returns {@link Input#sourceChange}. */
    private int keep(Run run, Input input, Watches watches) {
      int size = sources.size();
      int number = sources.findOrAdd(new Object[] {input.source});
      if (sources.size() > size) {
        watch(input.source, sourceMask, true, watches);
      }
      rows.add(number, input.values, input.weight);
      if (rows.isEmpty(number)) {
        sources.remove(number);
        watch(input.source, sourceMask, false, watches);
      }
      run.holdGrowth(sources);
      run.holdGrowth(rows);
      return sources.size() - size;
    }

    private void countFound(Run run, Object source, int vertex, int change) {
      if (change != 0 && vertexMask != 0 && watchesFound(source)) {
        if (found == null) {
          found = new FoundVertices(step.label, vertexMask, step.mostWatchedVertices());
        }
        if (found.count(run, vertex, source instanceof Integer origin ? origin : 0, change)) {
          unsettled = unsettled == null ? new IntArrayList(4) : unsettled;
          unsettled.add(vertex);
        }
      }
    }
  }
}
