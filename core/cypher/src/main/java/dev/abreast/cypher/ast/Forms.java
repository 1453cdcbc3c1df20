package dev.abreast.cypher.ast;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells some kinds of condition by their text. */
public final class Forms {
  private Forms() {}

  /** Whether it only asks if one property is true, false or null. */
  public static boolean isFlag(Expr condition) {
    return flagged(condition) != null;
  }

  /** The property that a flag asks about. Its answer is the same for all texts, and all lists. */
  public static Expr.@Nullable Property flagged(Expr condition) {
    return switch (condition) {
      case Expr.Property property when property.subject() instanceof Variable -> property;
      case Expr.Unary(_, Expr operand) -> flagged(operand);
      case Expr.Binary(var operator, Expr left, Expr.Literal _)
          when operator == BinaryOperator.EQUAL ->
          flagged(left);
      default -> null;
    };
  }

  public static boolean isEquality(Expr condition) {
    return condition instanceof Expr.Binary test && test.operator() == BinaryOperator.EQUAL;
  }

  /** Whether it is an equality or an {@code IN}, which an index of values may answer. */
  private static boolean isLookup(Expr condition) {
    return isEquality(condition)
        || (condition instanceof Expr.Binary test && test.operator() == BinaryOperator.IN);
  }

  /** Whether it gives or lists the id of a variable. */
  public static boolean givesId(Expr condition) {
    return isLookup(condition)
        && (isId(condition.children().getFirst())
            || (isEquality(condition) && isId(condition.children().getLast())));
  }

  private static boolean isId(Expr value) {
    return value instanceof Expr.Property(Variable _, String name) && name.equals(Entities.ID);
  }

  /** The same test, with false in the place of null. */
  public static Expr orFalse(Expr test) {
    Expr no = new Expr.Literal(false);
    boolean isNeverNull =
        test instanceof Expr.Exists
            || (test instanceof Expr.Coalesce(var operands) && operands.contains(no));
    return isNeverNull ? test : new Expr.Coalesce(List.of(test, no));
  }

  /** Whether it calls randomUUID(), and so may give another value each time. */
  public static boolean drawsUuid(Expr expr) {
    return Parts.of(expr).anyMatch(Forms::isUuid);
  }

  /** The same for a clause. */
  public static boolean drawsUuid(Clause clause) {
    return Parts.of(List.of(clause)).anyMatch(Forms::isUuid);
  }

  private static boolean isUuid(Expr part) {
    return part instanceof Expr.Call call && call.function() == ScalarFunction.RANDOM_UUID;
  }

  /** Whether its work may be out of proportion to its operands. */
  public static boolean isCostly(Expr condition) {
    return Parts.of(condition).anyMatch(Forms::loops);
  }

  /** Whether this very expression goes through a property's value, however long that is. */
  public static boolean loopsOverData(Expr part) {
    Expr list =
        switch (part) {
          case Expr.Comprehension _, Expr.Quantified _ -> part.children().getFirst();
          case Expr.Reduce loop -> loop.list();
          case Expr.Binary _, Expr.Call _ when loops(part) -> part;
          default -> null;
        };
    return list != null && Parts.of(list).anyMatch(Expr.Property.class::isInstance);
  }

  /** Whether this very expression compares what comes from two variables, or decides by both. */
  public static boolean comparesVariables(Expr part) {
    Expr compared =
        switch (part) {
          case Expr.Binary test when test.operator().compareTo(BinaryOperator.IN) <= 0 -> part;
          case Expr.Unary(var operator, _)
              when operator == UnaryOperator.IS_NULL || operator == UnaryOperator.IS_NOT_NULL ->
              part;
          case Expr.Call(var function, _) when function.result().fits(Types.BOOLEAN) -> part;
          case Expr.Case(Expr subject, var branches, _) when subject != null ->
              new Expr.ListOf(
                  Stream.concat(Stream.of(subject), branches.stream().map(Expr.When::test))
                      .toList());
          default -> null;
        };
    return compared != null && Parts.freeVariables(compared).size() > 1;
  }

  private static boolean loops(Expr part) {
    return switch (part) {
      case Expr.Subquery _, Expr.Comprehension _, Expr.Quantified _, Expr.Reduce _ -> true;
      case Expr.Binary binary -> binary.operator() == BinaryOperator.MATCHES;
      case Expr.Call call ->
          call.function() == ScalarFunction.RANGE || call.function() == ScalarFunction.REPLACE;
      default -> false;
    };
  }
}
