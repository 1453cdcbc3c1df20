package dev.abreast.graph;

import static dev.abreast.graph.Hashes.combine;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names the things that a reader can wait on. {@link Graph#changes} reports a key, with a detail,
 * whenever what it names changes. A write that leaves a value as it was touches nothing.
 *
 * <p>Keys are well-mixed 64-bit hashes, and work for names and ids that no graph holds yet. Two may
 * collide, so a reader checks each detail against a snapshot.
 */
public final class Keys {
  private enum Kind {
    VERTEX_PROPERTY,
    EDGE_PROPERTY,
    OUT_EDGES,
    IN_EDGES,
    VERTEX,
    LABEL,
    INDEX_VALUE
  }

  private Keys() {}

  /**
   * One property of a vertex. Deleting the vertex touches each property that it had. The detail is
   * the vertex.
   */
  public static long vertexProperty(int vertex, Name property) {
    return key(Kind.VERTEX_PROPERTY, vertex, property);
  }

  /** Any property of a vertex. The detail is the vertex. */
  public static long vertexProperties(int vertex) {
    return key(Kind.VERTEX_PROPERTY, vertex, null);
  }

  /**
   * One property of an edge. Making or removing the edge touches each property that it has. The
   * detail is the edge.
   */
  public static long edgeProperty(long edge, Name property) {
    return key(Kind.EDGE_PROPERTY, edge, property);
  }

  /** Any property of an edge. The detail is the edge. */
  public static long edgeProperties(long edge) {
    return key(Kind.EDGE_PROPERTY, edge, null);
  }

  /**
   * Which edges a vertex has of one type, or of any type if that is null. The detail is the edge
   * that came or went.
   */
  public static long edges(int vertex, @Nullable Name type, Direction direction) {
    return key(direction == Direction.OUT ? Kind.OUT_EDGES : Kind.IN_EDGES, vertex, type);
  }

  /** Whether the vertex with this label and id exists. The detail is the vertex. */
  public static long vertex(Name label, Object id) {
    return key(Kind.VERTEX, hashOfValue(id), label);
  }

  /**
   * Which vertices have a label, or exist at all if that is null. The detail is the vertex that
   * came or went.
   */
  public static long label(@Nullable Name label) {
    return key(Kind.LABEL, 0, label);
  }

  /**
   * Which vertices of a label have this value, where 5 equals 5.0. It is reported after any
   * revision whose snapshot {@linkplain Snapshot#hasIndex has the index}. The detail is the vertex
   * that came or went.
   */
  public static long indexValue(Name label, Name property, Object value) {
    return key(Kind.INDEX_VALUE, combine(property.hash(), hashOfValue(value)), label);
  }

  @SuppressWarnings("EnumOrdinal") // Keys are never stored, so any distinct numbers serve.
  private static long key(Kind kind, long subject, @Nullable Name name) {
    return combine((name == null ? 0 : name.hash()) + kind.ordinal(), subject);
  }

  /** Values that are equal in Cypher have the same hash. */
  private static long hashOfValue(@Nullable Object value) {
    return switch (value) {
      case Long number -> number;
      case Double number ->
          number == Math.rint(number) ? number.longValue() : Double.doubleToLongBits(number);
      case String text -> {
        long hash = text.length();
        for (int i = 0; i < text.length(); i++) {
          hash = combine(hash, text.charAt(i));
        }
        yield hash;
      }
      case Boolean truth -> combine(0, truth.hashCode());
      case List<?> list -> {
        long hash = list.size();
        for (Object element : list) {
          hash = combine(hash, hashOfValue(element));
        }
        yield hash;
      }
      case null, default -> 0;
    };
  }
}
