package dev.abreast.follow;

import static java.util.Objects.requireNonNull;

import dev.abreast.client.Client;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads back from the graph what PostgreSQL does not send. */
final class GraphReader {
  private static final int PAGE_ROWS = 50_000;

  private final Client client;

  GraphReader(Client client) {
    this.client = client;
  }

  @Nullable Bookmark bookmark(String name) {
    Map<?, ?> properties = properties(new VertexId(Bookmark.LABEL, name));
    return properties.isEmpty() ? null : Bookmark.of(properties);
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

  private List<List<@Nullable Object>> rows(String query, Map<String, @Nullable Object> params) {
    return client.query(Map.of("follow", new Member(query, params))).join().rows("follow");
  }

  private static String quoted(String name) {
    return '`' + name.replace("`", "``") + '`';
  }
}
