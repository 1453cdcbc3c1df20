package dev.abreast.view.leeway;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.value.Entity;
import org.jspecify.annotations.Nullable;

/**
 * A steady value that a trial has not computed.
 *
 * @param source what may yet give it, from its row and the graph
 */
record Unknown(@Nullable Expr source) {
  static final Unknown VALUE = new Unknown(null);

  private static final int MOST_CHARS = 256;

  /** Hides a value that would be dear to compare. */
  static @Nullable Object unlessSmall(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case Long _, Double _, Boolean _, Entity _ -> value;
      case String text when text.length() <= MOST_CHARS -> value;
      default -> VALUE;
    };
  }
}
