package dev.abreast.graph.constraint;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.time.Durations;
import dev.abreast.cypher.time.Temporals;
import dev.abreast.graph.layout.LongValue;
import dev.abreast.graph.layout.Values;
import dev.abreast.model.Condition.Operator;
import dev.abreast.model.DateTime;
import dev.abreast.model.IsoDuration;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the operators give, from feature level 13, where {@link ConditionOperators} have no result.
 * That is what a query gives, or else {@link Undefined}. Logs replay by these rules too, and so by
 * the sums of {@link Durations} and the rules of time zones, which need a new level to change.
 */
final class OtherOperands {
  /** In characters or elements. */
  private static final int MOST_JOINED = 65_536;

  private OtherOperands() {}

  /** Its operands are as in {@link ConditionOperators#apply}, or null. */
  static @Nullable Object apply(Operator operator, @Nullable Object a, @Nullable Object b) {
    if (operator == Operator.XOR || operator == Operator.NOT) {
      return isTruth(a) && isTruth(b) ? null : Undefined.NO_BOOLEAN;
    } else if (operator == Operator.IN) {
      return b == null || LongValue.sampleOf(b) instanceof List ? null : Undefined.NO_LIST;
    } else if (a == null || b == null) {
      return null;
    }
    return switch (operator) {
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> inOrder(operator, a, b);
      case STARTS_WITH, ENDS_WITH, CONTAINS -> null;
      case SIZE -> Undefined.NO_SIZE;
      default -> {
        try {
          yield arithmetic(
              operator, requireNonNull(LongValue.wholeOf(a)), requireNonNull(LongValue.wholeOf(b)));
        } catch (ArithmeticException
            | IllegalArgumentException
            | DateTimeException
            | org.threeten.bp.DateTimeException _) {
          yield Undefined.OUT_OF_RANGE;
        }
      }
    };
  }

  private static boolean isTruth(@Nullable Object value) {
    return value == null || value instanceof Boolean;
  }

  /** Lists compare by their first elements that differ, and else by their lengths. */
  private static @Nullable Object inOrder(Operator operator, Object a, Object b) {
    if (!(LongValue.wholeOf(a) instanceof List<?> x && LongValue.wholeOf(b) instanceof List<?> y)) {
      return null;
    }
    for (int i = 0; i < x.size() && i < y.size(); i++) {
      if (!Values.equal(x.get(i), y.get(i))) {
        Object result = ConditionOperators.apply(operator, x.get(i), y.get(i));
        return result != null ? result : inOrder(operator, x.get(i), y.get(i));
      }
    }
    return ConditionOperators.apply(operator, (long) x.size(), (long) y.size());
  }

  private static Object arithmetic(Operator operator, Object a, Object b) {
    if (a instanceof Long && b instanceof Long) {
      return Undefined.OUT_OF_RANGE;
    } else if (operator == Operator.ADD && (a instanceof List || b instanceof List)) {
      List<Object> joined = new ArrayList<>(a instanceof List<?> x ? x : List.of(a));
      joined.addAll(b instanceof List<?> y ? y : List.of(b));
      return joined.size() <= MOST_JOINED ? joined : Undefined.OUT_OF_RANGE;
    } else if (operator == Operator.ADD && (a instanceof String || b instanceof String)) {
      String joined = a.toString() + b;
      return joined.length() <= MOST_JOINED ? joined : Undefined.OUT_OF_RANGE;
    } else if (b instanceof IsoDuration length) {
      return switch (operator) {
        case ADD -> plus(a, length);
        case SUBTRACT -> plus(a, Durations.negated(length));
        case NEGATE -> Durations.negated(length);
        case MULTIPLY -> scaled(length, a, 1L);
        default -> Undefined.NO_NUMBER;
      };
    } else if (a instanceof IsoDuration length) {
      return switch (operator) {
        case ADD -> plus(b, length);
        case MULTIPLY -> scaled(length, b, 1L);
        case DIVIDE -> scaled(length, 1L, b);
        default -> Undefined.NO_NUMBER;
      };
    }
    return Undefined.NO_NUMBER;
  }

  private static Object scaled(IsoDuration length, Object factor, Object divisor) {
    return factor instanceof Number x && divisor instanceof Number y
        ? Durations.scaled(length, x, y)
        : Undefined.NO_NUMBER;
  }

  private static Object plus(Object value, IsoDuration length) {
    return switch (value) {
      case DateTime time -> Durations.plus(Temporals.byRules(time), length);
      case LocalDateTime _, LocalDate _, OffsetTime _, LocalTime _, IsoDuration _ ->
          Durations.plus(value, length);
      default -> Undefined.NO_NUMBER;
    };
  }
}
