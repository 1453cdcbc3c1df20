package dev.abreast.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Old logs replay through this reader, so whatever it reads must be what the parser gives. */
class PlainParametersTest {
  private static final String[] TEXTS = {
    "", "a", "b", "id", "$", "$int", "{", "}", ",", ":", " ", "true", "\"", "\\", "\n", "\u007f",
    "é"
  };

  private static final Object[] ODD_VALUES = {
    Long.MIN_VALUE, 1L << 53, -0.0, 1e7, 1e-3, Double.NaN, LocalDate.EPOCH, List.of(1L)
  };

  private static final String NOISE = "{}\":,.-0019eE tfn$";

  private final Random random = new Random(1);

  @Test
  void readsWhatTheParserDoesOrNothing() {
    int read = 0;
    int readDamaged = 0;
    for (int i = 0; i < 100_000; i++) {
      byte[] json = StoredJson.encodeParameters(map(0));
      read += agreesWithParser(json, json.length) ? 1 : 0;
      assertThat(agreesWithParser(json, random.nextInt(json.length))).isFalse();
      json[random.nextInt(json.length)] = (byte) NOISE.charAt(random.nextInt(NOISE.length()));
      readDamaged += agreesWithParser(json, json.length) ? 1 : 0;
    }
    assertThat(read).isGreaterThan(30_000);
    assertThat(readDamaged).isGreaterThan(2000);
  }

  private static boolean agreesWithParser(byte[] json, int length) {
    Map<String, @Nullable Object> plain = PlainParameters.read(json, 0, length);
    if (plain != null) {
      Map<String, @Nullable Object> parsed = StoredJson.parseParameters(json, 0, length);
      assertThat(plain)
          .as(new String(json, UTF_8))
          .isEqualTo(parsed)
          .hasToString(parsed.toString());
    }
    return plain != null;
  }

  private Map<String, @Nullable Object> map(int depth) {
    Map<String, @Nullable Object> map = new HashMap<>();
    for (int left = random.nextInt(4); left > 0; left--) {
      map.put(text(), value(depth + 1));
    }
    return map;
  }

  private String text() {
    return TEXTS[random.nextInt(random.nextBoolean() ? 4 : TEXTS.length)];
  }

  private @Nullable Object value(int depth) {
    long integer = random.nextLong() >> random.nextInt(8, 64);
    return switch (random.nextInt(depth > 5 ? 7 : 8)) {
      case 0 -> text();
      case 1 -> ODD_VALUES[random.nextInt(ODD_VALUES.length)];
      case 2 -> integer;
      case 3, 4 -> (double) integer / Math.pow(10, random.nextInt(16));
      case 5 -> random.nextBoolean();
      case 6 -> null;
      default -> map(depth);
    };
  }
}
