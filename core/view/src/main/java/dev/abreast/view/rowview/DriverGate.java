package dev.abreast.view.rowview;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.graph.Name;
import dev.abreast.view.operator.walk.Comparison;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Region;
import org.jspecify.annotations.Nullable;

/** A condition that reads only the driver's properties and arguments, as written and compiled. */
record DriverGate(Expr condition, Term test) {
  /** Where the drivers lie that it may accept. */
  Region region(@Nullable Object[] arguments) {
    return regionOf(condition, arguments);
  }

  private static Region regionOf(Expr gate, @Nullable Object[] arguments) {
    return switch (gate) {
      case Expr.Binary(var operator, Expr left, Expr right) ->
          isStored(left) && Comparison.fits(operator)
              ? compared(left, operator, right, arguments)
              : compared(right, Comparison.mirrored(operator), left, arguments);
      case Expr.Unary(var operator, Expr operand)
          when operator == UnaryOperator.IS_NOT_NULL && isStored(operand) ->
          Comparison.present(loadOf(operand));
      case Expr.And(var operands) ->
          Region.all(operands.stream().map(each -> regionOf(each, arguments)).toList());
      case Expr.Or(var operands) ->
          Region.any(operands.stream().map(each -> regionOf(each, arguments)).toList());
      default -> Region.All.EVERYWHERE;
    };
  }

  private static Region compared(
      Expr side, @Nullable BinaryOperator operator, Expr value, @Nullable Object[] arguments) {
    if (operator == null || !isStored(side)) {
      return Region.All.EVERYWHERE;
    }
    var comparison = new Comparison(loadOf(side), operator, false);
    return switch (value) {
      case Expr.Parameter(int index) -> comparison.region(arguments[index], 0);
      case Expr.Literal(var given) -> comparison.region(given, 0);
      default -> Region.All.EVERYWHERE;
    };
  }

  private static boolean isStored(Expr expr) {
    return expr instanceof Expr.Property(Variable _, String name) && !name.equals(Entities.ID);
  }

  private static Load loadOf(Expr stored) {
    return new Load(Load.Kind.VERTEX_PROPERTY, Name.of(((Expr.Property) stored).name()));
  }
}
