package dev.abreast.cypher.value;

import dev.abreast.model.EdgeId;

/** An edge in a running query. */
public non-sealed interface EdgeHandle extends Entity {
  EdgeId id();

  VertexHandle from();

  VertexHandle to();

  /** Tells an edge from one with the same id that its statement deleted before creating it. */
  default int life() {
    return 0;
  }
}
