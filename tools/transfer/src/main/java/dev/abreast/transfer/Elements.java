package dev.abreast.transfer;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads the vertices and edges of one revision by their ids. */
record Elements(Snapshot snapshot) {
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

  @Nullable State of(VertexId id) {
    int vertex = find(id);
    return vertex == Snapshot.NONE
        ? null
        : new State(snapshot.vertexProperties(vertex), new TreeSet<>(snapshot.otherLabels(vertex)));
  }

  @Nullable State of(EdgeId id) {
    for (Cursor edges = parallelTo(id); edges.next(); ) {
      if (snapshot.key(edges.edge()).equals(id.key())) {
        return new State(snapshot.edgeProperties(edges.edge()), Set.of());
      }
    }
    return null;
  }

  /** How many properties the edges with the same ends and type have together. */
  long propertiesParallelTo(EdgeId id) {
    long count = 0;
    for (Cursor edges = parallelTo(id); edges.next(); ) {
      count += snapshot.edgeProperties(edges.edge()).size();
    }
    return count;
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

  private Cursor parallelTo(EdgeId id) {
    int from = find(id.from());
    int to = find(id.to());
    return from == Snapshot.NONE || to == Snapshot.NONE
        ? new Cursor().openNothing()
        : snapshot.edgesBetween(from, Name.ofAny(id.type()), to, new Cursor());
  }

  private int find(VertexId id) {
    return snapshot.findVertex(Name.ofAny(id.label()), id.id());
  }
}
