package dev.abreast.follow;

import static java.util.Objects.requireNonNull;

import dev.abreast.client.Client;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads back from the graph what PostgreSQL does not send. */
final class GraphReader {
  private static final int PAGE_ROWS = 50_000;

  /** So many of the longest ids fit a request. */
  private static final int PAGE_IDS = 2000;

  private final Client client;

  GraphReader(Client client) {
    this.client = client;
  }

  @Nullable Bookmark bookmark(String name) {
    Map<?, ?> properties = properties(new VertexId(Bookmark.LABEL, name));
    return properties.isEmpty() ? null : Bookmark.of(properties);
  }

  /** The bookmarks of all followers but one, by name. */
  Map<Object, Bookmark> bookmarksBesides(String name) {
    Map<Object, Bookmark> others = new LinkedHashMap<>();
    String query =
        "MATCH (b:" + Bookmark.LABEL + ") WHERE b.id <> $name RETURN b.id, properties(b)";
    for (var row : rows(query, Map.of("name", name))) {
      others.put(
          requireNonNull(row.getFirst()), Bookmark.of((Map<?, ?>) requireNonNull(row.getLast())));
    }
    return others;
  }

  /** The properties of a {@link VertexId} or an {@link EdgeId}; none if it is absent. */
  Map<?, ?> properties(Object key) {
    List<List<@Nullable Object>> found;
    if (key instanceof EdgeId edge) {
      found =
          rows(
              "MATCH (:%s {id: $from})-[e:%s]->(:%s {id: $to}) RETURN properties(e)"
                  .formatted(
                      quoted(edge.from().label()), quoted(edge.type()), quoted(edge.to().label())),
              Map.of("from", edge.from().id(), "to", edge.to().id()));
    } else {
      VertexId vertex = (VertexId) key;
      found =
          rows(
              "MATCH (v:%s {id: $id}) RETURN properties(v)".formatted(quoted(vertex.label())),
              Map.of("id", vertex.id()));
    }
    return found.isEmpty() ? Map.of() : (Map<?, ?>) requireNonNull(found.getFirst().getFirst());
  }

  boolean hasVertices(String label) {
    return !rows("MATCH (v:%s) RETURN v.id LIMIT 1".formatted(quoted(label)), Map.of()).isEmpty();
  }

  /** Lists a label in pages: first its integer ids, and then its strings. */
  void vertices(String label, Consumer<VertexId> out) {
    if (!hasVertices(label)) {
      return; // The pages would make the node keep an index.
    }
    String query = "MATCH (v:%s) WHERE v.id %s $from RETURN v.id ORDER BY v.id LIMIT " + PAGE_ROWS;
    for (Object least : List.of(Long.MIN_VALUE, "")) {
      var page = rows(query.formatted(quoted(label), ">="), Map.of("from", least));
      while (true) {
        page.forEach(row -> out.accept(new VertexId(label, requireNonNull(row.getFirst()))));
        if (page.size() < PAGE_ROWS) {
          break;
        }
        Object last = requireNonNull(page.getLast().getFirst());
        page = rows(query.formatted(quoted(label), ">"), Map.of("from", last));
      }
    }
  }

  /** The edges of a type that lead from these vertices, all of one label, to a label. */
  List<EdgeId> edgesFrom(List<VertexId> vertices, String type, String label) {
    List<EdgeId> edges = new ArrayList<>();
    for (List<@Nullable Object> row : rowsAt(vertices, true, type, label, "id, other.id")) {
      VertexId from = new VertexId(vertices.getFirst().label(), requireNonNull(row.getFirst()));
      edges.add(new EdgeId(from, type, new VertexId(label, requireNonNull(row.getLast()))));
    }
    return edges;
  }

  /** How many edges of a type lead from these vertices to a label, or else the other way. */
  long countEdges(List<VertexId> vertices, boolean isOutward, String type, String label) {
    return rowsAt(vertices, isOutward, type, label, "count(*)").stream()
        .mapToLong(row -> (Long) requireNonNull(row.getFirst()))
        .sum();
  }

  /**
   * Returns columns about the edges between each vertex, known by {@code id}, and an {@code other}.
   * A vertex that has one of the labels only as a second one is the user's own.
   */
  private List<List<@Nullable Object>> rowsAt(
      List<VertexId> vertices, boolean isOutward, String type, String label, String columns) {
    String own = vertices.getFirst().label();
    String query =
        "UNWIND $ids AS id MATCH (v:%s {id: id})%s[:%s]%s(other) WHERE labels(v)[0] = $own AND labels(other)[0] = $label RETURN %s"
            .formatted(
                quoted(own), isOutward ? "-" : "<-", quoted(type), isOutward ? "->" : "-", columns);
    List<List<@Nullable Object>> found = new ArrayList<>();
    for (int from = 0; from < vertices.size(); from += PAGE_IDS) {
      List<VertexId> page = vertices.subList(from, Math.min(from + PAGE_IDS, vertices.size()));
      List<Object> ids = page.stream().map(VertexId::id).toList();
      found.addAll(rows(query, Map.of("ids", ids, "own", own, "label", label)));
    }
    return found;
  }

  private List<List<@Nullable Object>> rows(String query, Map<String, @Nullable Object> params) {
    return client.query(Map.of("follow", new Member(query, params))).join().rows("follow");
  }

  private static String quoted(String name) {
    return '`' + name.replace("`", "``") + '`';
  }
}
