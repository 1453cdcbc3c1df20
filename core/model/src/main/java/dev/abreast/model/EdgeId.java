package dev.abreast.model;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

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

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EdgeId that
        && from.equals(that.from)
        && to.equals(that.to)
        && type.equals(that.type)
        && key.equals(that.key);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * (31 * from.hashCode() + type.hashCode()) + to.hashCode()) + key.hashCode();
  }
}
