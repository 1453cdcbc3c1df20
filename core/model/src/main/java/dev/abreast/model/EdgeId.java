package dev.abreast.model;

/**
 * Names an edge.
 *
 * @param key tells parallel edges apart; empty for an edge that has none
 */
public record EdgeId(VertexId from, String type, VertexId to, String key) {
  public EdgeId(VertexId from, String type, VertexId to) {
    this(from, type, to, "");
  }
}
