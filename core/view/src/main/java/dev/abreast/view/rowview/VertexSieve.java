package dev.abreast.view.rowview;

import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.watch.Event;
import dev.abreast.view.watch.Region;
import dev.abreast.view.watch.Sieve;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds a write to a vertex back if all that the query computes from that vertex alone stays the
 * same, or if its own conditions reject it before and after. Views with the same arguments in those
 * expressions share each verdict.
 */
final class VertexSieve implements Sieve.Test {
  private static final @Nullable Object[] NONE = {};

  /**
   * An expression that reads only the vertex in one slot, and arguments.
   *
   * @param isGate whether it is a condition of the match that finds the vertex
   */
  record Use(int slot, Term term, boolean isGate) {}

  private final RowPlan plan;
  private final Site site;
  private final Use[] uses;
  private final BitSet parameters;

  VertexSieve(RowPlan plan, Site site, List<Use> uses, BitSet parameters) {
    this.plan = plan;
    this.site = site;
    this.uses = uses.toArray(Use[]::new);
    this.parameters = parameters;
  }

  Sieve with(@Nullable Object[] arguments) {
    @Nullable Object[] read = new Object[parameters.length()];
    parameters.stream().forEach(index -> read[index] = arguments[index]);
    return new Sieve(this, read, NONE, Sieve.NO_BOUND, Region.All.EVERYWHERE);
  }

  @Override
  public boolean isWorthAsking(long mask, int views) {
    return true;
  }

  @Override
  public boolean passes(Event event, Sieve sieve) {
    Snapshot before = event.graphBefore();
    Snapshot after = event.graphAfter();
    try {
      return before == null
          || after == null
          || !Arrays.equals(evaluate(event, sieve, before), evaluate(event, sieve, after));
    } catch (HandOver | QueryError inDoubt) {
      return true;
    }
  }

  /** The value of each use, or null if a gate rejects the vertex. */
  private @Nullable Object @Nullable [] evaluate(Event event, Sieve sieve, Snapshot graph) {
    var frame = new RowFrame(plan, sieve.arguments, graph);
    try (frame) {
      var vertex = new FoundVertex(frame, event.vertex(), site);
      HandOver.unless(vertex.isThere(), "no vertex");
      @Nullable Object[] values = new Object[uses.length];
      for (int i = 0; i < uses.length; i++) {
        Use use = uses[i];
        frame.slots[use.slot] = vertex;
        values[i] = use.term.eval(frame);
        if (use.isGate && !Logic.accepts(values[i])) {
          return null;
        }
      }
      return values;
    } finally {
      event.charge(1 + frame.work);
    }
  }
}
