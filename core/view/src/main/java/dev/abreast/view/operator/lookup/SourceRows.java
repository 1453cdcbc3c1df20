package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.view.operator.Run;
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

  private @Nullable FlatBags others;

  /** How one row changed the rows: each is 1 if it came, -1 if it went, and else 0. */
  enum Change {
    WEIGHT_ONLY(0, 0),
    ROW_CAME(0, 1),
    ROW_WENT(0, -1),
    SOURCE_CAME(1, 1),
    SOURCE_WENT(-1, -1);

    final int ofSource;
    final int ofRow;

    Change(int ofSource, int ofRow) {
      this.ofSource = ofSource;
      this.ofRow = ofRow;
    }
  }

  SourceRows(LookupStep step) {
    super(1, step.kept.length, 1);
  }

  /** Adds copies of the frame's row, with its source, or takes them out. */
  Change add(Run run, LookupStep step, long weight) {
    int source = find(run, step.sourceOnly);
    Change change = Change.SOURCE_CAME;
    if (source == NONE) {
      setWord(add(0, run, step.sourceAndKept), WEIGHT, weight);
    } else {
      change = addTo(source, run, step, weight);
      if (first(source) == NONE) {
        remove(source);
        change = Change.SOURCE_WENT;
      }
    }
    return change;
  }

  /** Counts what it has taken on or given up since the last call. */
  void hold(Run run) {
    run.holdGrowth(this);
    FlatBags bags = others;
    if (bags != null) {
      others = bags.size() == 0 ? null : bags;
      run.holdGrowth(bags);
    }
  }

  /** The position of one of a source's rows. */
  int first(int source) {
    return word(source, WEIGHT) != 0 ? BESIDE : next(source, BESIDE);
  }

  /** The position of the next row of the same source, or {@link #NONE}. */
  int next(int source, int position) {
    if (others == null) {
      return NONE;
    }
    return position == BESIDE ? others.first(source) : others.next(position);
  }

  /** Puts a row into the frame, and returns its weight. */
  long restore(int source, int position, Run run, LookupStep step) {
    if (position == BESIDE) {
      load(source, run, step.sourceAndKept);
      return word(source, WEIGHT);
    }
    requireNonNull(others).load(position, run, step.kept);
    return others.weight(position);
  }

  /** The bits of a source that is no object. */
  long bitsOf(int source) {
    return bits(source, 0);
  }

  private Change addTo(int source, Run run, LookupStep step, long weight) {
    boolean isVacant = word(source, WEIGHT) == 0;
    if (!isVacant && matches(source, 0, run, step.sourceAndKept)) {
      return addToWord(source, WEIGHT, weight) == 0 ? Change.ROW_WENT : Change.WEIGHT_ONLY;
    }
    FlatBags bags = others == null ? new FlatBags(step.kept.length) : others;
    if (isVacant && bags.rowOf(source, run, step.kept) == NONE) {
      replace(source, run, step.sourceAndKept);
      setWord(source, WEIGHT, weight);
      return Change.ROW_CAME;
    }
    int size = bags.size();
    bags.add(source, run, step.kept, weight);
    others = bags;
    return bags.size() == size
        ? Change.WEIGHT_ONLY
        : bags.size() > size ? Change.ROW_CAME : Change.ROW_WENT;
  }
}
