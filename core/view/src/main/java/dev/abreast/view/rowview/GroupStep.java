package dev.abreast.view.rowview;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Aggregation.Kind;
import dev.abreast.cypher.value.Bounds;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.ExactDeviation;
import dev.abreast.cypher.value.ExactSum;
import dev.abreast.cypher.value.Order;
import dev.abreast.view.eval.ValueHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps before it to their end, and gives a row for each group of theirs. That is the
 * whole row with the least keys, so it still has all that follows from the keys alone.
 */
final class GroupStep extends Step {
  /**
   * One aggregate.
   *
   * @param argument its position among the inputs, or {@link Steps#UNUSED} for {@code count(*)}
   * @param order that of the group's rows, where it matters
   */
  record Total(Kind kind, int argument, boolean isDistinct, KeyOrder order, int slot) {}

  private static final class Group {
    final List<@Nullable Object[]> inputs = new ArrayList<>();
    @Nullable Object[] row;

    Group(@Nullable Object[] row) {
      this.row = row;
    }
  }

  /** Most runs have one group, so only a second makes it keep a table. */
  private static final class Groups {
    final List<Group> all = new ArrayList<>(1);
    @Nullable Map<List<@Nullable Object>, Group> byKey;
  }

  private final Step source;
  private final int[] keys;
  private final int[] inputs;
  private final Total[] totals;
  private final int state;
  private final KeyOrder tying;
  private final KeyOrder total;

  /** While it runs, it keeps its groups in the slot {@code state}. */
  GroupStep(List<Step> before, int[] keys, int[] inputs, Total[] totals, int state) {
    this.keys = keys;
    this.inputs = inputs;
    this.totals = totals;
    this.state = state;
    tying = orderOf(keys, Order.ASCENDING);
    total = orderOf(keys, Order.TOTAL);
    source = link(before, sink(this::take));
  }

  private static KeyOrder orderOf(int[] keys, Order order) {
    return new KeyOrder(keys, Collections.nCopies(keys.length, order).toArray(Order[]::new));
  }

  private boolean take(RowFrame frame) {
    frame.charge(1);
    for (int key : keys) {
      frame.chargeFor(frame.slots[key]);
    }
    Group group = groupOf((Groups) requireNonNull(frame.slots[state]), frame);
    return totals.length == 0 || group.inputs.add(frame.capture(inputs));
  }

  private Group groupOf(Groups groups, RowFrame frame) {
    @Nullable Object[] row = frame.slots;
    Group group = groups.all.isEmpty() ? null : groups.all.getFirst();
    if (group != null && (groups.byKey != null || tying.compare(row, group.row) != 0)) {
      if (groups.byKey == null) {
        groups.byKey = ValueHash.newMap();
        groups.byKey.put(keyOf(group.row), group);
      }
      group = groups.byKey.get(keyOf(row));
    }
    if (group == null) {
      group = new Group(frame.copyRow());
      groups.all.add(group);
      if (groups.byKey != null) {
        groups.byKey.put(keyOf(row), group);
      }
    } else if (total.compare(row, group.row) < 0) {
      group.row = frame.copyRow();
    }
    return group;
  }

  private List<@Nullable Object> keyOf(@Nullable Object[] row) {
    @Nullable Object[] key = new Object[keys.length];
    Arrays.setAll(key, i -> Equality.groupKey(row[keys[i]]));
    return Arrays.asList(key);
  }

  @Override
  boolean run(RowFrame frame) {
    var groups = new Groups();
    frame.slots[state] = groups;
    source.run(frame);
    if (keys.length == 0 && groups.all.isEmpty()) {
      groups.all.add(new Group(frame.slots));
    }
    for (Group group : groups.all) {
      frame.restore(group.row);
      for (Total each : totals) {
        frame.slots[each.slot] = compute(each, group.inputs);
      }
      if (!emit(frame)) {
        return false;
      }
    }
    return true;
  }

  private static @Nullable Object compute(Total total, List<@Nullable Object[]> rows) {
    if (total.argument == Steps.UNUSED) {
      return (long) rows.size();
    }
    if (total.kind == Kind.FIRST) {
      return rows.isEmpty() ? null : Collections.min(rows, total.order)[total.argument];
    }
    List<Object> values = valuesOf(total, rows);
    return switch (total.kind) {
      case COUNT -> Long.valueOf(values.size());
      case MIN -> values.isEmpty() ? null : Collections.min(values, Order.TOTAL);
      case MAX -> values.isEmpty() ? null : Collections.max(values, Order.TOTAL);
      case COLLECT -> Bounds.checkedRows(values);
      case SUM, AVG -> {
        var sum = new ExactSum();
        values.forEach(value -> sum.add(value, 1));
        yield total.kind == Kind.SUM ? sum.sum() : sum.average();
      }
      case STDEV, STDEVP -> {
        var deviation = new ExactDeviation();
        values.forEach(value -> deviation.add(value, 1));
        yield Double.valueOf(deviation.deviation(total.kind == Kind.STDEV));
      }
      default -> throw new HandOver("a rare aggregate");
    };
  }

  private static List<Object> valuesOf(Total total, List<@Nullable Object[]> rows) {
    if (total.kind == Kind.COLLECT) {
      rows.sort(total.order);
    }
    List<Object> values = new ArrayList<>(rows.size());
    for (@Nullable Object[] row : rows) {
      Object value = row[total.argument];
      if (value != null) {
        values.add(value);
      }
    }
    if (total.isDistinct) {
      if (total.kind != Kind.COLLECT && total.kind != Kind.COUNT) {
        values.sort(Order.TOTAL);
      }
      Set<@Nullable Object> seen = ValueHash.newSet();
      values.removeIf(value -> !seen.add(Equality.groupKey(value)));
    }
    return values;
  }
}
