package dev.abreast.view.operator.lookup;

import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.ViewState;
import dev.abreast.view.row.FlatBags;
import dev.abreast.view.row.FlatTable;
import org.jspecify.annotations.Nullable;

/**
 * The input rows that a lookup keeps, by source. Most sources have one row, which lies beside its
 * source. A source's rows are named by positions, which last until a row is added or taken out.
 */
final class SourceRows extends FlatTable {
  /** The position of the row beside the source. Any other is a number among {@link #others}. */
  private static final int BESIDE = Integer.MAX_VALUE;

  /** That row's weight, which is 0 once it has gone while others stay. */
  private static final int WEIGHT = 0;

  private static final int SIEVE = 1;
  private static final int FIRST_OTHER = 2;

  private final LookupStep step;
  private @Nullable FlatBags others;

  SourceRows(ViewState state, LookupStep step) {
    super(state, step.rowsAt, 1, step.kept.length, FIRST_OTHER + 1);
    this.step = step;
  }

  @Override
  protected boolean isRare(int word) {
    return word != WEIGHT;
  }

  /** The position of the frame's row among those of its source. One that is new has no weight. */
  int open(Run run, int source, boolean isNewSource) {
    if (isNewSource) {
      return BESIDE;
    }
    if (word(source, WEIGHT) != 0) {
      return matches(source, 0, run, step.sourceAndKept)
          ? BESIDE
          : others().open(source, run, step.kept);
    }
    int other = word(source, FIRST_OTHER) == 0 ? NONE : others().rowOf(source, run, step.kept);
    if (other != NONE) {
      return other;
    }
    replace(source, run, step.sourceAndKept);
    return BESIDE;
  }

  long weight(int source, int position) {
    return position == BESIDE ? word(source, WEIGHT) : others().weight(position);
  }

  /** Adds copies of a row, or takes them out. Its source stays even if it has no rows left. */
  void add(int source, int position, long weight) {
    if (position == BESIDE) {
      addToWord(source, WEIGHT, weight);
    } else {
      others().add(position, weight);
    }
  }

  /** The number of a row's own sieve, if rows have any. */
  int sieve(int source, int position) {
    return (int)
        (position == BESIDE ? word(source, SIEVE) : others().word(position, FlatBags.NOTE));
  }

  void setSieve(int source, int position, int sieve) {
    if (position == BESIDE) {
      setWord(source, SIEVE, sieve);
    } else {
      others().setWord(position, FlatBags.NOTE, sieve);
    }
  }

  /** The position of one of a source's rows. */
  int first(int source) {
    return word(source, WEIGHT) != 0 ? BESIDE : next(source, BESIDE);
  }

  /** The position of the next row of the same source, or {@link #NONE}. */
  int next(int source, int position) {
    return position == BESIDE ? (int) word(source, FIRST_OTHER) - 1 : others().next(position);
  }

  /** Puts a row into the frame, without its source, and returns its weight. */
  long restore(int source, int position, Run run) {
    if (position != BESIDE) {
      others().load(position, run, step.kept);
    }
    for (int i = 0; position == BESIDE && i < step.kept.length; i++) {
      load(source, 1 + i, run, step.kept[i]);
    }
    return weight(source, position);
  }

  /** The bits of a source that is no object. */
  long bitsOf(int source) {
    return bits(source, 0);
  }

  private FlatBags others() {
    if (others == null) {
      others = new FlatBags(this, FIRST_OTHER, step.othersAt, step.kept.length);
    }
    return others;
  }
}
