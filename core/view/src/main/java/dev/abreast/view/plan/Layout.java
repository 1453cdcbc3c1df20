package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.Order;
import dev.abreast.view.operator.reduce.Listing;
import dev.abreast.view.operator.sort.SortStep;
import dev.abreast.view.row.RowOrder;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where each variable is in a sorted row. The places of the keys follow from the query alone, so
 * that the results of different plans can be compared. Those of the columns may differ.
 */
final class Layout {
  private final List<Variable> variables;
  private final int[] slots;
  private final RowOrder order;

  Layout(List<SortKey> keys, List<Variable> others, Flow flow) {
    this.variables =
        Stream.concat(keys.stream().map(SortKey::variable), others.stream()).distinct().toList();
    this.slots = variables.stream().mapToInt(new Expressions(flow)::slot).toArray();
    this.order =
        new RowOrder(
            keys.stream().mapToInt(key -> variables.indexOf(key.variable())).toArray(),
            keys.stream().map(SortKey::order).toArray(Order[]::new));
  }

  Listing listing(Variable element) {
    return new Listing(slots, order, variables.indexOf(element));
  }

  /** With columns, the step holds the plan's result. */
  SortStep sort(SortStep.Range range, int scope, List<Variable> columns) {
    return new SortStep(
        slots, order, columns.stream().map(variables::indexOf).toList(), range, scope);
  }
}
