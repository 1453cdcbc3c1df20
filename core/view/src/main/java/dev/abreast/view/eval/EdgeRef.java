package dev.abreast.view.eval;

import dev.abreast.cypher.value.EdgeHandle;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.EdgeId;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/** An edge as a value. One that a query only walks along stays a bare {@code Long}. */
public record EdgeRef(long edge, int fromVertex, Name typeName, int toVertex, EdgeId id)
    implements EdgeHandle {
  public static EdgeRef of(Snapshot graph, long edge) {
    return new EdgeRef(
        edge, graph.from(edge), graph.type(edge), graph.to(edge), graph.edgeId(edge));
  }

  @Override
  public VertexRef from() {
    return new VertexRef(fromVertex, id.from());
  }

  @Override
  public VertexRef to() {
    return new VertexRef(toVertex, id.to());
  }

  /** A key that is touched when its properties change. */
  long watchKey() {
    return Keys.edges(fromVertex, typeName, Direction.OUT);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EdgeRef ref && edge == ref.edge && id.equals(ref.id);
  }

  @Override
  public int hashCode() {
    return (int) HashCommon.mix(edge);
  }
}
