package dev.abreast.model;

/**
 * Names a vertex.
 *
 * @param id a {@code Long} or a {@code String}; 17 and "17" differ
 */
public record VertexId(String label, Object id) implements Target {
  public VertexId {
    if (id instanceof Integer number) {
      id = number.longValue();
    }
    if (!(id instanceof Long || id instanceof String)) {
      throw new IllegalArgumentException("a vertex id is a string or an integer, not " + id);
    }
  }

  /** As messages show it: {@code ["Truck",17]}. */
  @Override
  public String toString() {
    return "[\"" + label + "\"," + (id instanceof String ? "\"" + id + "\"" : id) + "]";
  }
}
