package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;

import dev.abreast.client.Client;
import dev.abreast.model.EdgeId;
import dev.abreast.model.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Looks in the graph for edges that stand in the way of an import's rows.
 *
 * @param condition a test in Cypher of the edge {@code e}, which ends at {@code b}
 */
record EdgeSearch(Client client, String condition) {
  /** An edge with the type and the ends of the row in a line. */
  record Found(long line, String type, String elementId) {}

  private record Kind(String from, String type, String to) {}

  boolean mayFind(String type) {
    String query =
        "MATCH ()-[e:%s]->(b) WHERE %s RETURN 1 LIMIT 1".formatted(Loader.quoted(type), condition);
    try {
      return Loader.firstValue(client, query, Map.of()) != null;
    } catch (RuntimeException e) {
      requireTooExpensive(e);
      return true;
    }
  }

  /** One between the ends of any of these rows, which are given with their lines. */
  Optional<Found> findBeside(Map<EdgeId, Long> rows) {
    Map<Kind, List<List<Object>>> byKind = new LinkedHashMap<>();
    rows.forEach((edge, line) ->
        byKind
            .computeIfAbsent(
                new Kind(edge.from().label(), edge.type(), edge.to().label()),
                _ -> new ArrayList<>())
            .add(List.of(line, edge.from().id(), edge.to().id())));
    for (var entry : byKind.entrySet()) {
      List<@Nullable Object> found = first(entry.getKey(), entry.getValue());
      if (found != null) {
        return Optional.of(
            new Found(
                (Long) requireNonNull(found.getFirst()),
                entry.getKey().type,
                String.valueOf(found.getLast())));
      }
    }
    return Optional.empty();
  }

  /** The line of the first such row, and the edge's element id. */
  private @Nullable List<@Nullable Object> first(Kind kind, List<List<Object>> ends) {
    String query =
        "UNWIND $ends AS row MATCH (a:%s {id: row[1]})-[e:%s]->(b:%s {id: row[2]}) WHERE labels(a)[0] = $from AND labels(b)[0] = $to AND %s RETURN row[0], elementId(e) LIMIT 1"
            .formatted(
                Loader.quoted(kind.from),
                Loader.quoted(kind.type),
                Loader.quoted(kind.to),
                condition);
    try {
      var rows = Loader.rows(client, query, Map.of("ends", ends, "from", kind.from, "to", kind.to));
      return rows.isEmpty() ? null : rows.getFirst();
    } catch (RuntimeException e) {
      if (ends.size() == 1) {
        throw e;
      }
      requireTooExpensive(e);
      var early = first(kind, ends.subList(0, ends.size() / 2));
      return early != null ? early : first(kind, ends.subList(ends.size() / 2, ends.size()));
    }
  }

  private static void requireTooExpensive(RuntimeException thrown) {
    if (BulkUpdate.failureOf(thrown).code() != ErrorCode.TOO_EXPENSIVE) {
      throw thrown;
    }
  }
}
