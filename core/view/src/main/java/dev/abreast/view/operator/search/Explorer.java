package dev.abreast.view.operator.search;

import dev.abreast.cypher.value.Costs;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.Cursor;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Reads;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.Condition;
import dev.abreast.view.operator.walk.Walk;
import dev.abreast.view.watch.Load;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes single steps for one search, and notes what they read. The frame holds the search's row.
 */
final class Explorer {
  /** The aspects that a step depends on. */
  final long edgeMask;

  final long vertexMask;

  /** If not null, trails go only to these vertices, and their edges are not among the reads. */
  @Nullable IntSet within;

  private final SearchStep step;

  /** The vertices whose edges are among the reads so far, and those whose properties are. */
  private final IntOpenHashSet passed = new IntOpenHashSet(0);

  private final IntOpenHashSet inspected = new IntOpenHashSet(0);

  /** What has been read since it was last taken. Null for a one-off read. */
  private @Nullable Reads reads;

  /** Of the step last judged: the value of its cost if it has one, and its least error so far. */
  private boolean hasCost;

  private @Nullable Object cost;
  private @Nullable QueryError error;

  Explorer(SearchStep step, Run run) {
    this.step = step;
    this.edgeMask = Keys.EXISTENCE | SearchStep.mask(step.rules.reads(), true, run.graph());
    this.vertexMask = SearchStep.mask(step.rules.reads(), false, run.graph());
    this.reads = run.watches == null ? null : new Reads();
  }

  /** The edges that lead on from a trail, one at a time. */
  final class Onward {
    private final Trail from;
    private final int to;
    private final Walk walk = Walk.take();

    Onward(Trail from, int to) {
      this.from = from;
      this.to = to;
      noteEdges(from.vertex, to);
    }

    /** Moves to the next edge. Once it has returned false, it must not be used again. */
    boolean advance(Run run) {
      boolean found = step.rules.edges().advance(walk, from.vertex, to, run.graph());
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
      return within == null || within.contains(walk.vertex)
          ? extend(run, from, walk.edge, walk.vertex, walk.cursor)
          : null;
    }
  }

  Onward from(Trail trail) {
    return from(trail, Snapshot.NONE);
  }

  /** Only the edges to one vertex, unless that is {@link Snapshot#NONE}. */
  Onward from(Trail trail, int to) {
    return new Onward(trail, to);
  }

  /** The trail with one more edge, or null if a test rejects that step. */
  @Nullable Trail extend(Run run, Trail from, long edge, int far, @Nullable Cursor cursor) {
    noteEnds(from.vertex, far);
    if (!judge(run, from.vertex, edge, far, cursor, reads)) {
      return null;
    }
    Number sum = from.cost;
    if (hasCost) {
      try {
        sum = Costs.add(sum, Costs.checked(cost));
      } catch (QueryError bad) {
        error = bad.least(error);
      }
    }
    return new Trail(from, edge, far, from.hops + 1, sum, error);
  }

  /**
   * The {@linkplain Weights weight} of a step. It notes only the reads by which the step could get
   * lighter, other than those of its edge.
   */
  double weigh(Run run, int near, long edge, int far, @Nullable Cursor cursor) {
    Reads log = reads;
    Reads own = step.isTracked && log != null ? new Reads() : null;
    boolean mayBeTaken = judge(run, near, edge, far, cursor, own);
    if (log != null && !(mayBeTaken && step.costsByEdge)) {
      noteEnds(near, far);
      if (own != null) {
        log.addAll(own);
      }
    }
    if (!mayBeTaken) {
      return Weights.REJECTED;
    }
    return step.rules.cost() == null ? Weights.HOP : Weights.of(cost);
  }

  /** Whether a step may be taken at a negative cost. */
  boolean isNegative(Run run, int near, long edge, int far) {
    noteEnds(near, far);
    return judge(run, near, edge, far, null, reads) && wasNegative();
  }

  /** Of the step that it has just taken. */
  boolean wasNegative() {
    return Costs.isNegative(cost);
  }

  /** Forgets all reads but those of one path. */
  void keepOnly(Trail path) {
    within = null;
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

  /** Whether no test rejects a step. If so, it has worked out the step's cost. */
  private boolean judge(
      Run run, int near, long edge, int far, @Nullable Cursor cursor, @Nullable Reads log) {
    List<SearchStep.Read> loads = step.rules.reads();
    for (int i = 0; i < loads.size(); i++) {
      loads.get(i).into(run, near, edge, far, cursor);
    }
    run.charge(step.rules.tests().size());
    hasCost = false;
    cost = null;
    error = null;
    run.recordIn(log);
    try {
      if (!passesTests(run)) {
        return false;
      }
      SearchStep.Cost rule = step.rules.cost();
      if (rule != null) {
        cost = rule.code().scalar().eval(run);
        hasCost = true;
      }
    } catch (QueryError ofCost) {
      error = ofCost.least(error);
    } finally {
      run.recordIn(null);
    }
    return true;
  }

  private boolean passesTests(Run run) {
    List<Condition> tests = step.rules.tests();
    for (int i = 0; i < tests.size(); i++) {
      try {
        if (!Logic.accepts(tests.get(i).code().scalar().eval(run))) {
          return false;
        }
      } catch (QueryError ofTest) {
        error = ofTest.least(error);
      }
    }
    return true;
  }

  void noteEdges(int vertex) {
    noteEdges(vertex, Snapshot.NONE);
  }

  private void noteEdges(int vertex, int to) {
    Reads log = reads;
    if (log != null
        && within == null
        && (to == Snapshot.NONE ? passed.add(vertex) : !passed.contains(vertex))) {
      step.rules.edges().keys(vertex, to, key -> log.add(key, edgeMask, Reads.ANY_DETAIL));
    }
  }

  void noteEdge(long edge, Snapshot graph) {
    if (reads != null) {
      reads.add(Keys.between(graph.from(edge), graph.type(edge), graph.to(edge)), edgeMask, edge);
    }
  }

  private void noteEnds(int near, int far) {
    for (SearchStep.Read read : step.rules.reads()) {
      if (read.load().kind() == Load.Kind.VERTEX_PROPERTY) {
        noteProperties(read.ofNear() ? near : far);
      }
    }
  }

  private void noteProperties(int vertex) {
    if (reads != null && vertexMask != 0 && inspected.add(vertex)) {
      reads.add(Keys.vertex(vertex), vertexMask, vertex);
    }
  }
}
