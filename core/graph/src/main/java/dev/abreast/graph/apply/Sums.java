package dev.abreast.graph.apply;

import dev.abreast.graph.Name;
import dev.abreast.model.ErrorCode;
import org.jspecify.annotations.Nullable;

/** What an {@code add} makes of a property. Each method may throw a {@link Refusal}. */
public final class Sums {
  private Sums() {}

  /** An absent value counts as 0. */
  public static Object of(@Nullable Object value, Number addend, String property) {
    if (!((value == null ? Long.valueOf(0) : value) instanceof Number number)) {
      throw notANumber(property);
    }
    if (number instanceof Long first && addend instanceof Long second) {
      return ofIntegers(first, second, property);
    }
    return ofDoubles(number.doubleValue(), addend.doubleValue(), property);
  }

  static long ofIntegers(long value, long addend, String property) {
    long sum = value + addend;
    if (((value ^ sum) & (addend ^ sum)) < 0) {
      throw badValue(property, "would overflow: " + value + " + " + addend);
    }
    return sum;
  }

  static double ofDoubles(double value, double addend, String property) {
    if (Double.isInfinite(value + addend) && Double.isFinite(value) && Double.isFinite(addend)) {
      throw badValue(property, "would overflow: " + value + " + " + addend);
    }
    return value + addend;
  }

  static Refusal notANumber(String property) {
    return badValue(property, "is not a number, so nothing can be added to it");
  }

  private static Refusal badValue(String property, String problem) {
    return new Refusal(
        ErrorCode.BAD_VALUE, "the property \"" + Name.of(property) + "\" " + problem);
  }
}
