package dev.abreast.cypher.ast;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.Collections;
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
  public static boolean isLookup(Expr condition) {
    return isEquality(condition)
        || (condition instanceof Expr.Binary test && test.operator() == BinaryOperator.IN);
  }

  /** Whether it compares nothing of the graph but ids. */
  public static boolean readsOnlyIds(Expr condition) {
    return condition instanceof Expr.Binary
        && condition.children().stream().anyMatch(Forms::isIdentity)
        && condition.children().stream()
            .allMatch(side -> isIdentity(side) || Parts.freeVariables(side).isEmpty());
  }

  private static boolean isIdentity(Expr value) {
    return switch (value) {
      case Expr.Property(Variable _, String name) -> name.equals(Entities.ID);
      case Expr.Call(var function, var arguments) ->
          function == ScalarFunction.ELEMENT_ID && arguments.getFirst() instanceof Variable;
      default -> false;
    };
  }

  /** A condition that holds if all these tests do, and always makes them all. */
  public static Expr allOf(List<Expr> tests) {
    Expr wanted = new Expr.ListOf(Collections.nCopies(tests.size(), new Expr.Literal(true)));
    return new Expr.Binary(BinaryOperator.EQUAL, new Expr.ListOf(tests), wanted);
  }

  /** The tests that {@link #allOf} has made a condition of, or else that condition alone. */
  public static List<Expr> testsOf(Expr condition) {
    return condition instanceof Expr.Binary(_, Expr.ListOf(var tests), _)
            && condition.equals(allOf(tests))
        ? tests
        : List.of(condition);
  }

  /** The operands of an OR at any depth, or else the condition alone. */
  public static Stream<Expr> alternatives(Expr condition) {
    return condition instanceof Expr.Or(var operands)
        ? operands.stream().flatMap(Forms::alternatives)
        : Stream.of(condition);
  }

  /** Whether it says which of two values is the less. */
  public static boolean isBound(Expr condition) {
    return condition instanceof Expr.Binary(var operator, _, _)
        && operator.compareTo(BinaryOperator.LESS) >= 0
        && operator.compareTo(BinaryOperator.GREATER_OR_EQUAL) <= 0;
  }

  /** Whether this very expression computes a value from two others, as a sum does. */
  public static boolean isArithmetic(Expr part) {
    return part instanceof Expr.Binary sum && sum.operator().compareTo(BinaryOperator.ADD) >= 0;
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

  /** How often some parts read the clock. */
  public static long clocksAmong(Stream<Expr> parts) {
    return parts.filter(Expr.Timestamp.class::isInstance).count();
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
