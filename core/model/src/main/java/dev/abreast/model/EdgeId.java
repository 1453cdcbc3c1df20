package dev.abreast.model;

import java.util.Comparator;

/**
 * Names an edge.
 *
 * @param key tells parallel edges apart; empty for an edge that has none
 */
public record EdgeId(VertexId from, String type, VertexId to, String key)
    implements Comparable<EdgeId> {
  private static final Comparator<EdgeId> ORDER =
      Comparator.comparing(EdgeId::from)
          .thenComparing(EdgeId::to)
          .thenComparing(EdgeId::type)
          .thenComparing(EdgeId::key);

  public EdgeId(VertexId from, String type, VertexId to) {
    this(from, type, to, "");
  }

  /** As {@link VertexId#compareTo}. */
  @Override
  public int compareTo(EdgeId other) {
    return ORDER.compare(this, other);
  }
}
