package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.VertexId;
import dev.abreast.transfer.Elements.Adjacency;
import dev.abreast.transfer.Elements.State;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one revision changed, with the earlier values. It leaves out the bookmarks of updates. */
final class Diff {
  final Map<VertexId, Edit> vertices = new LinkedHashMap<>();
  final Map<EdgeId, Edit> edges = new LinkedHashMap<>();

  /** The graph must still have the revision before. */
  Diff(Graph graph, long revision) {
    this(graph, revision, _ -> true);
  }

  /** The same for some elements, which must include the ends of their edges. */
  Diff(Graph graph, long revision, Predicate<Object> isWanted) {
    Elements before = new Elements(graph.pin(revision - 1));
    Elements after = new Elements(graph.pin(revision));
    for (Change change : graph.effectsOf(revision)) {
      Object element = elementOf(change);
      if (!isWanted.test(element)) {
        continue;
      }
      if (element instanceof EdgeId edge) {
        put(edges, edge, before.of(edge), after.of(edge));
      } else if (element instanceof VertexId id && !id.label().equals(UpdateBookmark.LABEL)) {
        put(vertices, id, before.of(id), after.of(id));
      }
      if (change instanceof Change.Delete(VertexId id)) {
        for (Direction direction : Elements.DIRECTIONS) {
          before.edges(new Adjacency(id, null, direction), Integer.MAX_VALUE).stream()
              .filter(isWanted)
              .forEach(edge -> put(edges, edge, before.of(edge), after.of(edge)));
        }
      }
    }
  }

  private static Object elementOf(Change effect) {
    return switch (effect) {
      case Change.Put(VertexId id, _) -> id;
      case Change.Delete(VertexId id) -> id;
      case Change.Link(EdgeId id, _) -> id;
      case Change.Unlink(EdgePattern(var from, var type, var to, var key)) ->
          new EdgeId(requireNonNull(from), type, requireNonNull(to), requireNonNull(key));
      case Change.Cypher _ -> throw new IllegalStateException("an effect is no statement");
    };
  }

  boolean isEmpty() {
    return vertices.isEmpty() && edges.isEmpty();
  }

  /** The vertices come first. */
  void forEach(BiConsumer<Object, Edit> action) {
    vertices.forEach(action);
    edges.forEach(action);
  }

  private static <K> void put(
      Map<K, Edit> edits, K id, @Nullable State before, @Nullable State after) {
    if (!Objects.equals(before, after)) {
      edits.put(id, Edit.between(before, after));
    }
  }
}
