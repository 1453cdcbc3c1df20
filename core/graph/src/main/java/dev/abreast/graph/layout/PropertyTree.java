package dev.abreast.graph.layout;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.tree.TreeNode;
import dev.abreast.graph.tree.TreeWalk;
import dev.abreast.graph.version.Cells;

/**
 * Walks {@link Properties} that are kept apart, so that reading or writing one costs nothing for
 * the others: a B-tree whose keys are their names' numbers, and whose fields hold one each.
 */
final class PropertyTree {
  /** Enough for a number, or for the length of any other value. */
  private static final int START_BYTES = 32;

  final Cells parts;

  private final TreeWalk walk = new TreeWalk();
  private final Properties one = new Properties();
  private long position;

  PropertyTree(Cells parts) {
    this.parts = parts;
  }

  /** Goes to before the properties numbered from {@code first} up to and with {@code last}. */
  PropertyTree open(int root, long position, int first, int last) {
    this.position = position;
    walk.open(parts, root, position, TreeNode.key(first, 0), TreeNode.key(last, 0));
    return this;
  }

  void release() {
    one.release();
  }

  boolean next() {
    return walk.next();
  }

  int number() {
    return TreeNode.high(walk.key());
  }

  /** The current property's length. It copies no more than its start. */
  int length() {
    if (position == Cells.NEWEST || cell() == 0) {
      return Properties.lengthOfField(walk.field(), parts);
    }
    // By now the cell may hold something else, so its own length says nothing.
    Bytes in = readStart(START_BYTES).first();
    Properties.skipOne(in);
    return in.at;
  }

  /** The cell that holds the current property, or 0 if it is short. */
  int cell() {
    return Properties.cellOfField(walk.field());
  }

  /** Reads the current property, of which no more than this many bytes are then of use. */
  Properties readStart(int maxBytes) {
    return one.open(walk.field(), parts, position, maxBytes);
  }

  /** Reads the current property. */
  Properties read() {
    return walk.properties(parts, position, one);
  }
}
