package dev.abreast.view.rowview;

import dev.abreast.cypher.value.EdgeHandle;
import dev.abreast.model.EdgeId;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/** An edge that an evaluation has come to. It is good only for as long as that frame is open. */
final class FoundEdge implements EdgeHandle {
  final long edge;

  /** That of the list in which it was found, which is watched already. */
  final Site site;

  private final RowFrame frame;

  FoundEdge(RowFrame frame, long edge, Site site) {
    this.frame = frame;
    this.edge = edge;
    this.site = site;
  }

  @Override
  public EdgeId id() {
    return frame.graph.edgeId(edge);
  }

  @Override
  public FoundVertex from() {
    return new FoundVertex(frame, frame.graph.from(edge), frame.plan.anyProperty);
  }

  @Override
  public FoundVertex to() {
    return new FoundVertex(frame, frame.graph.to(edge), frame.plan.anyProperty);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FoundEdge that && edge == that.edge;
  }

  @Override
  public int hashCode() {
    return (int) HashCommon.mix(edge);
  }
}
