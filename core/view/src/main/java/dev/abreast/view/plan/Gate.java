package dev.abreast.view.plan;

import java.util.ArrayList;
import java.util.List;
import dev.abreast.view.row.PackedRow;
import dev.abreast.view.operator.Output;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.BinaryOperator;
import java.util.HashMap;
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
public record Gate(int column, Passes passes, int parameter, boolean isReadLater)
    implements Output.Digest<List<GatedChange>> {
  /** Which values of the column pass, besides the argument itself, which may or may not. */
  public enum Passes {
    GREATER,
    LESSER,
    NO_OTHER
  }

  /** The query's gate, if it has one. */
  public static @Nullable Gate of(Sharing split) {
    Map<Expr, Variable> columns = new HashMap<>();
    split.part().columns().forEach(column -> columns.put(column, column));
    split.properties().forEach((column, property) -> columns.put(property, column));
    if (split.rest().clauses().isEmpty() || !(split.rest().clauses().getFirst() instanceof Clause.Filter filter)) {
      return null;
    }
    for (Expr condition : filter.conditions()) {
      if (condition instanceof Expr.Binary(var operator, var left, var right)) {
        boolean columnIsLeft = right instanceof Expr.Parameter;
        Variable column = columns.get(columnIsLeft ? left : right);
        Passes passes = passes(operator, columnIsLeft);
        if (column != null
            && passes != null
            && (columnIsLeft ? right : left) instanceof Expr.Parameter(int parameter)) {
          boolean isReadLater =
              split.properties().containsKey(column) || mentions(split.rest(), column) > 1;
          return new Gate(split.part().columns().indexOf(column), passes, parameter, isReadLater);
        }
      }
    }
    return null;
  }

  /** A view's threshold, or null if every change may concern it. */
  public @Nullable Object threshold(@Nullable Object[] arguments) {
    return comparable(arguments[parameter]);
  }

  @Override
  public List<GatedChange> of(List<PackedRow> changes, Output part) {
    return GatedChange.allOf(changes, this, part.position(column));
  }

  /** Those of a part's changes that may alter the view with these arguments. */
  List<PackedRow> changesFor(@Nullable Object[] arguments, Output before, Output now) {
    Object threshold = threshold(arguments);
    if (threshold == null) {
      return now.changesSince(before.tree());
    }
    List<PackedRow> rows = new ArrayList<>();
    for (GatedChange change : now.digestSince(before.tree(), this)) {
      if (change.concerns(threshold)) {
        rows.addAll(change.rows());
      }
    }
    return rows;
  }

  /** A number or a string. No other value compares with either of those. */
  static @Nullable Object comparable(@Nullable Object value) {
    boolean isNumber = value instanceof Long || (value instanceof Double real && !real.isNaN());
    return isNumber || value instanceof String ? value : null;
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
