package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.view.operator.Constraint;
import dev.abreast.view.operator.LookupStep;
import dev.abreast.view.watch.Load;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds what a condition says about where the element of one lookup must lie. */
final class Constraints {
  private static final Map<BinaryOperator, BinaryOperator> MIRRORED =
      Map.of(
          BinaryOperator.EQUAL, BinaryOperator.EQUAL,
          BinaryOperator.LESS, BinaryOperator.GREATER,
          BinaryOperator.LESS_OR_EQUAL, BinaryOperator.GREATER_OR_EQUAL,
          BinaryOperator.GREATER, BinaryOperator.LESS,
          BinaryOperator.GREATER_OR_EQUAL, BinaryOperator.LESS_OR_EQUAL);

  private final LookupStep lookup;
  private final Flow flow;

  Constraints(LookupStep lookup, Flow flow) {
    this.lookup = lookup;
    this.flow = flow;
  }

  /** For a condition that is not tracked, and has no subquery. */
  @Nullable Constraint of(Expr condition) {
    return switch (condition) {
      case Expr.Binary(var operator, var left, var right) -> {
        BinaryOperator mirrored = MIRRORED.get(operator);
        boolean fits =
            mirrored != null
                || operator == BinaryOperator.IN
                || operator == BinaryOperator.STARTS_WITH;
        Constraint direct = fits ? compare(left, operator, right) : null;
        yield direct != null || mirrored == null ? direct : compare(right, mirrored, left);
      }
      case Expr.Unary(var operator, var operand) when operator == UnaryOperator.IS_NOT_NULL -> {
        Load load = load(operand);
        yield load == null ? null : new Constraint.Present(load);
      }
      case Expr.And(var operands) -> {
        List<Constraint> parts = operands.stream().map(this::of).filter(Objects::nonNull).toList();
        yield parts.isEmpty() || mayFail(condition) ? null : new Constraint.AllOf(parts);
      }
      case Expr.Or(var operands) -> {
        List<Constraint> parts = operands.stream().map(this::of).filter(Objects::nonNull).toList();
        yield parts.size() < operands.size() ? null : new Constraint.AnyOf(parts);
      }
      default -> null;
    };
  }

  /** What this lookup reads for an expression that is a property or the id of its element. */
  @Nullable Load load(Expr expr) {
    return expr instanceof Expr.Property(Variable subject, String name)
            && flow.binding(subject) instanceof Binding.Found found
            && found.step().equals(lookup)
        ? found.load(name)
        : null;
  }

  /** Whether an expression has nothing to do with this lookup's element. */
  boolean isApart(Expr expr) {
    return flow.draft
        .within(expr)
        .noneMatch(part ->
            part instanceof Expr.Subquery
                || (part instanceof Variable variable && flow.isFoundBy(variable, lookup)));
  }

  /** An AND with a null operand is no rejection while another operand fails. */
  private boolean mayFail(Expr condition) {
    return new Expressions(flow).compile(condition).code().canFail();
  }

  private @Nullable Constraint compare(Expr side, BinaryOperator operator, Expr value) {
    Load load = load(side);
    return load != null && isApart(value)
        ? new Constraint.Compare(load, operator, new Expressions(flow).compile(value).code())
        : null;
  }
}
