package dev.abreast.cypher.value;

import java.util.List;

/** A path in a running query: one more vertex than edges, in the order walked. */
public record PathValue(List<VertexHandle> vertices, List<EdgeHandle> edges) {}
