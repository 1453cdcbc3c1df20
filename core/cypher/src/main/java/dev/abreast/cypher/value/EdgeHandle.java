package dev.abreast.cypher.value;

import dev.abreast.model.EdgeId;

/** An edge in a running query. */
public non-sealed interface EdgeHandle extends Entity {
  EdgeId id();

  VertexHandle from();

  VertexHandle to();
}
