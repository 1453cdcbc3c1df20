package dev.abreast.view.operator;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.Watches;
import dev.abreast.view.eval.Sizes;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowBag;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The delta rule of every step that reads the graph. It keeps its input rows by source. A row that
 * comes or goes is joined with all that its source leads to now. A touch names a few candidates,
 * each of which is joined with the rows of its source at both revisions.
 */
abstract class Lookup extends Operator {
  static final long NO_EDGE = -1;

  private static final int SOURCE_BYTES = 96;
  private static final int ROW_BYTES = 16;

  /** A vertex, or an edge and its far end, that a source may lead to. */
  record Candidate(Object source, int vertex, long edge) {}

  private record Input(Object source, Row row) {}

  private final LookupStep step;
  private final Object2ObjectOpenHashMap<Object, RowBag> inputs = new Object2ObjectOpenHashMap<>(1);

  /** The aspects that are watched: of vertices found, and of what sources lead to. */
  long vertexMask;

  long sourceMask;

  /** Null while no property of a vertex is read. */
  @Nullable FoundVertices found;

  private @Nullable Agenda agenda;

  /** The work of one advance. Touches come first, then the input. */
  private static final class Agenda {
    int nextTouch;
    int touchCount;
    final ArrayDeque<Candidate> candidates = new ArrayDeque<>(1);
    @Nullable Set<Object> seen;
    List<Row> rows = List.of();
    int nextRow;

    final ArrayDeque<Input> queue = new ArrayDeque<>(1);
    @Nullable Walk walk;
    boolean walking;

    /** 1 if the walk's source is new, -1 if its last row has gone, else 0. */
    int sourceChange;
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

  /** Calls {@link #suspect} with every candidate that a touch may concern. */
  abstract void follow(Run run, long key, long mask, long detail);

  /** Whether the source leads to it at this revision. */
  abstract boolean exists(Candidate candidate, Snapshot graph);

  /** Whether a write can change what a row joins with. If not, rows aren't kept. */
  boolean canChange() {
    return true;
  }

  static void setWatch(long key, long mask, boolean on, Watches watches) {
    if (on) {
      watches.watch(key, mask);
    } else {
      watches.unwatch(key, mask);
    }
  }

  final Set<Object> sources() {
    return inputs.keySet();
  }

  /** Notes a candidate whose rows may have changed. */
  final void suspect(Run run, Object source, int vertex, long edge) {
    run.charge(1);
    if (inputs.containsKey(source)) {
      Candidate candidate = new Candidate(source, vertex, edge);
      if (isNew(candidate)) {
        agenda().candidates.add(candidate);
      }
    }
  }

  /** Whether this is the first time that the advance asks about this thing. */
  final boolean isNew(Object thing) {
    Agenda work = agenda();
    if (work.seen == null) {
      work.seen = new ObjectOpenHashSet<>(2);
    }
    return work.seen.add(thing);
  }

  /** Sets the masks, and moves the watches if they have narrowed since the graph met a name. */
  final void updateMasks(Run run) {
    if (run.watches == null) {
      return;
    }
    long oldSourceMask = sourceMask;
    vertexMask = step.mask(Load.Kind.VERTEX_PROPERTY, run.graph());
    sourceMask = sourceMask(run.graph());
    if (sourceMask != oldSourceMask) {
      for (Object source : sources()) {
        watch(source, sourceMask, true, run.watches);
        watch(source, oldSourceMask, false, run.watches);
      }
    }
    if (found != null) {
      found.setMask(vertexMask, run.watches);
    }
  }

  @Override
  void begin(Run run) {
    if (run.touches.size() > 0 && !inputs.isEmpty()) {
      agenda().touchCount = run.touches.size();
      busy = true;
    }
  }

  @Override
  final void accept(Run run, long weight) {
    Object source = step.source.scalar().eval(run);
    if (source != null) {
      agenda().queue.add(new Input(source, new Row(run.capture(step.input), weight)));
      busy = true;
    }
  }

