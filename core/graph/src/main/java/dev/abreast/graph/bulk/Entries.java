package dev.abreast.graph.bulk;

import dev.abreast.graph.layout.EdgeLists;

/**
 * The keys under which changes are sorted into the order of the vertices' records.
 *
 * <p>A vertex's puts come first. Their payload is its sized identity, which only the first one
 * fills in, and an {@linkplain Edits edit}. The entries of its {@link EdgeLists} follow, with their
 * keys in the tree as subkeys. An outgoing one has an edit as its payload.
 */
final class Entries {
  /** The bits of a key that tell a vertex's lists apart. */
  static final int LIST_BITS = 18;

  private Entries() {}

  static long ofPut(int vertex) {
    return (long) vertex << LIST_BITS;
  }

  static long ofList(int vertex, int code) {
    return ofPut(vertex) + code + 1;
  }

  static int vertex(long key) {
    return (int) (key >>> LIST_BITS);
  }

  static int code(long key) {
    return ((int) key & ((1 << LIST_BITS) - 1)) - 1;
  }
}
