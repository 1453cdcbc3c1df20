package dev.abreast.graph.layout;

import dev.abreast.graph.Direction;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.tree.TreeNode;
import dev.abreast.graph.tree.TreeWalk;
import dev.abreast.graph.version.Cells;

/**
 * Steps through the edge lists of a vertex's record, which follow its {@linkplain Properties
 * field}.
 *
 * <p>There is one list for each type and direction in use, in order of {@link #code}. A list is a
 * B-tree whose keys are the far end and the edge's cell, if it has one. Edge properties are in the
 * outgoing list. The record holds a small tree itself, after its length, and a large one as a
 * length of 0 and the root's cell.
 */
public final class EdgeLists {
  /** A list that outgrows this moves to cells, and its changes then leave the vertex alone. */
  public static final int MAX_BYTES_IN_RECORD = Scale.of(48, 12);

  private final Bytes record;

  /** Where the current list starts, or where the list that was sought belongs. */
  public int start;

  public int end;
  public int code;

  /** Where the tree or its root's cell starts. */
  public int treeAt;

  /** The root's cell, or 0 if the tree is in the record. */
  public int root;

  public EdgeLists(Entity vertex) {
    this.record = vertex.bytes;
  }

  public static int code(int type, Direction direction) {
    return type * 2 + (direction == Direction.OUT ? 0 : 1);
  }

  /** The code of the list that holds the same edges at their far ends. */
  public static int reverse(int code) {
    return code ^ 1;
  }

  /** Appends a list whose only leaf is in the record. */
  public static void writeLeaf(int code, Bytes leaf, Bytes out) {
    out.writeVarint(code).writeByte(leaf.length).write(leaf);
  }

  /** Appends a list whose tree is in cells. */
  public static void writeRoot(int code, int root, Bytes out) {
    out.writeVarint(code).writeByte(0).writeInt(root);
  }

  public static int typeOf(int code) {
    return code >>> 1;
  }

  public static boolean isOutgoing(int code) {
    return (code & 1) == 0;
  }

  public boolean isOutgoing() {
    return isOutgoing(code);
  }

  public int type() {
    return typeOf(code);
  }

  /**
   * Goes to before the first list of the record that {@code vertex} now holds. An edge's has none.
   */
  public EdgeLists rewind(Entity vertex) {
    if (vertex.isVertex()) {
      Properties.skipField(vertex.body());
      end = record.at;
    } else {
      end = record.length;
    }
    return this;
  }

  public boolean next() {
    start = end;
    if (start >= record.length) {
      return false;
    }
    code = record.seek(start).readVarint();
    int length = record.readByte();
    treeAt = record.at;
    root = length == 0 ? record.intAt(treeAt) : 0;
    end = treeAt + (length == 0 ? Integer.BYTES : length);
    return true;
  }

  /** Goes on to the list with this code. If there is none, {@code [start, end)} is its place. */
  public boolean seek(int wanted) {
    while (next() && code <= wanted) {
      if (code == wanted) {
        return true;
      }
    }
    end = start;
    return false;
  }

  /** False only if no edge of the current list has a property. */
  public boolean mayHaveProperties() {
    return isOutgoing() && (root != 0 || !TreeNode.isPlainLeaf(record.data[treeAt] & 0xFF));
  }

  /** Points {@code walk} at a range of the current list. */
  public void open(TreeWalk walk, Cells parts, long position, long first, long last) {
    if (root == 0) {
      walk.openLeaf(record, treeAt, end, first, last);
    } else {
      walk.open(parts, root, position, first, last);
    }
  }
}
