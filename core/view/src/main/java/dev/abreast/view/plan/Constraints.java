package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.graph.Axis;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Scalar;
import dev.abreast.view.operator.lookup.LookupStep;
import dev.abreast.view.operator.lookup.Nearness;
import dev.abreast.view.operator.walk.Comparison;
import dev.abreast.view.operator.walk.Constraint;
import dev.abreast.view.operator.walk.Position;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Measure;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what a condition says about where the element of one lookup must lie. */
final class Constraints {
  private final LookupStep lookup;
  private final Flow flow;

  Constraints(LookupStep lookup, Flow flow) {
    this.lookup = lookup;
    this.flow = flow;
  }

  /** For a condition that is not tracked, and has no subquery. */
  @Nullable Constraint of(Expr condition) {
    for (TieBreak tie : TieBreak.in(condition)) {
      Load key = load(tie.key());
      List<Code> risks = new ArrayList<>();
      if (key != null
          && tie.limits().stream().allMatch(this::isApart)
          && failsOnlyApart(condition, risks)) {
        // It is only one part of what the condition asks.
        return new Constraint.AllOf(
            List.of(new Constraint.Compare(key, tie.operator(), limit(tie, risks), tie.isTotal())));
      }
    }
    return switch (condition) {
      case Expr.Binary(var operator, var left, var right) -> {
        BinaryOperator mirrored = Comparison.mirrored(operator);
        Constraint direct = Comparison.fits(operator) ? compare(left, operator, right) : null;
        yield direct != null || mirrored == null ? direct : compare(right, mirrored, left);
      }
      case Expr.Call(var function, var arguments) when function == ScalarFunction.WITHIN_BOX -> {
        Position position = position(arguments.getFirst());
        yield position != null && isApart(arguments.get(1)) && isApart(arguments.get(2))
            ? new Constraint.Placed(
                position, false, compile(arguments.get(1)), compile(arguments.get(2)))
            : null;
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

  /** What is known of an expression that is the distance of this lookup's element from a centre. */
  @Nullable Nearness nearness(Expr expr) {
    if (expr instanceof Expr.Call(var function, var ends) && function == ScalarFunction.DISTANCE) {
      for (int own = 0; own < 2; own++) {
        Position position = position(ends.get(own));
        if (position != null && isApart(ends.get(1 - own))) {
          return new Nearness(lookup, position, compile(ends.get(1 - own)));
        }
      }
    }
    return null;
  }

  /** A property, or a point that is made of two and nothing else. */
  private @Nullable Position position(Expr expr) {
    if (!(expr instanceof Expr.Call(var function, var arguments)
        && function == ScalarFunction.POINT
        && arguments.getFirst() instanceof Expr.MapOf(var keys, var values))) {
      return position(expr, Axis.X, expr, Axis.Y);
    }
    if (keys.size() == 2 && keys.containsAll(Set.of("longitude", "latitude"))) {
      int x = keys.indexOf("longitude");
      return position(values.get(x), Axis.LONGITUDE, values.get(1 - x), Axis.LATITUDE);
    }
    if (keys.size() == 2 && keys.containsAll(Set.of("x", "y"))) {
      int x = keys.indexOf("x");
      return position(values.get(x), Axis.COORDINATE, values.get(1 - x), Axis.COORDINATE);
    }
    return null;
  }

  private @Nullable Position position(Expr x, Axis across, Expr y, Axis down) {
    Load first = load(x);
    Load second = load(y);
    return first != null && second != null && first.canChange() && second.canChange()
        ? new Position(new Measure(first, across), new Measure(second, down))
        : null;
  }

  /** Whether an expression can fail only in parts that are apart, which it adds to a list. */
  private boolean failsOnlyApart(Expr expr, List<Code> risks) {
    if (!isApart(expr)) {
      return !flow.draft.facts.failsByItself(expr)
          && expr.children().stream().allMatch(part -> failsOnlyApart(part, risks));
    }
    if (mayFail(expr)) {
      risks.add(compile(expr));
    }
    return true;
  }

  /** It fails, and so rules nothing out, if the condition may fail or has no bound. */
  private Code limit(TieBreak tie, List<Code> risks) {
    List<Code> limits = tie.limits().stream().map(this::compile).toList();
    Scalar limit =
        frame -> {
          risks.forEach(risk -> risk.scalar().eval(frame));
          Object value = limits.getFirst().scalar().eval(frame);
          if (!limits.stream()
              .skip(1)
              .allMatch(each -> Objects.equals(value, each.scalar().eval(frame)))) {
            throw new QueryError("it sets no bound");
          }
          Object bound = value;
          for (int depth = 0; depth < tie.depth(); depth++) {
            if (!(bound instanceof List<?> list) || list.isEmpty()) {
              throw new QueryError("it sets no bound");
            }
            bound = list.getFirst();
          }
          return bound;
        };
    return Code.over(limit, Stream.concat(limits.stream(), risks.stream()).toArray(Code[]::new))
        .failingIf(true);
  }

  private Code compile(Expr expr) {
    return new Expressions(flow).compile(expr).code();
  }

  /**
   * Whether an expression doesn't name this lookup's element. One of the lookup's own conditions
   * then can't depend on it. A later expression can, by an alias, and only its slots tell.
   */
  boolean isApart(Expr expr) {
    return flow.draft
        .within(expr)
        .noneMatch(part ->
            part instanceof Expr.Subquery
                || (part instanceof Variable variable && flow.isFoundBy(variable, lookup)));
  }

  /** An AND with a null operand is no rejection while another operand fails. */
  private boolean mayFail(Expr condition) {
    return compile(condition).canFail();
  }

  private @Nullable Constraint compare(Expr side, BinaryOperator operator, Expr value) {
    boolean isUpper = operator == BinaryOperator.LESS || operator == BinaryOperator.LESS_OR_EQUAL;
    Nearness near = isUpper && isApart(value) ? nearness(side) : null;
    if (near != null) {
      return new Constraint.Placed(near.position(), true, near.centre(), compile(value));
    }
    Load load = load(side);
    return load != null && isApart(value)
        ? new Constraint.Compare(load, operator, compile(value))
        : null;
  }
}
