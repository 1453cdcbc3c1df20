package dev.abreast.cypher;

import org.jspecify.annotations.Nullable;

/**
 * Why a query is not fit for consoles.
 *
 * @param reason says what would serve, too
 * @param rewrite the query's text with that fault mended, if the checker can write it
 */
public record Objection(String reason, @Nullable String rewrite) {
  public String message() {
    return rewrite == null ? reason : reason + ", or write: " + rewrite;
  }
}
