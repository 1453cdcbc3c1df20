package dev.abreast.oracle;

import dev.abreast.cypher.value.EdgeHandle;
import dev.abreast.cypher.value.Entity;
import dev.abreast.cypher.value.GraphReader;
import dev.abreast.cypher.value.VertexHandle;
import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Vertices and edges in the naive evaluator are simply their ids. */
record Handles(NaiveGraph graph) implements GraphReader {
  record OfVertex(VertexId id) implements VertexHandle {}

  record OfEdge(EdgeId id) implements EdgeHandle {
    @Override
    public VertexHandle from() {
      return new OfVertex(id.from());
    }

    @Override
    public VertexHandle to() {
      return new OfVertex(id.to());
    }
  }

  List<OfVertex> vertices() {
    return graph.vertices().keySet().stream().map(OfVertex::new).toList();
  }

  List<OfEdge> edges() {
    return graph.edges().keySet().stream().map(OfEdge::new).toList();
  }

  @Override
  public @Nullable Object property(Entity entity, String name) {
    return properties(entity).get(name);
  }

  @Override
  public Map<String, Object> properties(Entity entity) {
    return Objects.requireNonNull(
        switch (entity) {
          case VertexHandle vertex -> graph.vertices().get(vertex.id());
          case EdgeHandle edge -> graph.edges().get(edge.id());
        });
  }

  @Override
  public List<String> otherLabels(VertexHandle vertex) {
    return graph.otherLabels().getOrDefault(vertex.id(), List.of());
  }
}
