package dev.abreast.graph;

import static dev.abreast.graph.Direction.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveGraph;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Checks that each difference between two revisions of the model was reported . */
final class TouchCheck {

  /** The aspects that were reported for each subject. */
  static final class Masks implements ChangeVisitor {
    final Map<Object, Long> masks = new HashMap<>();

    @Override
    public void vertex(int vertex, Name label, long mask, long revision) {
      masks.merge(List.of(vertex, label), mask, (a, b) -> a | b);
    }

    @Override
    public void edge(long edge, long mask, long revision) {
      masks.merge(edge, mask, (a, b) -> a | b);
    }

    @Override
    public void id(long key, int vertex, long revision) {
      masks.put(List.of(vertex, key), Keys.EXISTENCE);
    }
  }

  private final Masks reported = new Masks();
  private final Snapshot before;
  private final Snapshot after;

  private TouchCheck(Graph graph, long from, long to) {
    before = graph.pin(from);
    after = graph.pin(to);
    after.changes(from, reported);
  }

  static void check(Graph graph, NaiveGraph from, NaiveGraph to) {
    TouchCheck check = new TouchCheck(graph, from.revision(), to.revision());
    for (VertexId id : union(from.vertices(), to.vertices())) {
      check.vertex(id, from.vertices().get(id), to.vertices().get(id));
    }
    for (EdgeId id : union(from.edges(), to.edges())) {
      check.edge(id, from.edges().get(id), to.edges().get(id));
    }
  }

  private void vertex(VertexId id, Map<String, Object> was, Map<String, Object> is) {
    int vertex = Graphs.find(is == null ? before : after, id);
    assertThat(whileBeforeLasts(before.hasVertex(vertex), after.hasVertex(vertex)))
        .containsExactly(was != null, is != null);
    assertThat(whileBeforeLasts(before.vertexId(vertex), after.vertexId(vertex))).containsOnly(id);
    Name label = Name.of(id.label());
    long mask = difference(was, is);
    expect(List.of(vertex, label), mask);
    expect(List.of(vertex, Keys.vertexId(label, id.id())), mask & Keys.EXISTENCE);
  }

  private void edge(EdgeId id, Map<String, Object> was, Map<String, Object> is) {
    long mask = difference(was, is);
    if (mask == 0) {
      return;
    }
    Snapshot holder = is == null ? before : after;
    int from = Graphs.find(holder, id.from());
    int to = Graphs.find(holder, id.to());
    Name type = Name.of(id.type());
    long edge =
        Graphs.edges(holder.edgesBetween(from, type, to, new Cursor())).stream()
            .filter(candidate -> holder.key(candidate).equals(id.key()))
            .findFirst()
            .orElseThrow();
    assertThat(whileBeforeLasts(before.hasEdge(edge), after.hasEdge(edge)))
        .containsExactly(was != null, is != null);
    assertThat(whileBeforeLasts(before.edgeId(edge), after.edgeId(edge))).containsOnly(id);
    assertThat(Keys.concernsEdges(Keys.edges(from, type, OUT))).isTrue();
    expect(edge, mask);
  }

  /**
   * What both revisions told of a handle. One from the earlier revision may stand for something
   * else once that has left history, and this then throws {@code compacted}.
   */
  private <T> List<T> whileBeforeLasts(T atBefore, T atAfter) {
    var _ = after.at(before.revision());
    return List.of(atBefore, atAfter);
  }

  private long difference(Map<String, Object> was, Map<String, Object> is) {
    long mask = (was == null) == (is == null) ? 0 : Keys.EXISTENCE;
    for (String name : union(orEmpty(was), orEmpty(is))) {
      if (!Objects.equals(orEmpty(was).get(name), orEmpty(is).get(name))) {
        mask |= after.mask(Name.of(name));
      }
    }
    return mask;
  }

  private void expect(Object subject, long mask) {
    assertThat(reported.masks.getOrDefault(subject, 0L) & mask).isEqualTo(mask);
  }

  private static Map<String, Object> orEmpty(Map<String, Object> properties) {
    return properties == null ? Map.of() : properties;
  }

  private static <K> Set<K> union(Map<K, ?> first, Map<K, ?> second) {
    Set<K> keys = new HashSet<>(first.keySet());
    keys.addAll(second.keySet());
    return keys;
  }
}