  @Override
  final void work(Run run) {
    Agenda work = agenda();
    if (!work.candidates.isEmpty()) {
      revisit(run, work);
    } else if (work.nextTouch < work.touchCount) {
      int touch = work.nextTouch++;
      follow(run, run.touches.key(touch), run.touches.mask(touch), run.touches.detail(touch));
    } else {
      expand(run, work);
    }
    busy = !work.candidates.isEmpty() || work.nextTouch < work.touchCount || !work.queue.isEmpty();
  }

  @Override
  final void end(Run run) {
    if (agenda == null) {
      return;
    }
    agenda = null;
    if (found != null) {
      found.settle(run);
    }
    if (vertexMask == Keys.ALL_PROPERTIES || (sourceMask | Keys.EXISTENCE) == -1) {
      updateMasks(run);
    }
  }

  @Override
  final void release(Watches watches) {
    sources().forEach(source -> watch(source, sourceMask, false, watches));
    if (found != null) {
      found.release(watches);
    }
  }

  private Agenda agenda() {
    if (agenda == null) {
      agenda = new Agenda();
    }
    return agenda;
  }

  /** Joins the first candidate with a slice of its source's rows, at both revisions. */
  private void revisit(Run run, Agenda work) {
    Candidate candidate = work.candidates.getFirst();
    boolean existed = exists(candidate, run.before);
    boolean exists = exists(candidate, run.graph());
    if (work.nextRow == 0) {
      work.rows = requireNonNull(inputs.get(candidate.source)).rows();
      if (existed != exists) {
        countFound(run, candidate.source, candidate.vertex, exists ? 1 : -1);
      }
    }
    for (int end = Math.min(work.rows.size(), work.nextRow + run.slice); work.nextRow < end; ) {
      Row row = work.rows.get(work.nextRow++);
      run.charge(2);
      run.restore(step.input, row.values());
      boolean matched = existed && step.bind(run, run.before, candidate.vertex, candidate.edge);
      @Nullable Object[] old = matched ? run.capture(step.output) : null;
      if (exists && step.bind(run, run.graph(), candidate.vertex, candidate.edge)) {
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
      work.nextRow = 0;
      work.candidates.removeFirst();
    }
  }

  /** Joins the first input row with a slice of what its source leads to. */
  private void expand(Run run, Agenda work) {
    Input input = work.queue.getFirst();
    if (work.walk == null) {
      work.walk = new Walk();
    }
    Walk walk = work.walk;
    if (!work.walking) {
      work.walking = true;
      work.sourceChange = run.watches == null || !canChange() ? 0 : keep(run, input, run.watches);
      walk.reset();
    }
    Snapshot graph = run.graph();
    run.restore(step.input, input.row.values());
    int visited = 0;
    for (; visited < run.slice && advance(walk, input.source, graph); visited++) {
      if (admits(input.source, walk.vertex, graph)) {
        if (work.sourceChange != 0) {
          countFound(run, input.source, walk.vertex, work.sourceChange);
        }
        if (step.bind(run, graph, walk.vertex, walk.edge)) {
          step.emit(run, input.row.weight());
        }
      }
    }
    run.charge(visited);
    if (visited < run.slice) {
      work.walking = false;
      work.queue.removeFirst();
    }
  }

  /** Adds the row to the state, and returns {@link Agenda#sourceChange}. */
  private int keep(Run run, Input input, Watches watches) {
    int sourceChange = 0;
    RowBag rows = inputs.get(input.source);
    if (rows == null) {
      rows = new RowBag();
      inputs.put(input.source, rows);
      sourceChange = 1;
    }
    int rowChange = rows.add(input.row.values(), input.row.weight());
    if (rows.isEmpty()) {
      inputs.remove(input.source);
      sourceChange = -1;
    }
    if (sourceChange != 0) {
      watch(input.source, sourceMask, sourceChange > 0, watches);
    }
    run.hold(
        rowChange * (ROW_BYTES + Sizes.ofRow(input.row.values()))
            + (long) sourceChange * SOURCE_BYTES);
    return sourceChange;
  }

  private void countFound(Run run, Object source, int vertex, int change) {
    if (vertexMask != 0 && watchesFound(source)) {
      if (found == null) {
        found = new FoundVertices(step.label, vertexMask, run);
      }
      found.count(run, vertex, source instanceof Integer origin ? origin : 0, change);
    }
  }
}
