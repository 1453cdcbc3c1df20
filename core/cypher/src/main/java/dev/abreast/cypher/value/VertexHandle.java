package dev.abreast.cypher.value;

import dev.abreast.model.VertexId;

/** A vertex in a running query. */
public non-sealed interface VertexHandle extends Entity {
  VertexId id();
}
