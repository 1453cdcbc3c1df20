package dev.abreast.view.eval;

import dev.abreast.cypher.value.VertexHandle;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.VertexId;
import org.jspecify.annotations.Nullable;

/**
 * A vertex as a value. It carries its id, so that it sorts with no snapshot at hand. A vertex that
 * a query only walks through stays a bare {@code Integer}.
 */
public record VertexRef(int vertex, VertexId id) implements VertexHandle {
  public static VertexRef of(Snapshot graph, int vertex) {
    return new VertexRef(vertex, graph.vertexId(vertex));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof VertexRef ref && vertex == ref.vertex && id.equals(ref.id);
  }

  @Override
  public int hashCode() {
    return vertex;
  }
}
