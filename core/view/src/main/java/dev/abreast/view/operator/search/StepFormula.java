package dev.abreast.view.operator.search;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.operator.Run;
import dev.abreast.view.watch.Region;
import dev.abreast.view.watch.Sieve;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An expression over one step of a search, which any thread can work out at any revision, outside
 * any view. It reads no clock, and no more of the graph than the step's edge and ends.
 */
public final class StepFormula {
  private final Code code;
  private final List<SearchStep.Read> reads;
  private final int[] parameters;
  private final int[] rowSlots;

  /** That of the plan, which is known before the first sieve is made. */
  private volatile int width;

  /**
   * Makes one.
   *
   * @param parameters the arguments that it reads
   * @param offered what the search reads of each step
   */
  public StepFormula(Code code, BitSet parameters, List<SearchStep.Read> offered) {
    this.code = code;
    this.parameters = parameters.stream().toArray();
    this.reads = offered.stream().filter(read -> code.reads().get(read.slot())).toList();
    BitSet row = (BitSet) code.reads().clone();
    reads.forEach(read -> row.clear(read.slot()));
    this.rowSlots = row.stream().toArray();
  }

  BitSet reads() {
    return code.reads();
  }

  /** A sieve with the values that it reads of the run's arguments and row, and no others. */
  Sieve bind(Sieve.Test test, Run run) {
    width = run.state.width;
    @Nullable Object[] arguments = new Object[run.arguments().length];
    for (int index : parameters) {
      arguments[index] = run.arguments()[index];
    }
    return new Sieve(test, arguments, run.capture(rowSlots), Sieve.NO_BOUND, Region.All.EVERYWHERE);
  }

  /**
   * Its value for a step, or null if it fails.
   *
   * @throws dev.abreast.model.AbreastException if it takes too much work, or the revision has gone
   */
  @Nullable Object eval(Sieve bound, Snapshot graph, int near, long edge, int far) {
    var frame = new Frame(width, bound.arguments, graph, 0, Sieve.LIMITS) {};
    frame.restore(rowSlots, bound.row);
    reads.forEach(read -> read.into(frame, near, edge, far, null));
    try {
      return code.scalar().eval(frame);
    } catch (QueryError _) {
      return null;
    }
  }

  /** The aspects of edges, or else of vertices, that it may read. */
  long mask(boolean ofEdges, Snapshot graph) {
    return code.tracked() ? Keys.ALL_PROPERTIES : SearchStep.mask(reads, ofEdges, graph);
  }
}
