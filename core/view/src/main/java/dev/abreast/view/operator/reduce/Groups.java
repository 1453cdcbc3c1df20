package dev.abreast.view.operator.reduce;

import dev.abreast.cypher.ast.Aggregation.Kind;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.operator.Run;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one {@link Reduce}, with their aggregates. A count, and a sum of integers, are
 * words of the table. Any other aggregate has an {@link Accumulator}.
 */
final class Groups extends Variants {
  /** The word that is 1 while a group waits for the flush. */
  static final int IS_CHANGED = WORDS;

  private static final int ACCUMULATOR_BYTES = 96;
  private static final Accumulator[] NO_ACCUMULATORS = {};

  private final Aggregator[] aggregators;

  /** Where each aggregator's words begin: how many values it has had, and perhaps their sum. */
  private final int[] firstWords;

  private @Nullable Accumulator[] accumulators = NO_ACCUMULATORS;

  Groups(ReduceStep step) {
    super(step.firstWords[step.aggregators.length]);
    this.aggregators = step.aggregators;
    this.firstWords = step.firstWords;
  }

  /** Where the words of each aggregator begin, and then where the last one's end. */
  static int[] firstWords(Aggregator[] aggregators) {
    int[] firsts = new int[aggregators.length + 1];
    firsts[0] = IS_CHANGED + 1;
    for (int i = 0; i < aggregators.length; i++) {
      firsts[i + 1] = firsts[i] + (aggregators[i].isPlainSum() ? 2 : 1);
    }
    return firsts;
  }

  /** Adds the argument of the frame's row, which is not null, to one aggregate. */
  void add(Run run, int group, int aggregate, Object value, long weight) {
    Aggregator aggregator = aggregators[aggregate];
    int word = firstWords[aggregate];
    if (!aggregator.isPlainCount()) {
      Accumulator accumulator = accumulator(group, aggregate);
      if (accumulator != null) {
        accumulator.add(run, value, weight);
      } else if (!aggregator.isPlainSum() || !addsUp(group, word + 1, value, weight)) {
        start(run, group, aggregate).add(run, value, weight);
      }
    }
    addToWord(group, word, weight);
  }

  /** The aggregate, or a thrown {@link QueryError}. */
  @Nullable Object value(Run run, int group, int aggregate) {
    Aggregator aggregator = aggregators[aggregate];
    long count = word(group, firstWords[aggregate]);
    if (aggregator.isPlainCount()) {
      return count;
    }
    Accumulator accumulator = accumulator(group, aggregate);
    if (accumulator != null || count == 0) {
      // An empty accumulator is about to be dropped, and the group must give the same without it.
      Object value = accumulator == null ? null : accumulator.value(run);
      return count == 0 ? aggregator.ofNothing() : value;
    }
    long sum = word(group, firstWords[aggregate] + 1);
    return aggregator.kind() == Kind.AVG ? (Object) ((double) sum / (double) count) : (Object) sum;
  }

  /** Ends a group's change, once its values have been read, and drops whatever is left empty. */
  void settle(Run run, int group) {
    setWord(group, IS_CHANGED, 0);
    for (int i = 0; i < aggregators.length; i++) {
      if (word(group, firstWords[i]) == 0 && accumulator(group, i) != null) {
        accumulators[group * aggregators.length + i] = null;
        run.hold(-ACCUMULATOR_BYTES);
      }
    }
    if (isEmpty(group)) {
      remove(group);
      run.holdGrowth(this);
    }
  }

  /** Adds to a sum of integers, unless the value is none or the sum would overflow. */
  private boolean addsUp(int group, int word, Object value, long weight) {
    if (!(value instanceof Long integer)) {
      return false;
    }
    try {
      addToWord(group, word, Math.multiplyExact(integer, weight));
      return true;
    } catch (ArithmeticException _) {
      return false;
    }
  }

  private @Nullable Accumulator accumulator(int group, int aggregate) {
    long at = (long) group * aggregators.length + aggregate;
    return at < accumulators.length ? accumulators[(int) at] : null;
  }

  /** Makes an accumulator, which takes over any sum so far. */
  private Accumulator start(Run run, int group, int aggregate) {
    Accumulator accumulator = aggregators[aggregate].start();
    if (aggregators[aggregate].isPlainSum()) {
      int word = firstWords[aggregate];
      accumulator.add(run, word(group, word + 1), 1);
      accumulator.add(run, 0L, word(group, word) - 1);
      setWord(group, word + 1, 0);
    }
    int end = Math.multiplyExact(group + 1, aggregators.length);
    if (end > accumulators.length) {
      accumulators = Arrays.copyOf(accumulators, Math.max(end, Math.addExact(end, group / 2)));
    }
    accumulators[end - aggregators.length + aggregate] = accumulator;
    run.hold(ACCUMULATOR_BYTES);
    return accumulator;
  }
}
