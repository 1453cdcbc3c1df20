package dev.abreast.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.abreast.model.Point;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Releases before 0.9.0 spell a few tiny doubles otherwise in {@link StoredJson}, such as 4.9E-324
 * for 5.0E-324. A retry is known by a hash of that JSON.
 */
public final class OldSpelling {
  /** Only a double of a few bits can be told by one digit, though two come closer. */
  private static final List<Double> NUMBERS =
      IntStream.rangeClosed(1, 256)
          .mapToObj(multiple -> multiple * Double.MIN_VALUE)
          .filter(number -> !today(number).equals(number.toString()))
          .toList();

  private OldSpelling() {}

  /** Whether a value is such a number, or a point that has one. */
  public static boolean differsFor(@Nullable Object value) {
    if (value instanceof Point point) {
      return differsFor(point.x()) || differsFor(point.y()) || differsFor(point.z());
    }
    return value instanceof Double number
        && Math.abs(number) < Double.MIN_NORMAL
        && NUMBERS.contains(Math.abs(number));
  }

  /** Respells the JSON within these bytes. No number's length changes. */
  public static byte[] of(byte[] bytes) {
    String text = new String(bytes, ISO_8859_1);
    for (Double number : NUMBERS) {
      text = text.replace(today(number), number.toString());
    }
    return text.getBytes(ISO_8859_1);
  }

  private static String today(Double number) {
    return new String(ValueJson.encode(number), ISO_8859_1);
  }
}
