package dev.abreast.view.rowview;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.model.AbreastException;
import dev.abreast.view.watch.Event;
import dev.abreast.view.watch.Sieve;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Holds a change back if its driver's unit gives the same rows before it and after, and then reads
 * nothing that the view doesn't watch. That costs a fraction of an advance. A view makes a new one
 * whenever it starts over.
 */
final class UnitSieve implements Sieve.Test {
  /** Tells whether one plan's sieves save more than they cost. Races only blur it. */
  static final class Yield {
    /** An advance that is spared pays for about this many verdicts. */
    private static final int SPARED = 4;

    private static final int MOST = 256;

    /** While they don't pay, one event in this many is still put to them. */
    private static final int SAMPLED = 32;

    private int balance = MOST;
    private int skipped;

    boolean isWorthAsking() {
      return balance > 0 || ++skipped % SAMPLED == 0;
    }

    void count(boolean passed) {
      int next = Math.clamp(balance + (passed ? -1L : SPARED - 1L), -SPARED, MOST);
      if (next != balance) {
        balance = next;
      }
    }
  }

  /**
   * How many more changes it may hold back. Past that it wakes the view, which then finds that it
   * costs too much. Races only blur it.
   */
  int allowance;

  /** The view's {@link ReadSet}, of which the fixed reads stay for as long as this sieve does. */
  volatile long[] reads = {};

  private final RowPlan plan;
  private final @Nullable Object[] arguments;
  private final RowList sources;

  /**
   * Present if the view is narrowed. The operators would then hold back little more than this does.
   */
  final OptionalLong bound;

  UnitSieve(
      RowPlan plan,
      @Nullable Object[] arguments,
      RowList sources,
      OptionalLong bound,
      int allowance) {
    this.bound = bound;
    this.allowance = allowance;
    this.plan = plan;
    this.arguments = arguments;
    this.sources = sources;
  }

  @Override
  public boolean isWorthAsking(long mask, int views) {
    return plan.sieveYield.isWorthAsking();
  }

  @Override
  public boolean passes(Event event, Sieve sieve) {
    boolean passes;
    try {
      passes = allowance <= 0 || differs(event);
    } catch (HandOver | QueryError | AbreastException inDoubt) {
      // The handles in the sources may be of a revision that has left history.
      passes = true;
    }
    plan.sieveYield.count(passes);
    if (!passes && (bound.isEmpty() || mayLieBehindRejectedDriver(event))) {
      allowance--;
    }
    return passes;
  }

  /**
   * A change behind a driver comes as its arrival. A view with no bound has few rows, and the
   * operators would then hear only of what lies behind those.
   */
  private boolean mayLieBehindRejectedDriver(Event event) {
    return bound.getAsLong() == Sieve.NO_BOUND && event.before() == null;
  }

  private boolean differs(Event event) {
    RowList rows;
    long[] own;
    try (var after = new RowFrame(plan, arguments, event.graph().at(event.revisionAfter()))) {
      rows = evaluate(event, after);
      if (!ReadSet.holdsAll(reads, after.fixedReads)) {
        return true;
      }
      own = after.reads.toLongArray();
    }
    try (var before = new RowFrame(plan, arguments, event.graph().at(event.revisionBefore()))) {
      return !rows.isSameAs(evaluate(event, before))
          || !Arrays.equals(own, 0, own.length, before.reads.elements(), 0, before.reads.size());
    }
  }

  private RowList evaluate(Event event, RowFrame frame) {
    try {
      frame.inputs = sources;
      if (bound.isPresent()) {
        frame.narrow(bound.getAsLong());
      }
      frame.run(plan.unit, event.vertex(), plan.limits.unitWork());
      return frame.rows.take();
    } finally {
      event.charge(frame.work);
    }
  }
}
