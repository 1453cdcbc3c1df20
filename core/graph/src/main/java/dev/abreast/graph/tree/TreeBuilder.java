package dev.abreast.graph.tree;

import dev.abreast.graph.memory.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.ToIntFunction;

/**
 * Builds B-trees from keys in ascending order, one tree after another. It fills nodes as {@link
 * TreeEditor} does for such keys.
 */
public final class TreeBuilder {
  private final ToIntFunction<Bytes> cells;
  private final TreeNode node = new TreeNode().clearToLeaf();

  // The stored nodes that have no parent yet.
  private final LongArrayList firstKeys = new LongArrayList();
  private final IntArrayList children = new IntArrayList();

  /** {@code cells} stores a node, and returns its cell. */
  public TreeBuilder(ToIntFunction<Bytes> cells) {
    this.cells = cells;
  }

  /** Adds an entry. An empty {@code field} stands for no properties. */
  public void add(long key, Bytes field) {
    append(key, field);
    if (TreeEditor.isFull(node) && node.count() > 1) {
      node.remove(node.count() - 1, node.count());
      endLeaf();
      append(key, field);
    }
  }

  private void append(long key, Bytes field) {
    int index = node.count();
    node.insert(index, key);
    if (field.length > 0) {
      node.setField(index, field);
    }
  }

  /** Stores the leaf that is being filled. */
  public void endLeaf() {
    if (node.count() > 0) {
      firstKeys.add(node.key(0));
      children.add(cells.applyAsInt(node.bytes));
      node.clearToLeaf();
    }
  }

  /** Adds the leaves that another has ended, whose keys are all higher. */
  public void addLeavesOf(TreeBuilder other) {
    endLeaf();
    firstKeys.addAll(other.firstKeys);
    children.addAll(other.children);
  }

  /** Whether all the entries are in one leaf, of at most this length, that is not stored yet. */
  public boolean fitsIn(int bytes) {
    return children.isEmpty() && node.bytes.length <= bytes;
  }

  /** That leaf. */
  public Bytes leaf() {
    return node.bytes;
  }

  /** Starts another tree. */
  public void clear() {
    node.clearToLeaf();
    firstKeys.clear();
    children.clear();
  }

  /** Stores the rest of a tree that has an entry, starts another, and returns the root. */
  public int finish() {
    endLeaf();
    firstKeys.set(0, 0);
    while (children.size() > 1) {
      addLevel();
    }
    int root = children.getInt(0);
    clear();
    return root;
  }

  private void addLevel() {
    int parents = 0;
    for (int next = 0; next < children.size(); parents++) {
      node.clearToInner();
      for (; next < children.size() && !TreeEditor.isFull(node); next++) {
        node.insertChild(node.count(), firstKeys.getLong(next), children.getInt(next));
      }
      if (TreeEditor.isFull(node)) {
        node.remove(node.count() - 1, node.count());
        next--;
      }
      firstKeys.set(parents, node.key(0));
      children.set(parents, cells.applyAsInt(node.bytes));
    }
    firstKeys.size(parents);
    children.size(parents);
  }
}
