package dev.abreast.cypher;

import static java.util.stream.Collectors.joining;

import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.model.CompoundType;
import dev.abreast.model.Condition;
import dev.abreast.model.Condition.Operator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a {@link Condition} as Cypher that a {@link ConditionReader} reads as the same. */
final class ConditionText {
  private ConditionText() {}

  static String nameOf(Condition.Side side) {
    return switch (side) {
      case OWN -> "x";
      case START -> "a";
      case END -> "b";
    };
  }

  static String of(Condition condition) {
    return switch (condition) {
      case Condition.Constant(var value) -> ofValue(value);
      case Condition.Property(var side, String name) ->
          nameOf(side) + "." + Literals.backquote(name);
      case Condition.HasLabel(var side, String label) ->
          "(" + nameOf(side) + ":" + Literals.backquote(label) + ")";
      case Condition.HasType(var value, var type) -> "(" + of(value) + " IS :: " + type + ")";
      case Condition.Operation(var operator, var operands) ->
          of(operator, operands.stream().map(ConditionText::of).toList());
    };
  }

  private static String of(Operator operator, List<String> operands) {
    String first = operands.getFirst();
    return switch (operator) {
      case AND, OR -> "(" + String.join(" " + operator + " ", operands) + ")";
      case NOT -> "(NOT " + first + ")";
      case IS_NULL -> "(" + first + " IS NULL)";
      case NEGATE -> "(-(" + first + "))";
      case ABS -> "abs(" + first + ")";
      case SIZE -> "size(" + first + ")";
      case COALESCE -> "coalesce(" + String.join(", ", operands) + ")";
      case CASE -> {
        var text = new StringBuilder("CASE");
        for (int i = 0; i + 1 < operands.size(); i += 2) {
          text.append(" WHEN ")
              .append(operands.get(i))
              .append(" THEN ")
              .append(operands.get(i + 1));
        }
        yield text + " ELSE " + operands.getLast() + " END";
      }
      default ->
          "(%s %s %s)"
              .formatted(
                  first, BinaryOperator.valueOf(operator.name()).symbol(), operands.getLast());
    };
  }

  private static String ofValue(@Nullable Object value) {
    CompoundType type = CompoundType.of(value);
    return switch (value) {
      case String text -> "'" + text.replace("\\", "\\\\").replace("'", "\\'") + "'";
      case List<?> list ->
          list.stream().map(ConditionText::ofValue).collect(joining(", ", "[", "]"));
      case null, default ->
          type == null ? String.valueOf(value) : type.function() + "('" + value + "')";
    };
  }
}
