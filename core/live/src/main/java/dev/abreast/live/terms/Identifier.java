package dev.abreast.live.terms;

import dev.abreast.model.Cache;
import dev.abreast.protocol.ValueJson;

/** The name of a member or a parameter, with its JSON. All groups share a common one. */
@SuppressWarnings("ArrayRecordComponent") // Only the texts are compared.
record Identifier(String text, byte[] json) {
  private static final int CACHED_BYTES = 1 << 20;
  private static final int BYTES_AN_ENTRY = 160;

  private static final Cache<String, Identifier> recent = new Cache<>(CACHED_BYTES);

  static Identifier of(String text) {
    Identifier known = recent.get(text);
    if (known == null) {
      known = new Identifier(text, ValueJson.encode(text));
      recent.put(text, known, BYTES_AN_ENTRY + 3 * known.json.length);
    }
    return known;
  }
}
