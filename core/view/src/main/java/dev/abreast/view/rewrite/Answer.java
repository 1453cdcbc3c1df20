package dev.abreast.view.rewrite;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.NoGraph;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.ValueType;
import dev.abreast.view.terms.PlanningWork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that a rule may learn about an expression of a query's arguments: its type, and its value if
 * that is a boolean or a name. There are few answers, so one text has few shapes.
 *
 * @param name given only where it was {@linkplain #nameOf asked for}
 */
public record Answer(Types type, @Nullable Boolean truth, @Nullable String name) {
  /** It fails, or would take long to compute, or was not asked. */
  static final Answer UNKNOWN = new Answer(Types.ANY, null, null);

  private static final int MOST_PARTS = 16;

  /** Nothing counts the work of answering, so no more than this many elements are gone through. */
  private static final int SHORT = 256;

  private static final Set<ScalarFunction> FUNCTIONS =
      Set.of(
          ScalarFunction.SIZE,
          ScalarFunction.IS_EMPTY,
          ScalarFunction.TO_STRING,
          ScalarFunction.TRIM,
          ScalarFunction.TO_LOWER,
          ScalarFunction.TO_UPPER);

  /** Those with which queries work out where a page begins and ends. They take only integers. */
  private static final Set<BinaryOperator> ARITHMETIC =
      Set.of(BinaryOperator.ADD, BinaryOperator.SUBTRACT, BinaryOperator.MULTIPLY);

  /** Those with which queries scale and round their totals. */
  private static final Expr ROUND_NUMBERS =
      new Expr.Literal(
          List.of(
              0.0, 1.0, 2.0, 3.0, 4.0, 5.0, 10.0, 20.0, 24.0, 25.0, 50.0, 60.0, 100.0, 500.0, 1e3,
              1e4, 1e5, 1e6, 1e9, 0x1p10, 0x1p20, 0x1p30, 3600.0, 6e4, 3.6e6, 86_400.0, 8.64e7,
              0.01, 0.05, 0.1, 0.2, 0.25, 0.5, 0.75, 0.8, 0.9, 0.95, 0.99, 0.999));

  /** The answer to a {@linkplain #isQuestion question}. */
  public static Answer to(Expr question, @Nullable Object[] arguments) {
    try {
      Object value = valueOf(question, arguments);
      boolean asksName =
          question instanceof Expr.Call call && call.function() == ScalarFunction.TO_STRING;
      return new Answer(
          Types.of(ValueType.of(value)),
          value instanceof Boolean truth ? truth : null,
          asksName ? (String) value : null);
    } catch (QueryError _) {
      return UNKNOWN;
    }
  }

  /** Whether an expression is short and cheap, and reads only arguments. */
  static boolean isQuestion(Expr expr) {
    return isOfArguments(expr) && Parts.of(expr).count() <= MOST_PARTS;
  }

  /** The question for the text of an argument that names a property, a label or a type. */
  static Expr nameOf(Expr argument) {
    return new Expr.Call(ScalarFunction.TO_STRING, List.of(argument));
  }

  /** The question whether an argument is a round number. */
  static Expr isRound(Expr argument) {
    return new Expr.Binary(BinaryOperator.IN, argument, ROUND_NUMBERS);
  }

  boolean isKnown() {
    return !equals(UNKNOWN);
  }

  boolean isNull() {
    return type.equals(Types.NULL);
  }

  boolean isTrue() {
    return truth != null && truth;
  }

  /** Whether a condition with this value rejects its row. */
  boolean rejects() {
    return isNull() || (truth != null && !truth);
  }

  private static boolean isOfArguments(Expr expr) {
    PlanningWork.charge(1);
    boolean isCheap =
        switch (expr) {
          case Expr.Literal _, Expr.Parameter _, Expr.Property _, Expr.Unary _ -> true;
          case Expr.ListOf _, Expr.Coalesce _ -> true;
          case Expr.Binary(var operator, _, _) ->
              !operator.canFail() || operator == BinaryOperator.IN || ARITHMETIC.contains(operator);
          case Expr.Call call -> FUNCTIONS.contains(call.function());
          default -> false;
        };
    return isCheap && expr.children().stream().allMatch(Answer::isOfArguments);
  }

  /** The value of a question whose answer is known. */
  public static @Nullable Object valueOf(Expr expr, @Nullable Object[] arguments) {
    if (expr instanceof Expr.Parameter(int index)) {
      return arguments[index];
    }
    List<@Nullable Object> operands = new ArrayList<>(2);
    for (Expr child : expr.children()) {
      operands.add(valueOf(child, arguments));
    }
    return switch (expr) {
      case Expr.Literal(var value) -> value;
      case Expr.Property(_, String name) when operands.getFirst() instanceof Map<?, ?> map ->
          map.get(name);
      case Expr.Property _ when operands.getFirst() == null -> null;
      case Expr.Unary(var operator, _) -> operator.apply(operands.getFirst());
      case Expr.ListOf _ when isShort(operands) -> operands;
      case Expr.Coalesce _ ->
          operands.stream().filter(each -> each != null).findFirst().orElse(null);
      case Expr.Binary(var operator, _, _) when isQuick(operator, operands) ->
          operator.apply(operands.getFirst(), operands.getLast());
      case Expr.Call(var function, _)
          when operands.getFirst() instanceof List || isShort(operands.getFirst()) ->
          function.apply(operands.toArray(), NoGraph.INSTANCE);
      default -> throw new QueryError("only a plan computes this");
    };
  }

  private static boolean isQuick(BinaryOperator operator, List<@Nullable Object> operands) {
    if (ARITHMETIC.contains(operator)) {
      return operands.stream().allMatch(Long.class::isInstance);
    }
    return (operator == BinaryOperator.EQUAL || operator == BinaryOperator.NOT_EQUAL)
        ? operands.stream().anyMatch(Answer::isShort)
        : operands.stream().allMatch(Answer::isShort);
  }

  private static boolean isShort(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length() <= SHORT;
      case List<?> list ->
          list.size() <= SHORT
              && list.stream().allMatch(each -> !(each instanceof List) && isShort(each));
      case Map<?, ?> _ -> false;
      case null, default -> true;
    };
  }
}
