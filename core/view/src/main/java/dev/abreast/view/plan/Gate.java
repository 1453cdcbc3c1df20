package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.view.operator.StatefulStep;
import dev.abreast.view.operator.Step;
import dev.abreast.view.operator.nested.PartStep;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of one of a shared part's columns with an argument, which a query makes before it
 * does anything else with the part's rows. A row that fails it leaves no trace in the view.
 *
 * @param column its index among the part's columns
 * @param isReadLater whether anything else reads the column. If not, the view can't tell one value
 *     that passes from another
 */
public record Gate(int column, Passes passes, int parameter, boolean isReadLater) {
  /** Which values of the column pass, besides the argument itself, which may or may not. */
  public enum Passes {
    GREATER,
    LESSER,
    NO_OTHER
  }

  /** The query's gate, if it has one. */
  public static @Nullable Gate of(Sharing split) {
    Expr condition = conditionOf(split);
    return condition == null ? null : of(condition, split);
  }

  /**
   * The gate as a condition of the first clause after the part. One that has to wait for a
   * permission is no gate, since the rows that fail it get that far.
   */
  static @Nullable Expr conditionOf(Sharing split) {
    if (!(split.rest().clauses().getFirst() instanceof Clause.Filter filter)) {
      return null;
    }
    return filter.conditions().stream()
        .filter(each -> filter.barrier().rank(each) == 0 && of(each, split) != null)
        .findFirst()
        .orElse(null);
  }

  private static @Nullable Gate of(Expr condition, Sharing split) {
    if (!(condition instanceof Expr.Binary(var operator, var left, var right))) {
      return null;
    }
    Map<Expr, Variable> columns = new HashMap<>();
    split.part().columns().forEach(column -> columns.put(column, column));
    split.properties().forEach((column, property) -> columns.put(property, column));
    boolean columnIsLeft = right instanceof Expr.Parameter;
    Variable column = columns.get(columnIsLeft ? left : right);
    Passes passes = passes(operator, columnIsLeft);
    if (column == null
        || passes == null
        || !((columnIsLeft ? right : left) instanceof Expr.Parameter(int parameter))) {
      return null;
    }
    boolean isReadLater =
        split.properties().containsKey(column) || mentions(split.rest(), column) > 1;
    return new Gate(split.part().columns().indexOf(column), passes, parameter, isReadLater);
  }

  /**
   * Whether the steps of a finished plan are as this says, so that a view may miss the changes that
   * it hides.
   *
   * @param test the step that makes the comparison
   * @param slot that of the column
   */
  boolean holdsIn(PartStep part, Step test, int slot) {
    return part.successors().equals(List.of(test))
        && !(test instanceof StatefulStep)
        && (isReadLater
            || test.successors().stream().noneMatch(next -> Step.slotSet(next.input).get(slot)));
  }

  private static long mentions(Block block, Variable variable) {
    return Syntax.within(block).filter(variable::equals).count();
  }

  private static @Nullable Passes passes(BinaryOperator operator, boolean columnIsLeft) {
    return switch (operator) {
      case GREATER, GREATER_OR_EQUAL -> columnIsLeft ? Passes.GREATER : Passes.LESSER;
      case LESS, LESS_OR_EQUAL -> columnIsLeft ? Passes.LESSER : Passes.GREATER;
      case EQUAL -> Passes.NO_OTHER;
      default -> null;
    };
  }
}
