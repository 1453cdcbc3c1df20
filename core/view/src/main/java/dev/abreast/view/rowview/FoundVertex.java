package dev.abreast.view.rowview;

import dev.abreast.cypher.value.VertexHandle;
import dev.abreast.graph.store.RecordReader;
import dev.abreast.model.VertexId;
import org.jspecify.annotations.Nullable;

/** A vertex that an evaluation has come to. It is good only for as long as that frame is open. */
final class FoundVertex implements VertexHandle {
  private static final int NOT_LOADED = Integer.MIN_VALUE;

  final int vertex;
  final Site site;

  /** Whether the watch of its site has been noted. */
  boolean isWatched;

  private final RowFrame frame;
  private int record = NOT_LOADED;
  private @Nullable VertexId id;

  FoundVertex(RowFrame frame, int vertex, Site site) {
    this.frame = frame;
    this.vertex = vertex;
    this.site = site;
  }

  int record() {
    if (record == NOT_LOADED) {
      record = frame.records.load(vertex);
    }
    return record;
  }

  boolean isThere() {
    return record() != RecordReader.ABSENT;
  }

  @Override
  public VertexId id() {
    if (id == null) {
      id = frame.graph.vertexId(vertex);
    }
    return id;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FoundVertex that && vertex == that.vertex;
  }

  @Override
  public int hashCode() {
    return vertex;
  }
}
