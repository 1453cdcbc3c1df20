package dev.abreast.view.operator;

import dev.abreast.cypher.value.QueryError;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The errors of rows, counted, so that an error goes when the last row that raised it does. */
final class Errors {
  private @Nullable TreeMap<QueryError, Long> counts;

  void add(QueryError error, long weight) {
    if (counts == null) {
      counts = new TreeMap<>();
    }
    if (counts.merge(error, weight, Math::addExact) == 0) {
      counts.remove(error);
    }
  }

  @Nullable QueryError least() {
    return counts == null || counts.isEmpty() ? null : counts.firstKey();
  }
}
