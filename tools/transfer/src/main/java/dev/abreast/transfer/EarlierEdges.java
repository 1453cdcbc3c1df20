package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.EdgeId;
import dev.abreast.model.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Counts the rows that have no key, and whose ends the graph already joins. Such a row is taken for
 * the edge that is there, though its user may have meant a further one.
 */
final class EarlierEdges {
  private static final int ROWS_IN_A_READ = 2000;

  private record Shape(String from, String type, String to) {}

  private record Asked(EdgeId edge, TextFile file, long line) {}

  private final Client client;
  private final Map<Shape, List<Asked>> pending = new LinkedHashMap<>();
  private long taken;
  private long found;
  private String first = "";

  EarlierEdges(Client client) {
    this.client = client;
  }

  /** Returns a note on them, if there are any. */
  List<String> find(List<CsvSource> sources, Collection<String> types) throws IOException {
    List<String> inUse = types.stream().filter(this::mayBeInUse).toList();
    for (CsvSource source : sources) {
      if (!inUse.isEmpty() && source.keepsRowsApart()) {
        source.forEachEdge((row, edge) -> {
          if (edge.key().isEmpty() && inUse.contains(edge.type())) {
            take(row, edge);
          }
        });
      }
    }
    askAll();
    return found == 0
        ? List.of()
        : List.of(
            "Warning: %,d rows have no key, and the graph already has an edge of their type between their ends. They overwrite what an earlier import put there. To add edges instead, give the rows an id or a :KEY. The first is in %s"
                .formatted(found, first));
  }

  private boolean mayBeInUse(String type) {
    String query = "MATCH ()-[:%s]->() RETURN 1 LIMIT 1".formatted(Loader.quoted(type));
    try {
      return Loader.firstValue(client, query, Map.of()) != null;
    } catch (RuntimeException e) {
      if (AbreastException.find(e).filter(f -> f.code() == ErrorCode.TOO_EXPENSIVE).isEmpty()) {
        throw e;
      }
      return true;
    }
  }

  private void take(Row row, EdgeId edge) {
    pending
        .computeIfAbsent(
            new Shape(edge.from().label(), edge.type(), edge.to().label()), _ -> new ArrayList<>())
        .add(new Asked(edge, row.file(), row.line()));
    if (++taken % ROWS_IN_A_READ == 0) {
      askAll();
    }
  }

  private void askAll() {
    pending.forEach(this::ask);
    pending.clear();
  }

  private void ask(Shape shape, List<Asked> rows) {
    String query =
        """
        UNWIND $rows AS row MATCH (a:%1$s {id: row[1]}), (b:%3$s {id: row[2]})
        WHERE labels(a)[0] = $from AND labels(b)[0] = $to AND EXISTS { (a)-[:%2$s]->(b) }
        RETURN count(*), min(row[0])
        """
            .formatted(
                Loader.quoted(shape.from()),
                Loader.quoted(shape.type()),
                Loader.quoted(shape.to()));
    List<List<Object>> ends = new ArrayList<>();
    rows.forEach(
        row -> ends.add(List.of((long) ends.size(), row.edge().from().id(), row.edge().to().id())));
    var answer =
        Loader.rows(client, query, Map.of("rows", ends, "from", shape.from(), "to", shape.to()))
            .getFirst();
    if (found == 0 && answer.getLast() instanceof Long place) {
      Asked row = rows.get(place.intValue());
      first = row.file().at(row.line());
    }
    found += (Long) Objects.requireNonNull(answer.getFirst());
  }
}
