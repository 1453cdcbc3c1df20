package dev.abreast.protocol;

import dev.abreast.model.Limits;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.JsonGeneratorDelegate;

/**
 * Writes each number in the fewest characters that a node reads exactly: no integer is wrapped, and
 * 1000000.0 is 1e6. A value that came in one request then fits in one again, however it was spelt.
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

  @Override
  public JsonGenerator writeNumber(double number) {
    if (number == 0) {
      return super.writeNumber(number);
    }
    BigDecimal exact = BigDecimal.valueOf(number).stripTrailingZeros();
    String plain = exact.toPlainString() + (exact.scale() > 0 ? "" : ".0");
    return super.writeNumber(
        Stream.of(plain, exact.unscaledValue() + "e" + -exact.scale())
            .min(Comparator.comparingInt(String::length))
            .orElseThrow());
  }
}
