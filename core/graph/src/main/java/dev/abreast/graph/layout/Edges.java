package dev.abreast.graph.layout;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Scale;

/**
 * Edge handles. Most edges have no record of their own: their handle is their type and both ends,
 * packed. One that has a key, or whose numbers don't fit, is an {@link Entity}, and its handle
 * holds that cell.
 */
public final class Edges {
  private static final int VERTEX_BITS = 28;
  private static final int MAX_PACKED_VERTEX = (1 << VERTEX_BITS) - 1;
  private static final int TYPE_SHIFT = 2 * VERTEX_BITS;

  /** In the place of the type, marks an edge that has a cell. */
  private static final int HAS_CELL = 127;

  private static final int PACKED_TYPES = Scale.of(HAS_CELL, 2);
  private static final int PACKED_VERTICES = Scale.of(1 << VERTEX_BITS, 1 << 4);

  /** Starts an edge's identity. A vertex's starts with its label's number plus one. */
  public static final int IDENTITY_MARK = 0;

  private Edges() {}

  public static boolean canPack(int from, int type, int to) {
    return type < PACKED_TYPES && (from | to) < PACKED_VERTICES;
  }

  public static long pack(int from, int type, int to) {
    return (long) type << TYPE_SHIFT | (long) from << VERTEX_BITS | to;
  }

  public static long ofCell(int cell) {
    return (long) HAS_CELL << TYPE_SHIFT | cell;
  }

  /** The edge that an entry in one of a vertex's lists stands for. */
  public static long inList(int nearEnd, int type, boolean isOutgoing, int farEnd, int cell) {
    if (cell != 0) {
      return ofCell(cell);
    }
    return isOutgoing ? pack(nearEnd, type, farEnd) : pack(farEnd, type, nearEnd);
  }

  /** The edge's cell, or 0 if it is packed. */
  public static int cell(long edge) {
    return packedType(edge) == HAS_CELL ? (int) edge : 0;
  }

  public static int packedType(long edge) {
    return (int) (edge >>> TYPE_SHIFT);
  }

  public static int packedFrom(long edge) {
    return (int) (edge >>> VERTEX_BITS) & MAX_PACKED_VERTEX;
  }

  public static int packedTo(long edge) {
    return (int) edge & MAX_PACKED_VERTEX;
  }

  /** Starts the identity of an edge that has a cell. Its sized key follows. */
  public static Bytes startIdentity(int from, int type, int to, Bytes out) {
    return out.clear().writeByte(IDENTITY_MARK).writeVarint(from).writeVarint(type).writeVarint(to);
  }
}
