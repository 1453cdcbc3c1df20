package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.view.eval.Code;
import dev.abreast.view.operator.lookup.Slope;
import dev.abreast.view.operator.lookup.SortKey;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Recognises the sort keys that rise or fall with one property of one element, or are its distance.
 */
final class Slopes {
  private static final Set<BinaryOperator> LINEAR =
      EnumSet.of(BinaryOperator.ADD, BinaryOperator.SUBTRACT, BinaryOperator.MULTIPLY);

  private Slopes() {}

  /** The ways in which an expression that has just been compiled does. */
  static List<SortKey> of(Expr value, Flow flow) {
    if (value instanceof Expr.Call(var function, _) && function == ScalarFunction.DISTANCE) {
      return distances(value, flow);
    }
    Expr inner = value;
    Code digits = null;
    if (value instanceof Expr.Call(var function, var arguments)
        && function == ScalarFunction.ROUND
        && arguments.size() == 2
        && arguments.getLast() instanceof Expr.Parameter places) {
      inner = arguments.getFirst();
      digits = new Expressions(flow).compile(places).code();
    }
    List<SortKey> slopes = new ArrayList<>();
    if (inner instanceof Expr.Binary(var operator, var left, var right)
        && LINEAR.contains(operator)) {
      for (boolean isLeft : new boolean[] {true, false}) {
        Expr other = isLeft ? right : left;
        if ((isLeft ? left : right) instanceof Expr.Property(Variable subject, String name)
            && flow.binding(subject) instanceof Binding.Found found
            && found.load(name).canChange()
            && new Constraints(found.step(), flow).isApart(other)) {
          Code code = new Expressions(flow).compile(other).code();
          slopes.add(new Slope(found.step(), found.load(name), operator, isLeft, code, digits));
        }
      }
    }
    return slopes;
  }

  private static List<SortKey> distances(Expr value, Flow flow) {
    if (!Clock.isFixed(value, flow)) {
      return List.of();
    }
    return flow.draft
        .within(value)
        .<SortKey>flatMap(part ->
            Stream.ofNullable(
                part instanceof Expr.Property(Variable subject, _)
                        && flow.binding(subject) instanceof Binding.Found found
                    ? new Constraints(found.step(), flow).nearness(value)
                    : null))
        .toList();
  }
}
