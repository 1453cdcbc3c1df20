package dev.abreast.view.operator.reduce;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one {@link Reduce}, with all that their {@link Accumulator}s keep. Most of that is
 * words of the table. An aggregate that needs more has an object in each group.
 */
final class Groups extends Variants {
  /** The word that says where a group is among the {@link OpenGroups}, and is else 0. */
  static final int PLACE = WORDS;

  /** The first word of the first accumulator. */
  static final int FIRST_WORD = PLACE + 1;

  private static final @Nullable Object[] NO_STATES = {};

  private final int aggregates;
  private @Nullable Object[] states = NO_STATES;
  private @Nullable Variants distinct;

  Groups(ReduceStep step) {
    super(step.group.length, FIRST_WORD + step.words);
    aggregates = step.accumulators.length;
  }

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

  Variants distinct() {
    if (distinct == null) {
      distinct = new Variants(1, WORDS);
    }
    return distinct;
  }
}
