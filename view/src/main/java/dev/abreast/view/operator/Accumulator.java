package dev.abreast.view.operator;

import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.ExactSum;
import dev.abreast.cypher.value.Order;
import dev.abreast.view.eval.Sizes;
import dev.abreast.view.row.RowOrder;
import dev.abreast.view.row.RowTree;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate in one group. A value can be taken back, and leaves no trace. */
sealed interface Accumulator {
  /** Adds the argument of the frame's row, which is not null. */
  void add(Run run, Object value, long weight);

  /** The aggregate, or a thrown {@link dev.abreast.cypher.value.QueryError}. */
  @Nullable Object value(Run run);

  /** count(). */
  final class Count implements Accumulator {
    private long count;

    @Override
    public void add(Run run, Object value, long weight) {
      count = Math.addExact(count, weight);
    }

    @Override
    public Object value(Run run) {
      return count;
    }
  }

  /** count(DISTINCT). */
  final class DistinctCount implements Accumulator {
    private static final int VALUE_BYTES = 24;

    private final Object2LongOpenHashMap<@Nullable Object> counts = new Object2LongOpenHashMap<>(1);

    @Override
    public void add(Run run, Object value, long weight) {
      Object key = Equality.groupKey(value);
      long before = counts.addTo(key, weight);
      if (before == 0) {
        run.hold(VALUE_BYTES + Sizes.of(key));
      } else if (before + weight == 0) {
        counts.removeLong(key);
        run.hold(-VALUE_BYTES - Sizes.of(key));
      }
    }

    @Override
    public Object value(Run run) {
      return (long) counts.size();
    }
  }

  /** sum() and avg(). */
  final class Sum implements Accumulator {
    private static final int VALUE_BYTES = 128;

    private final ExactSum sum = new ExactSum();
    private final boolean averages;
    private final @Nullable Map<@Nullable Object, Variants> distinct;

    Sum(boolean averages, boolean distinct) {
      this.averages = averages;
      this.distinct = distinct ? new HashMap<>() : null;
    }

    @Override
    public void add(Run run, Object value, long weight) {
      if (distinct == null) {
        sum.add(value, weight);
        return;
      }
      Object key = Equality.groupKey(value);
      int size = distinct.size();
      Variants variants =
          distinct.computeIfAbsent(key, _ -> new Variants(new @Nullable Object[] {key}));
      if (!variants.isEmpty()) {
        sum.add(variants.least()[0], -1);
      }
      variants.add(value.equals(key) ? null : new Object[] {value}, weight);
      if (variants.isEmpty()) {
        distinct.remove(key);
      } else {
        sum.add(variants.least()[0], 1);
      }
      run.hold((long) VALUE_BYTES * (distinct.size() - size));
    }

    @Override
    public @Nullable Object value(Run run) {
      return averages ? sum.average() : sum.sum();
    }
  }

  /** min() and max(). A live view keeps every value, since the extreme one may go. */
  final class Extreme implements Accumulator {
    private static final RowOrder ASCENDING =
        new RowOrder(new int[] {0}, new Order[] {Order.TOTAL});

    private final boolean greatest;
    private final SortedRows values = new SortedRows();

    /** All that a one-off read keeps. */
    private @Nullable Object best;

    Extreme(boolean greatest) {
      this.greatest = greatest;
    }

    @Override
    public void add(Run run, Object value, long weight) {
      if (run.watches != null) {
        values.add(run, ASCENDING, new Object[] {value}, weight);
        values.keepUp(run, ASCENDING);
      } else if (best == null || (Order.TOTAL.compare(value, best) > 0) == greatest) {
        best = value;
      }
    }

    @Override
    public @Nullable Object value(Run run) {
      RowTree sorted = values.merged(run, ASCENDING);
      return sorted.isEmpty() ? best : (greatest ? sorted.last() : sorted.first()).values()[0];
    }
  }

  /** collect(). */
  final class Collect implements Accumulator {
    private final Listing listing;
    private final boolean distinct;
    private final SortedRows rows = new SortedRows();

    Collect(Listing listing, boolean distinct) {
      this.listing = listing;
      this.distinct = distinct;
    }

    @Override
    public void add(Run run, Object value, long weight) {
      rows.add(run, listing.order(), listing.capture(run), weight);
      rows.keepUp(run, listing.order());
    }

    @Override
    public Object value(Run run) {
      return listing.list(run, rows, distinct);
    }
  }
}
