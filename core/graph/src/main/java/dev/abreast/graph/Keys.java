package dev.abreast.graph;

import static dev.abreast.graph.memory.Hashes.combine;

import dev.abreast.graph.layout.LongValue;
import dev.abreast.graph.memory.Hashes;
import dev.abreast.graph.memory.KeyedHash;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.CompoundType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names the things that a reader can wait on. A change to one comes with a mask of the aspects that
 * it touched: {@link #EXISTENCE}, and {@linkplain Snapshot#mask one bit for each property}.
 * Something that comes or goes also touches each property that it has. A write that leaves a value
 * as it was touches nothing.
 *
 * <p>Keys are well-mixed 64-bit hashes, and work for names and ids that no graph holds yet. Keys
 * and bits may collide, so a reader checks each detail against a snapshot.
 */
public final class Keys {
  /** The aspect of being made or removed. */
  public static final long EXISTENCE = 1;

  /** Every aspect but {@link #EXISTENCE}. */
  public static final long ALL_PROPERTIES = ~EXISTENCE;

  /** In the middle, as hash tables take a key's high or low bits. */
  private static final long OF_EDGES = 1L << 31;

  private static final int SHRUNK_BITS = 5;

  public static final int FAMILIES = 1 << 10;
  private static final int FAMILY_SHIFT = 21;
  private static final long FAMILY_BITS = (FAMILIES - 1L) << FAMILY_SHIFT;

  private enum Kind {
    VERTEX,
    OUT_EDGES,
    IN_EDGES,
    VERTEX_ID,
    LABEL,
    INDEX_VALUE,
    BETWEEN,
    TYPE
  }

  private Keys() {}

  /** One vertex: its existence and its properties. The detail is the vertex. */
  public static long vertex(int vertex) {
    return key(Kind.VERTEX, vertex, null);
  }

  /**
   * The vertices with a label, or all if that is null: their existence and their properties. The
   * detail is the vertex.
   */
  public static long label(@Nullable Name label) {
    return key(Kind.LABEL, 0, label);
  }

  /**
   * A vertex's edges of one type, or of any if that is null: their existence and their properties.
   * The detail is the edge.
   */
  public static long edges(int vertex, @Nullable Name type, Direction direction) {
    return key(direction == Direction.OUT ? Kind.OUT_EDGES : Kind.IN_EDGES, vertex, type);
  }

  /** The existence of a vertex with this id, and this label or any. The detail is the vertex. */
  public static long vertexId(@Nullable Name label, Object id) {
    return key(Kind.VERTEX_ID, hashOfValue(id), label);
  }

  /** Which vertices of a label have this value, where 5 equals 5.0. The detail is the vertex. */
  public static long indexValue(Name label, Name property, Object value) {
    return key(Kind.INDEX_VALUE, combine(property.hash(), hashOfValue(value)), label);
  }

  /** The edges from one vertex to another, of one type or of any. The detail is the edge. */
  public static long between(int from, @Nullable Name type, int to) {
    return key(Kind.BETWEEN, ((long) from << Integer.SIZE) | to, type);
  }

  /** All edges of one type, or of any if that is null. The detail is the edge. */
  public static long type(@Nullable Name type) {
    return key(Kind.TYPE, 0, type);
  }

  /** Another key for each seed, whose detail is of the same kind. No commit touches it. */
  public static long variant(long key, long seed) {
    long hash = Scale.hash(combine(seed, key), SHRUNK_BITS) & ~(FAMILY_BITS | OF_EDGES);
    return hash | (((family(key) + seed) << FAMILY_SHIFT) & FAMILY_BITS) | (key & OF_EDGES);
  }

  /** A number below {@link #FAMILIES}, which is the same for all keys of one kind and name. */
  public static int family(long key) {
    return (int) (key >>> FAMILY_SHIFT) & (FAMILIES - 1);
  }

  /**
   * Whether the key is one of {@link #edges}, {@link #between} or {@link #type}, so that its detail
   * is an edge. This is exact.
   */
  public static boolean concernsEdges(long key) {
    return (key & OF_EDGES) != 0;
  }

  /** The bit of the property with this number in the graph's dictionary. */
  public static long bit(int property) {
    return 2L << (property % (Long.SIZE - 1));
  }

  @SuppressWarnings("EnumOrdinal") // Keys are never stored, so any distinct numbers serve.
  private static long key(Kind kind, long subject, @Nullable Name name) {
    long family = (name == null ? 0 : name.hash()) + kind.ordinal();
    long hash = Scale.hash(combine(family, subject), SHRUNK_BITS) & ~(FAMILY_BITS | OF_EDGES);
    boolean ofEdges =
        kind == Kind.OUT_EDGES
            || kind == Kind.IN_EDGES
            || kind == Kind.BETWEEN
            || kind == Kind.TYPE;
    return hash | ((family << FAMILY_SHIFT) & FAMILY_BITS) | (ofEdges ? OF_EDGES : 0);
  }

  /** Values that are equal in Cypher have the same hash. */
  public static long hashOfValue(@Nullable Object value) {
    return hashOfValue(value, 0);
  }

  /** The same, but whoever doesn't know the seed can't find many values that share a hash. */
  public static long hashOfValue(@Nullable Object value, long seed) {
    return switch (value) {
      case Long number -> number;
      case Double number ->
          number == Math.rint(number) && number >= -0x1p63 && number < 0x1p63
              ? number.longValue()
              : Double.doubleToLongBits(number) + seed;
      case String text -> {
        // With a list's start, whatever the seed, a list of its characters would have its hash.
        long hash = Long.reverse(seed) + text.length();
        for (int i = 0; i < text.length(); i++) {
          hash = combine(hash, text.charAt(i));
        }
        yield hash;
      }
      case Boolean truth -> combine(seed, truth.hashCode());
      case List<?> list -> {
        long hash = seed + list.size();
        for (Object element : list) {
          hash = combine(hash, hashOfValue(element, seed));
        }
        yield hash;
      }
      case LongValue known -> known.hash(seed);
      case null, default -> {
        CompoundType type = CompoundType.of(value);
        // No stored value equals any other.
        yield seed + (value == null || type == null ? 0 : hashOfValue(type.parts(value), seed));
      }
    };
  }

  /**
   * A keyed hash of the values that make a {@linkplain Axis#GROUP group}, where null is one too.
   */
  public static long hashOfGroup(List<? extends @Nullable Object> values) {
    long hash = KeyedHash.KEY;
    for (Object value : values) {
      // By itself, null has the hash of 0.
      long own = value == null ? combine(~KeyedHash.KEY, 1) : hashOfValue(value, KeyedHash.KEY);
      hash = Hashes.combine(hash, own);
    }
    return hash;
  }
}
