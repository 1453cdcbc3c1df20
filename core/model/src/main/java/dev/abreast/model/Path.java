package dev.abreast.model;

import java.util.List;

/** A path as a query returns it: one more vertex than edges, in the order walked. */
public record Path(List<Vertex> vertices, List<Edge> edges) {}
