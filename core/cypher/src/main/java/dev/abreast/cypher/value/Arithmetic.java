package dev.abreast.cypher.value;

import dev.abreast.cypher.time.Durations;
import dev.abreast.model.IsoDuration;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** Arithmetic on values that are not null. Integers fail on overflow; floats follow IEEE 754. */
final class Arithmetic {
  /** No double has a digit this far from the decimal point in its shortest form. */
  private static final int MAX_DIGITS = 400;

  /** Each of these powers of ten is a float. */
  private static final double[] TENS = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9};

  private Arithmetic() {}

  static Object apply(BinaryOperator operator, Object a, Object b, Edition edition) {
    if (operator != BinaryOperator.CONCATENATE && a instanceof Number x && b instanceof Number y) {
      if (x instanceof Long i && y instanceof Long j && operator != BinaryOperator.POWER) {
        return integers(operator, i, j);
      }
      return floats(operator, x.doubleValue(), y.doubleValue());
    }
    if (operator == BinaryOperator.ADD || operator == BinaryOperator.CONCATENATE) {
      if (a instanceof List || b instanceof List) {
        return Lists.concatenate(a, b);
      }
      if ((a instanceof String && Conversions.toText(b) != null)
          || (b instanceof String && Conversions.toText(a) != null)) {
        return Bounds.checked(a.toString() + b);
      }
    }
    Object temporal = Compounds.apply(operator, a, b, edition);
    if (temporal == null) {
      throw new QueryError(operator.misfit(Types.of(ValueType.of(a)), Types.of(ValueType.of(b))));
    }
    return temporal;
  }

  static Number number(String who, Object value) {
    if (value instanceof Number number) {
      return number;
    }
    throw QueryError.needs(who, "a number", value);
  }

  static Object negate(Object value) {
    if (value instanceof Long integer) {
      return integers(BinaryOperator.SUBTRACT, 0, integer);
    }
    if (value instanceof IsoDuration length) {
      return Compounds.attempt("-", () -> Durations.negated(length));
    }
    return -number("-", value).doubleValue();
  }

  static Object abs(Number value) {
    if (value instanceof Long integer) {
      return integer < 0 ? negate(integer) : integer;
    }
    return Math.abs(value.doubleValue());
  }

  /** round() with one argument, where a tie goes towards positive infinity. */
  static double round(double value) {
    return Math.abs(value) < 0x1p52 ? (double) Math.round(value) : value;
  }

  static double round(double value, long digits, String mode) {
    RoundingMode rounding =
        switch (mode) {
          case "UP", "DOWN", "CEILING", "FLOOR", "HALF_UP", "HALF_DOWN", "HALF_EVEN" ->
              RoundingMode.valueOf(mode);
          default ->
              throw new QueryError(
                  "round() needs the mode UP, DOWN, CEILING, FLOOR, HALF_UP, HALF_DOWN or"
                      + " HALF_EVEN");
        };
    if (!Double.isFinite(value)) {
      return value;
    }
    if (rounding == RoundingMode.HALF_UP && digits >= 0 && digits < TENS.length) {
      // The product is off by less than 0.001, so away from a tie it rounds as the decimals do.
      double scaled = value * TENS[(int) digits];
      double nearest = Math.rint(scaled);
      if (Math.abs(scaled) < 0x1p40 && Math.abs(scaled - nearest) < 0.499) {
        return nearest / TENS[(int) digits] + 0.0;
      }
    }
    return BigDecimal.valueOf(value)
        .setScale(Math.clamp(digits, -MAX_DIGITS, MAX_DIGITS), rounding)
        .doubleValue();
  }

  private static long integers(BinaryOperator operator, long a, long b) {
    if (b == 0 && (operator == BinaryOperator.DIVIDE || operator == BinaryOperator.MODULO)) {
      throw new QueryError("division by zero");
    }
    try {
      return switch (operator) {
        case ADD -> Math.addExact(a, b);
        case SUBTRACT -> Math.subtractExact(a, b);
        case MULTIPLY -> Math.multiplyExact(a, b);
        case DIVIDE -> Math.divideExact(a, b);
        case MODULO -> a % b;
        default -> throw new IllegalArgumentException(operator.name());
      };
    } catch (ArithmeticException _) {
      throw new QueryError("integer overflow");
    }
  }

  private static double floats(BinaryOperator operator, double a, double b) {
    return switch (operator) {
      case ADD -> a + b;
      case SUBTRACT -> a - b;
      case MULTIPLY -> a * b;
      case DIVIDE -> a / b;
      case MODULO -> a % b;
      case POWER -> StrictMath.pow(a, b);
      default -> throw new IllegalArgumentException(operator.name());
    };
  }
}
