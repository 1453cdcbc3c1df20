package dev.abreast.oracle;

import dev.abreast.cypher.value.QueryError;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Remembers the least error of one clause, while the clause goes on through all its rows. */
final class Errors {
  private final int stage;
  private @Nullable QueryError least;

  Errors(int stage) {
    this.stage = stage;
  }

  /** The value, or null if computing it fails. */
  <T extends @Nullable Object> @Nullable T attempt(Supplier<T> value) {
    try {
      return value.get();
    } catch (QueryError e) {
      add(e);
      return null;
    }
  }

  void add(QueryError error) {
    least = error.atStage(stage).least(least);
  }

  void throwLeast() {
    if (least != null) {
      throw least;
    }
  }
}
