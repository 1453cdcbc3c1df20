package dev.abreast.model;

import java.util.Map;

/** A vertex as a query returns it. The id is not among the properties. */
public record Vertex(VertexId id, Map<String, Object> properties) {}
