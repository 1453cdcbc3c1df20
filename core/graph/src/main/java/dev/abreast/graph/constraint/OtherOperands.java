package dev.abreast.graph.constraint;

import dev.abreast.graph.layout.LongValue;
import dev.abreast.graph.layout.Values;
import dev.abreast.model.Condition.Operator;
import dev.abreast.model.DateTime;
import dev.abreast.model.IsoDuration;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the operators give, from feature level 13, where {@link ConditionOperators} have no result.
 * That is what a query gives, or else {@link Undefined}. Logs replay by these rules too.
 */
final class OtherOperands {
  private static final int MOST_JOINED_CHARS = 65_536;
  private static final long DAY_SECONDS = 86_400;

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
          yield arithmetic(operator, LongValue.wholeOf(a), LongValue.wholeOf(b));
        } catch (ArithmeticException | DateTimeException _) {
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

  private static Object arithmetic(Operator operator, @Nullable Object a, @Nullable Object b) {
    if (a instanceof Long && b instanceof Long) {
      return Undefined.OUT_OF_RANGE;
    } else if (operator == Operator.ADD && a instanceof String x && b instanceof String y) {
      return x.length() + y.length() <= MOST_JOINED_CHARS ? x + y : Undefined.OUT_OF_RANGE;
    } else if (b instanceof IsoDuration length) {
      return switch (operator) {
        case ADD -> plus(a, length);
        case SUBTRACT -> plus(a, negated(length));
        case NEGATE -> negated(length);
        default -> Undefined.NO_NUMBER;
      };
    }
    return operator == Operator.ADD && a instanceof IsoDuration length
        ? plus(b, length)
        : Undefined.NO_NUMBER;
  }

  /** The rules of named zones differ between releases, so no outcome may rest on them. */
  private static Object plus(@Nullable Object value, IsoDuration length) {
    return switch (value) {
      case DateTime time ->
          time.zone() != null
              ? Undefined.NAMED_ZONE
              : new DateTime(plusLocal(time.local(), length), time.offset(), null);
      case LocalDateTime time -> plusLocal(time, length);
      case LocalDate date -> {
        long wholeSeconds = length.seconds() + (length.seconds() < 0 && length.nanos() > 0 ? 1 : 0);
        yield date.plusMonths(length.months())
            .plusDays(length.days())
            .plusDays(wholeSeconds / DAY_SECONDS);
      }
      case OffsetTime time -> time.plus(clockPart(length));
      case LocalTime time -> time.plus(clockPart(length));
      case IsoDuration other ->
          of(
              Math.addExact(other.months(), length.months()),
              Math.addExact(other.days(), length.days()),
              clockPart(other).plus(clockPart(length)));
      case null, default -> Undefined.NO_NUMBER;
    };
  }

  private static LocalDateTime plusLocal(LocalDateTime time, IsoDuration length) {
    return time.plusMonths(length.months()).plusDays(length.days()).plus(clockPart(length));
  }

  private static IsoDuration negated(IsoDuration length) {
    return of(
        Math.negateExact(length.months()),
        Math.negateExact(length.days()),
        clockPart(length).negated());
  }

  private static Duration clockPart(IsoDuration length) {
    return Duration.ofSeconds(length.seconds(), length.nanos());
  }

  private static IsoDuration of(long months, long days, Duration rest) {
    return new IsoDuration(months, days, rest.getSeconds(), rest.getNano());
  }
}
