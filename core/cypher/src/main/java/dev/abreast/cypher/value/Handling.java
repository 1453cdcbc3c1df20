package dev.abreast.cypher.value;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What becomes of an error in a written permission, or in a filter that stands inside one. */
public enum Handling {
  /** That of a filter passes through the permissions around it, and fails the query. */
  COUNTS,

  /** A permission gives false. */
  REJECTS,

  /** A permission in a guard that wants no row gives {@link QueryError#DOUBT}. */
  REFUSES,

  /**
   * The same, but a filter's error gives true. That is for a permission that is tested once more,
   * beside the conditions that may yet reject the row.
   */
  REFUSES_EARLY;

  /** The truth of a test, with any error handled in this way. */
  public @Nullable Boolean truth(Supplier<@Nullable Object> test) {
    try {
      return Logic.truth(test.get());
    } catch (QueryError error) {
      if (error.isOfFilter() && this == REFUSES_EARLY) {
        return true;
      }
      if (error.isOfFilter()) {
        throw error;
      }
      return switch (this) {
        case COUNTS -> throw error.ofFilter();
        case REJECTS -> false;
        case REFUSES, REFUSES_EARLY -> throw QueryError.DOUBT;
      };
    }
  }
}
