package dev.abreast.server.access;

import java.math.BigDecimal;
import java.util.Set;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Finds the decimals among claims that a double could not tell from another. */
public final class Decimals {
  public static final String TOO_LONG =
      "a claim has a decimal too long to be exact; make it a string";

  /** Some libraries write these with nanoseconds, and they identify nobody. */
  private static final Set<String> TIMES = Set.of("/iat", "/nbf", "/exp", "/auth_time");

  private Decimals() {}

  /** Whether reading this JSON, which must be well formed, rounds none of its decimals. */
  public static boolean areExactIn(byte[] json) {
    // A factory that was shared would keep the names of all tokens' claims.
    try (JsonParser parser = new JsonFactory().createParser(ObjectReadContext.empty(), json)) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        if (token == JsonToken.VALUE_NUMBER_FLOAT
            && !TIMES.contains(parser.streamReadContext().pathAsPointer().toString())
            && !isExact(parser.getString())) {
          return false;
        }
      }
      return true;
    }
  }

  /** Of all decimals that are read as one double, only the shortest counts as that double. */
  private static boolean isExact(String decimal) {
    double read = Double.parseDouble(decimal);
    try {
      return Math.abs(read) < 0x1p53
          && new BigDecimal(decimal).compareTo(BigDecimal.valueOf(read)) == 0;
    } catch (NumberFormatException hugeExponent) {
      return false;
    }
  }
}
