package dev.abreast.graph.constraint;

import dev.abreast.graph.Name;
import dev.abreast.graph.layout.LongValue;
import dev.abreast.model.Condition;
import dev.abreast.model.Condition.Operator;
import dev.abreast.model.Condition.Side;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A compiled {@link Condition}. Logs replay by it, so what it gives never changes. */
interface Formula {
  /** A long text or list may be given as a {@link LongValue}. It may also be {@link Undefined}. */
  @Nullable Object of(Element element);

  static Formula compile(Condition condition, boolean isOfEdges) {
    List<Formula> operands =
        condition.operands().stream().map(each -> compile(each, isOfEdges)).toList();
    return switch (condition) {
      case Condition.Constant(var value) -> _ -> value;
      case Condition.Property(Side side, String text) -> {
        Name name = Name.of(text);
        boolean isId = name.equals(Rule.ID) && !(isOfEdges && side == Side.OWN);
        yield element -> isId ? element.at(side).id() : element.at(side).property(name, true);
      }
      case Condition.HasLabel(Side side, String label) ->
          element -> element.at(side).hasLabel(label);
      case Condition.HasType(_, var type) ->
          element -> {
            Object value = operands.getFirst().of(element);
            return value instanceof Undefined
                ? value
                : Boolean.valueOf(value == null || type.allows(LongValue.sampleOf(value)));
          };
      case Condition.Operation(Operator operator, _) ->
          switch (operator) {
            case AND -> element -> junction(false, operands, element);
            case OR -> element -> junction(true, operands, element);
            case IS_NULL ->
                element -> {
                  Object value = operands.getFirst().of(element);
                  return value instanceof Undefined ? value : Boolean.valueOf(value == null);
                };
            case COALESCE -> element -> firstPresent(operands, element);
            case CASE -> element -> chosen(operands, element);
            default -> element -> applied(operator, operands, element);
          };
    };
  }

  /** AND if {@code decisive} is false, and else OR. One decisive operand is enough. */
  private static @Nullable Object junction(
      boolean decisive, List<Formula> operands, Element element) {
    Object result = !decisive;
    for (Formula operand : operands) {
      Object value = truthOf(operand, element);
      if (!(value instanceof Boolean truth)) {
        result = result instanceof Undefined ? result : value;
      } else if (truth == decisive) {
        return decisive;
      }
    }
    return result;
  }

  /** True, false, null or {@link Undefined}. */
  private static @Nullable Object truthOf(Formula test, Element element) {
    Object value = test.of(element);
    if (value == null || value instanceof Boolean || value instanceof Undefined) {
      return value;
    }
    return element.level().completesConditions() ? Undefined.NO_BOOLEAN : null;
  }

  private static @Nullable Object firstPresent(List<Formula> operands, Element element) {
    Object value = null;
    for (int i = 0; value == null && i < operands.size(); i++) {
      value = operands.get(i).of(element);
    }
    return value;
  }

  private static @Nullable Object chosen(List<Formula> operands, Element element) {
    for (int i = 0; i + 1 < operands.size(); i += 2) {
      Object truth = truthOf(operands.get(i), element);
      if (truth instanceof Undefined) {
        return truth;
      } else if (Boolean.TRUE.equals(truth)) {
        return operands.get(i + 1).of(element);
      }
    }
    return operands.getLast().of(element);
  }

  private static @Nullable Object applied(
      Operator operator, List<Formula> operands, Element element) {
    Object first = operands.getFirst().of(element);
    Object last = operands.size() == 1 ? first : operands.getLast().of(element);
    if (first instanceof Undefined || last instanceof Undefined) {
      return first instanceof Undefined ? first : last;
    }
    if (first == null
        && operator == Operator.IN
        && last instanceof List<?> list
        && list.isEmpty()) {
      return false;
    }
    Object result =
        first == null || last == null ? null : ConditionOperators.apply(operator, first, last);
    return result == null && element.level().completesConditions()
        ? OtherOperands.apply(operator, first, last)
        : result;
  }
}
