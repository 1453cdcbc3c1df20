package dev.abreast.view.operator.reduce;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.value.Bounds;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.ExactSum;
import dev.abreast.cypher.value.Order;
import dev.abreast.view.eval.PlainList;
import dev.abreast.view.eval.Sizes;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.sort.SortedRows;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowBag;
import dev.abreast.view.row.RowOrder;
import dev.abreast.view.row.RowTree;
import dev.abreast.view.row.TreeDiff;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate in one group. A value can be taken back, and leaves no trace. */
public sealed interface Accumulator {
  /** Adds the argument of the frame's row, which is not null. */
  void add(Run run, Object value, long weight);

  /** The aggregate, or a thrown {@link dev.abreast.cypher.value.QueryError}. */
  @Nullable Object value(Run run);

  /** count(DISTINCT). */
  final class DistinctCount implements Accumulator {
    private final RowBag values = new RowBag();

    @Override
    public void add(Run run, Object value, long weight) {
      values.add(new @Nullable Object[] {Equality.groupKey(value)}, weight);
      run.holdGrowth(values);
    }

    @Override
    public Object value(Run run) {
      return (long) values.size();
    }
  }

  /** sum() and avg(). */
  final class Sum implements Accumulator {

    private final ExactSum sum = new ExactSum();
    private final boolean averages;
    private final @Nullable Variants distinct;

    Sum(boolean averages, boolean distinct) {
      this.averages = averages;
      this.distinct = distinct ? new Variants(Variants.WORDS) : null;
    }

    @Override
    public void add(Run run, Object value, long weight) {
      if (distinct == null) {
        sum.add(value, weight);
        return;
      }
      Object key = Equality.groupKey(value);
      int group = distinct.findOrAdd(new @Nullable Object[] {key});
      if (!distinct.isEmpty(group)) {
        sum.add(distinct.least(group)[0], -1);
      }
      distinct.count(run, group, value.equals(key) ? null : new Object[] {value}, weight);
      if (distinct.isEmpty(group)) {
        distinct.remove(group);
      } else {
        sum.add(distinct.least(group)[0], 1);
      }
      run.holdGrowth(distinct);
    }

    @Override
    public @Nullable Object value(Run run) {
      return averages ? sum.average() : sum.sum();
    }
  }

  /** One half of a sum that is shared: the making of a part, or the adding up of parts. */
  final class Halved implements Accumulator {
    private final ExactSum sum = new ExactSum();
    private final Aggregation.Kind kind;

    Halved(Aggregation.Kind kind) {
      this.kind = kind;
    }

    @Override
    public void add(Run run, Object value, long weight) {
      if (kind == Aggregation.Kind.PART_OF_SUM) {
        sum.add(value, weight);
      } else {
        sum.addPart((List<?>) value, weight);
      }
    }

    @Override
    public @Nullable Object value(Run run) {
      return switch (kind) {
        case PART_OF_SUM -> sum.part();
        case AVG_OF_PARTS -> sum.average();
        default -> sum.sum();
      };
    }
  }

  /** min() and max(). A live view keeps every value, since the extreme one may go. */
  final class Extreme extends SortedRows implements Accumulator {
    private static final RowOrder ASCENDING =
        new RowOrder(new int[] {0}, new Order[] {Order.TOTAL});

    private final boolean greatest;

    /** All that a one-off read keeps. */
    private @Nullable Object best;

    Extreme(boolean greatest) {
      this.greatest = greatest;
    }

    @Override
    public void add(Run run, Object value, long weight) {
      if (run.watches != null) {
        add(run, ASCENDING, new Object[] {value}, weight);
        keepUp(run, ASCENDING);
      } else if (best == null || (Order.TOTAL.compare(value, best) > 0) == greatest) {
        best = value;
      }
    }

    @Override
    public @Nullable Object value(Run run) {
      RowTree sorted = merged(run, ASCENDING);
      return sorted.isEmpty() ? best : (greatest ? sorted.last() : sorted.first()).values()[0];
    }
  }

  /** The sort keys of a group's first row, as a list. A live view keeps every row's. */
  final class First extends SortedRows implements Accumulator {
    private final Listing listing;

    /** All that a one-off read keeps. */
    private @Nullable Row best;

    First(Listing listing) {
      this.listing = listing;
    }

    @Override
    public void add(Run run, Object value, long weight) {
      RowOrder order = listing.order();
      @Nullable Object[] values = listing.capture(run);
      for (Object key : values) {
        run.chargeFor(key);
      }
      if (run.watches != null) {
        add(run, order, values, weight);
        keepUp(run, order);
        return;
      }
      Row row = order.row(values, 1);
      if (best == null || order.compare(row, best) < 0) {
        run.hold(Sizes.ofRow(values) - (best == null ? 0 : Sizes.ofRow(best.values())));
        best = row;
      }
    }

    @Override
    public @Nullable Object value(Run run) {
      RowTree sorted = merged(run, listing.order());
      Row first = sorted.isEmpty() ? best : sorted.first();
      return first == null ? null : Arrays.asList(first.values());
    }
  }

  /** collect(). */
  final class Collect extends SortedRows implements Accumulator {
    /** A list this long is worth keeping, so that the next can be made from it. */
    private static final int LONG_LIST = 32;

    private static final int COPIES_PER_UNIT = 64;

    private final Listing listing;
    private final boolean distinct;

    /** The last list, if it is long, and the rows that it was made of. */
    private List<?> kept = PlainList.EMPTY;

    private RowTree keptRows = RowTree.empty();

    public Collect(Listing listing, boolean distinct) {
      this.listing = listing;
      this.distinct = distinct;
    }

    @Override
    public void add(Run run, Object value, long weight) {
      add(run, listing.order(), listing.capture(run), weight);
      keepUp(run, listing.order());
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Trees have no equality but identity.
    public Object value(Run run) {
      RowTree rows = merged(run, listing.order());
      if (rows == keptRows) {
        return kept;
      }
      boolean isLong = rows.size() >= LONG_LIST;
      List<?> list = isLong && kept instanceof PlainList old ? edited(run, old, rows) : null;
      if (list == null) {
        run.charge(rows.entries());
        list = Listing.of(rows, listing.position(), distinct);
      }
      kept = isLong ? list : PlainList.EMPTY;
      keptRows = isLong ? rows : RowTree.empty();
      return list;
    }

    /** The list of these rows, by a copy of the last, or null if it has to be built whole. */
    private @Nullable PlainList edited(Run run, PlainList old, RowTree rows) {
      if (distinct || rows.size() > Bounds.ELEMENTS) {
        return null;
      }
      run.charge(rows.size() / COPIES_PER_UNIT);
      PlainList.Editor editor = old.new Editor((int) rows.size());
      TreeDiff.between(
          keptRows,
          rows,
          listing.order(),
          (row, position, weight) -> {
            if (weight < 0) {
              editor.remove((int) position, (int) -weight);
            } else {
              editor.add((int) position, (int) weight, row.values()[listing.position()]);
            }
          });
      PlainList list = editor.finish();
      // No element counts against the bounds as more than twice its bytes.
      return list != null && 2 * list.bytes() > Bounds.CHARS ? Bounds.checked(list) : list;
    }
  }
}
