package dev.abreast.model;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A vertex as a query returns it. The id is not among the properties.
 *
 * @param otherLabels those besides the one in its id, sorted
 */
public record Vertex(VertexId id, Map<String, Object> properties, List<String> otherLabels) {
  public Vertex(VertexId id, Map<String, Object> properties) {
    this(id, properties, List.of());
  }

  /** All its labels, with the one that names it first. */
  public List<String> labels() {
    return Stream.concat(Stream.of(id.label()), otherLabels.stream()).toList();
  }
}
