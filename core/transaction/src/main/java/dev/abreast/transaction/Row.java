package dev.abreast.transaction;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.Order;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value for each variable of a query. Whoever holds a row may change it. */
final class Row {
  private final @Nullable Object[] slots;

  /** How many rows it stands for, on its way to being {@linkplain Counting counted}. */
  long weight = 1;

  Row(int width) {
    slots = new Object[width];
  }

  private Row(@Nullable Object[] slots) {
    this.slots = slots;
  }

  @Nullable Object get(Variable variable) {
    return slots[variable.slot()];
  }

  @Nullable Object get(int slot) {
    return slots[slot];
  }

  List<@Nullable Object> get(List<Variable> variables) {
    List<@Nullable Object> values = new ArrayList<>(variables.size());
    variables.forEach(variable -> values.add(get(variable)));
    return values;
  }

  Row set(Variable variable, @Nullable Object value) {
    return set(variable.slot(), value);
  }

  Row set(int slot, @Nullable Object value) {
    slots[slot] = value;
    return this;
  }

  Row set(List<Variable> variables, List<@Nullable Object> values) {
    for (int i = 0; i < variables.size(); i++) {
      set(variables.get(i), values.get(i));
    }
    return this;
  }

  Row copy(Budget budget) {
    budget.tick(4L + slots.length / 2);
    budget.take(HeapBytes.OBJECT + (long) HeapBytes.REFERENCE * slots.length);
    return new Row(slots.clone());
  }

  Row withWeightOf(Row other) {
    weight = other.weight;
    return this;
  }

  static long count(List<Row> rows) {
    long count = 0;
    for (int i = 0; i < rows.size(); i++) {
      count += rows.get(i).weight;
    }
    return count;
  }

  /** The rows that a block starts with. */
  List<Row> alone(Budget budget) {
    List<Row> rows = new ArrayList<>(1);
    rows.add(copy(budget));
    return rows;
  }

  /**
   * Pays for sorting the rows. How many comparisons that takes is up to the JDK, so none is
   * counted.
   */
  static Comparator<Row> by(List<SortKey> keys, List<Row> rows, Budget budget) {
    for (Row row : rows) {
      payToSort(keys, row, rows.size(), budget);
    }
    return by(keys);
  }

  /** The same for a long result. Comparisons seldom read far, so it weighs each key only once. */
  static Comparator<Row> ofResult(List<SortKey> keys, List<Row> rows, Budget budget) {
    int rounds = Integer.SIZE - Integer.numberOfLeadingZeros(rows.size());
    for (Row row : rows) {
      keys.forEach(key -> budget.tick(rounds + Budget.ticksFor(row.get(key.variable()))));
    }
    return by(keys);
  }

  /** Pays one row's part in sorting so many. */
  static void payToSort(List<SortKey> keys, Row row, int rows, Budget budget) {
    int rounds = Integer.SIZE - Integer.numberOfLeadingZeros(rows);
    for (int i = 0; i < keys.size(); i++) {
      budget.tick(rounds * (1 + Budget.ticksFor(row.get(keys.get(i).variable()))));
    }
  }

  /** It pays for each comparison, since rows mostly come in this order, or don't tie at all. */
  @SuppressWarnings("ReferenceEquality") // Rows often share a long list.
  static Comparator<Row> breakingTies(List<Variable> variables, Budget budget) {
    return (a, b) -> {
      int order = 0;
      for (int i = 0; order == 0 && i < variables.size(); i++) {
        Object one = a.get(variables.get(i));
        Object other = b.get(variables.get(i));
        budget.tick(1);
        order = one == other ? 0 : Order.TOTAL.compare(budget.weigh(one), other);
      }
      return order;
    };
  }

  /** The order alone, for whoever pays for it. */
  static Comparator<Row> by(List<SortKey> keys) {
    int[] places = new int[keys.size()];
    Order[] orders = new Order[places.length];
    for (int i = 0; i < places.length; i++) {
      places[i] = keys.get(i).variable().slot();
      orders[i] = keys.get(i).order();
    }
    return (a, b) -> {
      int order = 0;
      for (int i = 0; order == 0 && i < places.length; i++) {
        order = orders[i].compare(a.slots[places[i]], b.slots[places[i]]);
      }
      return order;
    };
  }
}
