package dev.abreast.cypher;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;

/** Parses and checks queries. Any thread may call it. */
public final class Cypher {
  private Cypher() {}

  /**
   * Returns the checked query. Recent texts are cached, and give the same instance.
   *
   * @throws AbreastException {@code bad_query} or {@code unsupported}, with the line and column, or
   *     {@code too_large}
   */
  public static Query parse(String text) {
    ErrorCode code = text.isBlank() ? ErrorCode.BAD_QUERY : ErrorCode.UNSUPPORTED;
    throw new AbreastException(code, "no parser yet");
  }
}
