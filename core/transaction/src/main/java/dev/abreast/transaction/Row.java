package dev.abreast.transaction;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.SortKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value for each variable of a query. Whoever holds a row may change it. */
final class Row {
  private final @Nullable Object[] slots;

  Row(int width) {
    slots = new Object[width];
  }

  private Row(@Nullable Object[] slots) {
    this.slots = slots;
  }

  @Nullable Object get(Variable variable) {
    return slots[variable.slot()];
  }

  List<@Nullable Object> get(List<Variable> variables) {
    List<@Nullable Object> values = new ArrayList<>(variables.size());
    variables.forEach(variable -> values.add(get(variable)));
    return values;
  }

  Row set(Variable variable, @Nullable Object value) {
    slots[variable.slot()] = value;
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

  /**
   * Pays for sorting the rows. How many comparisons that takes is up to the JDK, so none is
   * counted.
   */
  static Comparator<Row> by(List<SortKey> keys, List<Row> rows, Budget budget) {
    int rounds = Integer.SIZE - Integer.numberOfLeadingZeros(rows.size());
    for (SortKey key : keys) {
      rows.forEach(row -> budget.tick(rounds * (1 + Budget.ticksFor(row.get(key.variable())))));
    }
    return (a, b) -> {
      int order = 0;
      for (int i = 0; order == 0 && i < keys.size(); i++) {
        SortKey key = keys.get(i);

        order = key.order().compare(a.get(key.variable()), b.get(key.variable()));
      }
      return order;
    };
  }
}
