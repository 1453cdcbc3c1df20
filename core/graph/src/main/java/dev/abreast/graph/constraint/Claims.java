package dev.abreast.graph.constraint;

import dev.abreast.graph.Keys;
import dev.abreast.graph.tree.TreeNode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/** The keys that a step's touched elements have, each as its hash and the touch. */
final class Claims {
  /** What one takes on the heap at most, while the list grows. */
  static final int BYTES_EACH = 20;

  private static final int KEPT_ROOM = 256;

  private final LongArrayList claims = new LongArrayList();

  /** The hash of a key under the constraint with this number. */
  static int hashOf(int number, List<Object> key) {
    return ((int) Keys.hashOfGroup(key) + number) & Integer.MAX_VALUE;
  }

  void add(int hash, int touch) {
    claims.add(TreeNode.key(hash, touch));
  }

  int size() {
    return claims.size();
  }

  /** Sorts them by hash, and then by touch. */
  void sort() {
    claims.unstableSort(null);
  }

  /** The hash at a place, or -1 before the first. */
  int hashAt(int place) {
    return place < 0 ? -1 : TreeNode.high(claims.getLong(place));
  }

  int touchAt(int place) {
    return (int) claims.getLong(place);
  }

  /** Once they are sorted: the last place whose hash is at most this, or -1. */
  int lastUpTo(int hash) {
    return -2
        - Arrays.binarySearch(claims.elements(), 0, size(), TreeNode.key(hash, Integer.MAX_VALUE));
  }

  void clear() {
    claims.clear();
    claims.trim(KEPT_ROOM);
  }
}
