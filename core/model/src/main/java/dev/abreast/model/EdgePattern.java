package dev.abreast.model;

import org.jspecify.annotations.Nullable;

/** Matches edges. One end may be null for "any", and a null key matches every parallel edge. */
public record EdgePattern(
    @Nullable VertexId from, String type, @Nullable VertexId to, @Nullable String key)
    implements Target {
  public EdgePattern {
    if (from == null && to == null) {
      throw new IllegalArgumentException("an edge pattern needs at least one end");
    }
  }

  public EdgePattern(@Nullable VertexId from, String type, @Nullable VertexId to) {
    this(from, type, to, null);
  }
}
