package dev.abreast.graph.constraint;

import dev.abreast.graph.layout.LongValue;
import dev.abreast.graph.layout.Values;
import dev.abreast.model.Condition.Operator;
import dev.abreast.model.DateTime;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a condition's operators give for operands that are not null. They give null for the {@link
 * OtherOperands}. Logs replay by these rules, so they never change, and share no code with
 * Cypher's.
 */
final class ConditionOperators {
  private static final long EXACT_IN_DOUBLE = 1L << 53;

  private ConditionOperators() {}

  /** An operand may be a {@link LongValue}. With one operand, both are that one. */
  static @Nullable Object apply(Operator operator, Object a, Object b) {
    return switch (operator) {
      case EQUAL -> Values.equal(a, b);
      case NOT_EQUAL -> !Values.equal(a, b);
      case IN -> LongValue.wholeOf(b) instanceof List<?> list ? contains(list, a) : null;
      default -> ofWhole(operator, LongValue.wholeOf(a), LongValue.wholeOf(b));
    };
  }

  private static boolean contains(List<?> list, Object value) {
    for (Object element : list) {
      if (Values.equal(value, element)) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable Object ofWhole(
      Operator operator, @Nullable Object a, @Nullable Object b) {
    return switch (operator) {
      case NOT -> a instanceof Boolean truth ? !truth : null;
      case XOR -> a instanceof Boolean x && b instanceof Boolean y ? x ^ y : null;
      case LESS -> inOrder(a, b, order -> order < 0);
      case LESS_OR_EQUAL -> inOrder(a, b, order -> order <= 0);
      case GREATER -> inOrder(a, b, order -> order > 0);
      case GREATER_OR_EQUAL -> inOrder(a, b, order -> order >= 0);
      case STARTS_WITH -> a instanceof String x && b instanceof String y ? x.startsWith(y) : null;
      case ENDS_WITH -> a instanceof String x && b instanceof String y ? x.endsWith(y) : null;
      case CONTAINS -> a instanceof String x && b instanceof String y ? x.contains(y) : null;
      case SIZE ->
          switch (a) {
            case String text -> Long.valueOf(text.codePointCount(0, text.length()));
            case List<?> list -> Long.valueOf(list.size());
            case null, default -> null;
          };
      default -> {
        if (a instanceof Long x && b instanceof Long y) {
          yield ofIntegers(operator, x, y);
        }
        yield a instanceof Number x && b instanceof Number y
            ? ofFloats(operator, x.doubleValue(), y.doubleValue())
            : null;
      }
    };
  }

  private static @Nullable Boolean inOrder(
      @Nullable Object a, @Nullable Object b, IntPredicate holds) {
    return switch (a) {
      case Number x when b instanceof Number y ->
          !Double.isNaN(x.doubleValue())
              && !Double.isNaN(y.doubleValue())
              && holds.test(compare(x, y));
      case String x when b instanceof String y -> holds.test(compareByCodePoint(x, y));
      case Boolean x when b instanceof Boolean y -> holds.test(x.compareTo(y));
      case DateTime x when b instanceof DateTime y -> holds.test(x.compareTo(y));
      case LocalDate x when b instanceof LocalDate y -> holds.test(x.compareTo(y));
      case LocalDateTime x when b instanceof LocalDateTime y -> holds.test(x.compareTo(y));
      case OffsetTime x when b instanceof OffsetTime y -> holds.test(x.compareTo(y));
      case LocalTime x when b instanceof LocalTime y -> holds.test(x.compareTo(y));
      case null, default -> null;
    };
  }

  private static int compareByCodePoint(String a, String b) {
    int at = 0;
    while (at < a.length() && at < b.length() && a.codePointAt(at) == b.codePointAt(at)) {
      at += Character.charCount(a.codePointAt(at));
    }
    return at < a.length() && at < b.length()
        ? a.codePointAt(at) - b.codePointAt(at)
        : a.length() - b.length();
  }

  /** It is exact, also beyond 2^53. */
  private static int compare(Number a, Number b) {
    if (a instanceof Long x && b instanceof Long y) {
      return x.compareTo(y);
    }
    // Adding 0.0 turns -0.0 into 0.0.
    int rounded = Double.compare(a.doubleValue() + 0.0, b.doubleValue() + 0.0);
    return rounded != 0
            || Math.abs(a.doubleValue()) < EXACT_IN_DOUBLE
            || Double.isInfinite(a.doubleValue())
        ? rounded
        : exactly(a).compareTo(exactly(b));
  }

  private static BigDecimal exactly(Number number) {
    return number instanceof Long integer
        ? BigDecimal.valueOf(integer)
        : new BigDecimal(number.doubleValue());
  }

  private static @Nullable Long ofIntegers(Operator operator, long a, long b) {
    try {
      return switch (operator) {
        case ADD -> Math.addExact(a, b);
        case SUBTRACT -> Math.subtractExact(a, b);
        case MULTIPLY -> Math.multiplyExact(a, b);
        case DIVIDE -> Math.divideExact(a, b);
        case MODULO -> a % b;
        case NEGATE -> Math.negateExact(a);
        case ABS -> Math.absExact(a);
        default -> throw new IllegalArgumentException(operator.name());
      };
    } catch (ArithmeticException _) {
      return null;
    }
  }

  private static Double ofFloats(Operator operator, double a, double b) {
    return switch (operator) {
      case ADD -> a + b;
      case SUBTRACT -> a - b;
      case MULTIPLY -> a * b;
      case DIVIDE -> a / b;
      case MODULO -> a % b;
      case NEGATE -> -a;
      case ABS -> Math.abs(a);
      default -> throw new IllegalArgumentException(operator.name());
    };
  }
}
