package dev.abreast.transaction;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.value.QueryError;
import java.util.List;

/** A compiled {@link Clause.Let}. */
final class Bindings implements Pipeline.Stage {
  private final Clause.Let let;
  private final int[] slots;
  private final Term[] values;

  Bindings(Clause.Let let, Terms terms) {
    this.let = let;
    slots = let.bindings().stream().mapToInt(each -> each.variable().slot()).toArray();
    values = terms.of(let.bindings().stream().map(Clause.Binding::value).toList());
  }

  @Override
  public List<Row> apply(Run run, List<Row> rows, Row start) {
    payForRows(rows.size(), run.budget);
    for (Row row : rows) {
      bind(run, row);
    }
    return rows;
  }

  void payForRows(int count, Budget budget) {
    budget.take((long) HeapBytes.NUMBER * count * slots.length);
  }

  void bind(Run run, Row row) {
    for (int i = 0; i < slots.length; i++) {
      try {
        row.set(slots[i], values[i].eval(run, row));
      } catch (QueryError error) {
        run.fail(let, error);
      }
    }
  }
}
