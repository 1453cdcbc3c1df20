package dev.abreast.cypher;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.ast.Write;
import java.util.List;

/**
 * A checked statement that writes. Each clause and each write deals with all rows before the next
 * one starts, and sees all earlier writes.
 *
 * @param reads its other clauses and its RETURN. It has no columns if there is no RETURN
 */
public record WritingQuery(Query reads, List<Step> writes) {
  /**
   * One write, and where it stands.
   *
   * @param position how many clauses of the shape come before it
   * @param order the order in which it takes the rows, as far as the statement gives one
   * @param ties what orders the rest, so that no plan does. The editions of old logs have none
   */
  public record Step(int position, List<SortKey> order, List<Variable> ties, Write write) {
    /** Another write in the same place. */
    public Step with(Write other) {
      return new Step(position, order, ties, other);
    }
  }
}
