package dev.abreast.view.operator;

import dev.abreast.cypher.value.Costs;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.Cursor;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Reads;
import dev.abreast.view.watch.Load;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Takes single steps for one search, and notes what they read. The frame holds the search's row.
 */
final class Explorer {
  private final SearchStep step;

  /** The vertices whose edges are among the reads so far, and those whose properties are. */
  private final IntOpenHashSet passed = new IntOpenHashSet(0);

  private final IntOpenHashSet inspected = new IntOpenHashSet(0);
  private final long edgeMask;
  private final long vertexMask;

  /** What has been read since it was last taken. Null for a one-off read. */
  private @Nullable Reads reads;

  Explorer(SearchStep step, Run run) {
    this.step = step;
    this.edgeMask = Keys.EXISTENCE | mask(true, run.graph());
    this.vertexMask = mask(false, run.graph());
    this.reads = run.watches == null ? null : new Reads();
  }

  /** The edges that lead on from a trail, one at a time. */
  final class Onward {
    private final Trail from;
    private final Walk walk = Walk.take();

    Onward(Trail from) {
      this.from = from;
      noteEdges(from.vertex);
    }

    /** Moves to the next edge. Once it has returned false, it must not be used again. */
    boolean advance(Run run) {
      boolean found = step.rules.edges().advance(walk, from.vertex, Snapshot.NONE, run.graph());
      run.charge(1L + walk.passed);
      walk.passed = 0;
      if (!found) {
        walk.giveBack();
      }
      return found;
    }

    long edge() {
      return walk.edge;
    }

    @Nullable Trail take(Run run) {
      return extend(run, from, walk.edge, walk.vertex, walk.cursor);
    }
  }

  Onward from(Trail trail) {
    return new Onward(trail);
  }

  /** The trail with one more edge, or null if a test rejects that step. */
  @Nullable Trail extend(Run run, Trail from, long edge, int far, @Nullable Cursor cursor) {
    for (SearchStep.Read read : step.rules.reads()) {
      int vertex = read.ofNear() ? from.vertex : far;
      if (read.load().kind() == Load.Kind.VERTEX_PROPERTY) {
        noteProperties(vertex);
      }
      run.set(read.slot(), read.load().read(run.graph(), vertex, edge, cursor));
    }
    run.charge(step.rules.tests().size());
    run.recordIn(reads);
    try {
      return judge(run, from, edge, far);
    } finally {
      run.recordIn(null);
    }
  }

  /** Forgets all reads but those of one path. */
  void keepOnly(Trail path) {
    passed.clear();
    passed.trim();
    inspected.clear();
    inspected.trim();
    takeReads();
    for (Trail at = path; at != null; at = at.before) {
      noteEdges(at.vertex);
      noteProperties(at.vertex);
    }
  }

  int verticesPassed() {
    return passed.size();
  }

  /** How many reads {@link #takeReads} would give. */
  int readCount() {
    return reads == null ? 0 : reads.size();
  }

  Reads takeReads() {
    Reads taken = reads;
    reads = taken == null ? null : new Reads();
    return taken == null ? new Reads() : taken;
  }

  private @Nullable Trail judge(Run run, Trail from, long edge, int far) {
    QueryError least = null;
    for (Code test : step.rules.tests()) {
      try {
        if (!Logic.accepts(test.scalar().eval(run))) {
          return null;
        }
      } catch (QueryError error) {
        least = error.least(least);
      }
    }
    Number cost = from.cost;
    Code code = step.rules.cost();
    if (code != null) {
      try {
        cost = Costs.add(cost, Costs.checked(code.scalar().eval(run)));
      } catch (QueryError error) {
        least = error.least(least);
      }
    }
    return new Trail(from, edge, far, from.hops + 1, cost, least);
  }

  void noteEdges(int vertex) {
    Reads log = reads;
    if (log != null && passed.add(vertex)) {
      step.rules
          .edges()
          .keys(vertex, Snapshot.NONE, key -> log.add(key, edgeMask, Reads.ANY_DETAIL));
    }
  }

  private void noteProperties(int vertex) {
    if (reads != null && vertexMask != 0 && inspected.add(vertex)) {
      reads.add(Keys.vertex(vertex), vertexMask, vertex);
    }
  }

  private long mask(boolean ofEdges, Snapshot graph) {
    long mask = 0;
    for (SearchStep.Read read : step.rules.reads()) {
      mask |= read.load().isOfEdge() == ofEdges ? read.load().mask(graph) : 0;
    }
    return mask;
  }
}
