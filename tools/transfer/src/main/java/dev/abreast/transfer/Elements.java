package dev.abreast.transfer;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.VertexId;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads the vertices and edges of one revision by their ids. */
final class Elements {
  /** What a vertex or an edge holds. The labels are those besides the first. */
  record State(Map<String, Object> properties, Set<String> labels) {}

  /** A vertex's edges in one direction, of one type or of all. */
  record Adjacency(VertexId vertex, @Nullable String type, Direction direction) {
    static Adjacency of(EdgeId edge, Direction direction) {
      return new Adjacency(
          direction == Direction.OUT ? edge.from() : edge.to(), edge.type(), direction);
    }
  }

  static final Direction[] DIRECTIONS = {Direction.OUT, Direction.IN};

  private static final int FEW_PARALLEL = 16;

  private final Snapshot snapshot;

  /** Nothing finds an edge by its key, so many parallel ones are read only once. */
  private final Map<EdgePattern, Map<String, State>> manyParallel = new HashMap<>();

  Elements(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  @Nullable State of(VertexId id) {
    int vertex = find(id);
    return vertex == Snapshot.NONE
        ? null
        : new State(snapshot.vertexProperties(vertex), new TreeSet<>(snapshot.otherLabels(vertex)));
  }

  boolean has(VertexId id) {
    return find(id) != Snapshot.NONE;
  }

  @Nullable State of(EdgeId id) {
    return parallelTo(id).get(id.key());
  }

  /** The edges with the same ends and type, by key. */
  Map<String, State> parallelTo(EdgeId id) {
    var pair = new EdgePattern(id.from(), id.type(), id.to());
    Map<String, State> known = manyParallel.get(pair);
    if (known != null) {
      return known;
    }
    Map<String, State> found = new HashMap<>();
    int from = find(id.from());
    int to = find(id.to());
    if (from != Snapshot.NONE && to != Snapshot.NONE) {
      Cursor edges = snapshot.edgesBetween(from, Name.ofAny(id.type()), to, new Cursor());
      while (edges.next()) {
        State state = new State(snapshot.edgeProperties(edges.edge()), Set.of());
        found.put(snapshot.key(edges.edge()), state);
      }
    }
    if (found.size() > FEW_PARALLEL) {
      manyParallel.put(pair, found);
    }
    return found;
  }

  /** At most so many of them. */
  Set<EdgeId> edges(Adjacency of, int limit) {
    Set<EdgeId> found = new LinkedHashSet<>();
    int vertex = find(of.vertex);
    if (vertex != Snapshot.NONE) {
      Name type = of.type == null ? null : Name.ofAny(of.type);
      Cursor edges = snapshot.edges(vertex, type, of.direction, new Cursor());
      while (found.size() < limit && edges.next()) {
        found.add(snapshot.edgeId(edges.edge()));
      }
    }
    return found;
  }

  private int find(VertexId id) {
    return snapshot.findVertex(Name.ofAny(id.label()), id.id());
  }
}
