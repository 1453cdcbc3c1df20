package dev.abreast.protocol;

import dev.abreast.model.Limits;
import dev.abreast.model.Point;
import java.math.BigDecimal;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.JsonGeneratorDelegate;

/**
 * Writes each number in the fewest characters that a node reads exactly: no integer is wrapped, and
 * 1000000.0 is 1e6. A list of numbers that came in one request then fits in one again, however it
 * was spelt.
 */
final class ShortNumbers extends JsonGeneratorDelegate {
  private ShortNumbers(JsonGenerator out) {
    super(out);
  }

  /** One object. Its numbers have their usual forms, unless it is then too large for a request. */
  static byte[] ifNeeded(Consumer<JsonGenerator> fields) {
    byte[] usual = JsonOutput.object(fields);
    return usual.length <= Limits.REQUEST_BYTES
        ? usual
        : JsonOutput.object(out -> fields.accept(new ShortNumbers(out)));
  }

  /** Whether {@link #ifNeeded} gives an object that fits a request. */
  static boolean fit(Consumer<JsonGenerator> fields) {
    return JsonOutput.lengthOfObject(fields) <= Limits.REQUEST_BYTES
        || JsonOutput.lengthOfObject(out -> fields.accept(new ShortNumbers(out)))
            <= Limits.REQUEST_BYTES;
  }

  /**
   * A coordinate is read as a double in any case, so a whole one needs no fraction. For a place on
   * the earth, {@code x}, {@code y} and an {@code srid} are shorter than the usual names.
   */
  void writeCoordinates(Point point) {
    writeStartObject();
    new Point(false, point.x(), point.y(), point.z())
        .coordinates()
        .forEach((axis, number) -> {
          String plain = BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
          writeName(axis);
          writeNumber(shorter(plain, number));
        });
    if (point.isGeographic()) {
      writeNumberProperty("srid", point.srid());
    }
    writeEndObject();
  }

  @Override
  public JsonGenerator writeNumber(double number) {
    if (number == 0) {
      return super.writeNumber(number);
    }
    BigDecimal exact = BigDecimal.valueOf(number).stripTrailingZeros();
    String plain = exact.toPlainString() + (exact.scale() > 0 ? "" : ".0");
    return super.writeNumber(shorter(plain, number));
  }

  /** The plain form of a number, or the one with an exponent if that is shorter. */
  private static String shorter(String plain, double number) {
    BigDecimal exact = BigDecimal.valueOf(number).stripTrailingZeros();
    String scaled = exact.unscaledValue() + "e" + -exact.scale();
    return scaled.length() < plain.length() ? scaled : plain;
  }
}
