package dev.abreast.model;

import org.jspecify.annotations.Nullable;

/**
 * Names a vertex.
 *
 * @param id a {@code Long} or a {@code String}; 17 and "17" differ
 */
public record VertexId(String label, Object id) implements Target, Comparable<VertexId> {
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

  /** An order that means nothing. With it, ids that share a hash make a tree in a map. */
  @Override
  public int compareTo(VertexId other) {
    int order = label.compareTo(other.label);
    if (order != 0) {
      return order;
    }
    if (id instanceof Long number) {
      return other.id instanceof Long second ? number.compareTo(second) : -1;
    }
    return other.id instanceof String second ? ((String) id).compareTo(second) : 1;
  }

  // These two are hot, and the generated ones go through method handles that often stay calls.

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof VertexId that
            && (id instanceof Long number ? number.equals(that.id) : ((String) id).equals(that.id))
            && label.equals(that.label));
  }

  @Override
  public int hashCode() {
    return 31 * label.hashCode()
        + (id instanceof Long number ? number.hashCode() : ((String) id).hashCode());
  }
}
