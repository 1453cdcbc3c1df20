package dev.abreast.view.operator.reduce;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one {@link Reduce}, with all that their {@link Accumulator}s keep. Most of that is
 * words of the table. An aggregate that needs more has an object in each group.
 */
final class Groups extends Variants {
  /** The word that is 1 while a group waits for the flush. */
  static final int IS_CHANGED = WORDS;

  /** The first word of the first accumulator. */
  static final int FIRST_WORD = IS_CHANGED + 1;

  private static final @Nullable Object[] NO_STATES = {};

  private final int aggregates;
  private @Nullable Object[] states = NO_STATES;
  private @Nullable Variants distinct;

  Groups(ReduceStep step) {
    super(step.group.length, step.words);
    aggregates = step.accumulators.length;
  }

  /** A number for one aggregate of one group. */
  long placeOf(int group, int aggregate) {
    return (long) group * aggregates + aggregate;
  }

  @Nullable Object state(int group, int aggregate) {
    long at = placeOf(group, aggregate);
    return at < states.length ? states[(int) at] : null;
  }

  void setState(int group, int aggregate, @Nullable Object state) {
    int end = Math.toIntExact(placeOf(group + 1, 0));
    if (end > states.length) {
      states = Arrays.copyOf(states, Math.addExact(end, group / 2 * aggregates));
    }
    states[end - aggregates + aggregate] = state;
  }

  /** The values of all DISTINCT aggregates, each owned by its {@link #placeOf}. */
  Variants distinct() {
    if (distinct == null) {
      distinct = new Variants(1, WORDS);
    }
    return distinct;
  }
}
