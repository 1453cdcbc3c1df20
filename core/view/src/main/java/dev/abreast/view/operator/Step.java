package dev.abreast.view.operator;

import dev.abreast.graph.IndexDefinition;
import dev.abreast.view.eval.Assignments.Assignment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** One step of a plan. What it does is fixed once the {@code Plan} is made. */
public abstract class Step {
  /** In place of the slot of a subquery's scope: the whole query. */
  public static final int NO_SCOPE = -1;

  public static final int[] NO_SLOTS = {};

  private Step[] next = {};
  private boolean countsCopies;

  /** Its position among the plan's stateful steps. */
  public int stateIndex = -1;

  /** The slots that hold the row as it arrives. */
  public int[] input = NO_SLOTS;

  /** Sends this step's rows to one more step, which comes later in the plan. */
  public final void feed(Step step) {
    next = Arrays.copyOf(next, next.length + 1);
    next[next.length - 1] = step;
  }

  /** Has it count a unit of work for each further step that a row goes to. */
  public final void countCopies() {
    countsCopies = true;
  }

  /** The steps that it feeds. */
  public final List<Step> successors() {
    return List.of(next);
  }

  /** What the step waits on, for people to read. */
  public List<String> watches() {
    return List.of();
  }

  public List<IndexDefinition> indexes() {
    return List.of();
  }

  /** What it computes, once it is prepared. */
  public List<Assignment> assignments() {
    return List.of();
  }

  /** Settles what to compute and keep, given the slots that later steps read. */
  public final void prepare() {
    BitSet later = new BitSet();
    for (Step step : next) {
      later.or(slotSet(step.input));
    }
    input = require(later).stream().toArray();
  }

  /** Does the work of {@link #prepare}, and returns the slots that this step must be given. */
  public abstract BitSet require(BitSet later);

  /** Takes the row in the frame. */
  public abstract void accept(Run run, long weight);

  /** Hands the row in the frame to the next steps. */
  public final void emit(Run run, long weight) {
    if (countsCopies) {
      run.charge(next.length - 1L);
    }
    for (Step step : next) {
      step.accept(run, weight);
    }
  }

  public static BitSet without(BitSet slots, BitSet removed) {
    BitSet rest = (BitSet) slots.clone();
    rest.andNot(removed);
    return rest;
  }

  public static BitSet withScope(BitSet slots, int scope) {
    if (scope != NO_SCOPE) {
      slots.set(scope);
    }
    return slots;
  }

  public static BitSet slotSet(int... slots) {
    BitSet set = new BitSet();
    Arrays.stream(slots).forEach(set::set);
    return set;
  }
}
