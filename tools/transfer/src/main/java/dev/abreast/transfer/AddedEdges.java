package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;

import dev.abreast.client.Client;
import dev.abreast.model.EdgeId;
import dev.abreast.model.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The edges that {@code --add-edges} has made. Their keys begin with a tag of their import, which a
 * later row with no key doesn't have. So that row can't be matched with them.
 */
final class AddedEdges {
  private static final int TAG_CHARS = 12;

  /** A condition on the edge {@code e}. */
  private static final String IS_ADDED =
      "elementId(e) =~ \"(?s).*#'#[0-9a-f]{" + TAG_CHARS + "}-[0-9]+'\"";

  private record Kind(String from, String type, String to) {}

  private AddedEdges() {}

  /** What begins the keys of the edges that one import adds, and those of no other. */
  static String newTag() {
    return "#" + UUID.randomUUID().toString().replace("-", "").substring(0, TAG_CHARS) + "-";
  }

  static boolean mayExist(Client client, String type) {
    String query =
        "MATCH ()-[e:%s]->() WHERE %s RETURN 1 LIMIT 1".formatted(Loader.quoted(type), IS_ADDED);
    try {
      return Loader.firstValue(client, query, Map.of()) != null;
    } catch (RuntimeException e) {
      requireTooExpensive(e);
      return true;
    }
  }

  /** Throws if there is one between the ends of a row, which are given with their lines. */
  static void requireNone(Client client, Map<EdgeId, Long> rows, Batch batch) {
    Map<Kind, List<List<Object>>> byKind = new LinkedHashMap<>();
    rows.forEach((edge, line) ->
        byKind
            .computeIfAbsent(
                new Kind(edge.from().label(), edge.type(), edge.to().label()),
                _ -> new ArrayList<>())
            .add(List.of(line, edge.from().id(), edge.to().id())));
    byKind.forEach((kind, ends) -> {
      List<@Nullable Object> found = first(client, kind, ends);
      if (found != null) {
        throw new IllegalArgumentException(
            "%s: this row has no key, and the graph has the edge %s, which --add-edges made. Nothing shows whether the row repeats or corrects that edge, so nothing is loaded. To replace such edges, delete them, and pass --add-edges. Those of one import share the start of their keys. If the rows are further edges, just pass --add-edges"
                .formatted(
                    batch.origin().apply((Long) requireNonNull(found.getFirst())),
                    TextFile.plain(String.valueOf(found.getLast()))));
      }
    });
  }

  /** The line of the first such row, and the edge's element id. */
  private static @Nullable List<@Nullable Object> first(
      Client client, Kind kind, List<List<Object>> ends) {
    String query =
        "UNWIND $ends AS row MATCH (a:%s {id: row[1]})-[e:%s]->(b:%s {id: row[2]}) WHERE labels(a)[0] = $from AND labels(b)[0] = $to AND %s RETURN row[0], elementId(e) LIMIT 1"
            .formatted(
                Loader.quoted(kind.from),
                Loader.quoted(kind.type),
                Loader.quoted(kind.to),
                IS_ADDED);
    try {
      var rows = Loader.rows(client, query, Map.of("ends", ends, "from", kind.from, "to", kind.to));
      return rows.isEmpty() ? null : rows.getFirst();
    } catch (RuntimeException e) {
      if (ends.size() == 1) {
        throw e;
      }
      requireTooExpensive(e);
      var early = first(client, kind, ends.subList(0, ends.size() / 2));
      return early != null
          ? early
          : first(client, kind, ends.subList(ends.size() / 2, ends.size()));
    }
  }

  private static void requireTooExpensive(RuntimeException thrown) {
    if (BulkUpdate.failureOf(thrown).code() != ErrorCode.TOO_EXPENSIVE) {
      throw thrown;
    }
  }
}
