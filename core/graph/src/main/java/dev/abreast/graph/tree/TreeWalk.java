package dev.abreast.graph.tree;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Hashes;
import dev.abreast.graph.version.Cells;
import org.jspecify.annotations.Nullable;

/**
 * Walks a range of keys in a B-tree as of one position, in ascending order. It holds one leaf, and
 * goes down from the root again for the next.
 */
public final class TreeWalk {
  /** Above every key. */
  public static final long END = Long.MAX_VALUE;

  private static final int MOST_TRIES = 8;

  private final TreeNode leaf = new TreeNode().clearToLeaf();
  private @Nullable Cells cells;
  private int root;
  private long position;
  private long last;

  /** The least key that the next leaf may hold, or {@link #END}. */
  private long nextLeaf = END;

  private int index;
  private int count;
  private long key;

  /** The last entry whose field was read, and where that is, or 0. Fields vary in length. */
  private int fieldIndex;

  private int fieldAt;

  /** Walks the keys from {@code first} up to and with {@code last}. */
  public void open(Cells cells, int root, long position, long first, long last) {
    if (this.cells != cells) {
      this.cells = cells; // This costs a fence: see Cursor.
    }
    this.root = root;
    this.position = position;
    this.last = last;
    seek(first);
  }

  /** The same, in a tree that is one leaf, stored in {@code [from, to)} of {@code source}. */
  public void openLeaf(Bytes source, int from, int to, long first, long last) {
    this.last = last;
    nextLeaf = END;
    leaf.copy(source, from, to);
    narrowTo(first);
  }

  public void close() {
    nextLeaf = END;
    index = 0;
    count = 0;
  }

  public boolean next() {
    while (index >= count) {
      if (nextLeaf == END || nextLeaf > last) {
        return false;
      }
      seek(nextLeaf);
    }
    key = leaf.key(index++);
    return true;
  }

  public long key() {
    return key;
  }

  /** How many keys the walk can give before it needs another leaf. */
  public int keysAhead() {
    return count - index;
  }

  /** Passes over the {@link #keysAhead}, and returns how many they were. */
  public int skipLeaf() {
    int skipped = keysAhead();
    index = count;
    return skipped;
  }

  /** The key that comes after {@code skipped} others, where -1 is the current one. */
  public long keyAhead(int skipped) {
    return leaf.key(index + skipped);
  }

  /** The leaf's bytes, about to read the field of the current entry, which must have one. */
  public Bytes field() {
    return leaf.bytes.seek(leaf.fieldAt(index - 1, fieldIndex, fieldAt));
  }

  /** Views the properties of the current entry. */
  public Properties properties(Cells parts, long position, Properties out) {
    fieldAt = leaf.fieldAt(index - 1, fieldIndex, fieldAt);
    fieldIndex = index - 1;
    return leaf.propertiesAt(fieldAt, parts, position, out);
  }

  /** The product of the counts down the middle of a tree, which is exact for one leaf. */
  public long estimateSize(Cells cells, int root, long position) {
    close();
    long size = leaf.read(cells, root, position).count();
    while (leaf.isInner()) {
      size *= leaf.read(cells, leaf.child((leaf.count() - 1) / 2), position).count();
    }
    return size;
  }

  /**
   * A key at the end of a path that a seed picks, or {@link #END} if the tree is empty. A path
   * through thin nodes, as at the tree's end, is likelier to be drawn again.
   */
  public long sample(Cells cells, int root, long position, long seed) {
    close();
    long draw = seed + 1;
    long typical = estimateSize(cells, root, position);
    for (int tries = 0; ; tries++) {
      long ways = 1;
      leaf.read(cells, root, position);
      for (ways *= leaf.count(); leaf.isInner(); ways *= leaf.count()) {
        draw = Hashes.combine(draw, seed);
        leaf.read(cells, leaf.child(Math.floorMod(draw, leaf.count())), position);
      }
      if (ways == 0) {
        return END;
      }
      draw = Hashes.combine(draw, seed);
      if (Math.floorMod(draw >> Integer.SIZE, typical) < ways || tries == MOST_TRIES) {
        return leaf.key(Math.floorMod(draw, leaf.count()));
      }
    }
  }

  private void seek(long first) {
    Cells nodes = requireNonNull(cells);
    nextLeaf = END;
    leaf.read(nodes, root, position);
    while (leaf.isInner()) {
      int child = leaf.childIndex(first);
      if (child + 1 < leaf.count()) {
        nextLeaf = leaf.key(child + 1);
      }
      leaf.read(nodes, leaf.child(child), position);
    }
    narrowTo(first);
  }

  private void narrowTo(long first) {
    fieldAt = 0;
    index = first == 0 ? 0 : leaf.search(first);
    count =
        last == END
            ? leaf.count()
            : first == last ? index + (leaf.holds(index, first) ? 1 : 0) : leaf.search(last + 1);
  }
}
