package dev.abreast.cypher.check;

import dev.abreast.cypher.Objection;
import org.jspecify.annotations.Nullable;

/** Keeps the first reason why a console must not run a query. */
final class Objections {
  private @Nullable Objection first;

  void note(String why) {
    first = first == null ? new Objection(why) : first;
  }

  @Nullable Objection first() {
    return first;
  }
}
