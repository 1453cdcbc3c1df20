package dev.abreast.graph.index;

import dev.abreast.graph.version.Cells;
import java.util.ArrayList;
import java.util.List;

/**
 * Changes the B-trees of indexes, for the writer. It keeps the leaf that it is at until it needs
 * another, so entries that are close together cost one search and one write.
 */
final class PageEditor {
  private static final int NO_TREE = 0;

  /** One page on the way from the root to the leaf. */
  private static final class Step {
    final Page page = new Page();
    int cell;
    int child;
  }

  private final Cells cells;
  private final List<Step> path = new ArrayList<>(List.of(new Step()));
  private final Page right = new Page();
  private final IndexEntry separator = new IndexEntry();
  private int root = NO_TREE;
  private int leafBytes;
  private int depth;
  private boolean isChanged;

  /** Whether the leaf is the last of its tree. */
  private boolean isAtEnd;

  PageEditor(Cells cells) {
    this.cells = cells;
  }

  /** Makes an empty tree, whose root keeps its cell for life. */
  int plant() {
    int cell = cells.allocate();
    cells.write(cell, right.clear(false).bytes);
    return cell;
  }

  void add(PropertyIndex tree, IndexEntry entry) {
    boolean appends = tree.root == root && isAtEnd && isAfterAll(entry, path.get(depth).page);
    Page leaf = appends ? path.get(depth).page : seek(tree, entry);
    int index = appends ? leaf.count() : leaf.countUpTo(entry);
    if (appends || index == 0 || leaf.compare(entry, index - 1) != 0) {
      leaf.insert(index, entry, 0);
      isChanged = true;
      if (leaf.isFull(leafBytes)) {
        save(isAtEnd && index + 1 == leaf.count());
      }
    }
  }

  void remove(PropertyIndex tree, IndexEntry entry) {
    Page leaf = seek(tree, entry);
    int index = leaf.countUpTo(entry) - 1;
    if (index >= 0 && leaf.compare(entry, index) == 0) {
      leaf.remove(index, index + 1);
      isChanged = true;
    }
  }

  boolean has(PropertyIndex tree, IndexEntry entry) {
    Page leaf = seek(tree, entry);
    int index = leaf.countUpTo(entry) - 1;
    return index >= 0 && leaf.compare(entry, index) == 0;
  }

  /** Stores what has been changed. */
  void flush() {
    save(false);
  }

  private Page seek(PropertyIndex tree, IndexEntry entry) {
    if (tree.root != root || !leafIsFor(entry)) {
      flush();
      root = tree.root;
      leafBytes =
          tree.definition.terms().areStarts() ? Page.LARGE_LEAF_BYTES : Page.SMALL_LEAF_BYTES;
      isAtEnd = true;
      Step step = path.getFirst();
      step.cell = root;
      for (depth = 0; step.page.read(cells, step.cell, Cells.NEWEST).isInner(); ) {
        step.child = step.page.countUpTo(entry) - 1;
        isAtEnd &= step.child + 1 == step.page.count();
        if (++depth == path.size()) {
          path.add(new Step());
        }
        path.get(depth).cell = step.page.child(step.child);
        step = path.get(depth);
      }
    }
    return path.get(depth).page;
  }

  /** The lowest page that has a bound on either side has the tightest. */
  private boolean leafIsFor(IndexEntry entry) {
    boolean isBelowNext = false;
    boolean isAboveLast = false;
    for (int level = depth - 1; level >= 0 && !(isBelowNext && isAboveLast); level--) {
      Page page = path.get(level).page;
      int child = path.get(level).child;
      if ((!isBelowNext && child + 1 < page.count() && page.compare(entry, child + 1) >= 0)
          || (!isAboveLast && child > 0 && page.compare(entry, child) < 0)) {
        return false;
      }
      isBelowNext |= child + 1 < page.count();
      isAboveLast |= child > 0;
    }
    return true;
  }

  private static boolean isAfterAll(IndexEntry entry, Page leaf) {
    return leaf.count() > 0 && leaf.compare(entry, leaf.count() - 1) > 0;
  }

  /**
   * Empty pages are freed and full ones split. Entries that are appended leave full ones behind.
   */
  private void save(boolean appends) {
    for (int level = depth; isChanged; level--) {
      Step step = path.get(level);
      Page page = step.page;
      isChanged = level > 0 && (page.count() == 0 || page.isFull(leafBytes));
      if (level > 0 && page.count() == 0) {
        Step parent = path.get(level - 1);
        parent.page.remove(parent.child, parent.child + 1);
        cells.free(step.cell);
        continue;
      }
      if (page.isFull(leafBytes)) {
        page.moveTail(appends ? page.count() - 1 : page.count() / 2, right);
        int tail = store(right);
        if (level == 0) {
          int head = store(page);
          page.clear(true).insert(0, separator.start(0, 0).finish(0), head);
        }
        Step parent = path.get(Math.max(0, level - 1));
        parent.page.insert(level == 0 ? 1 : parent.child + 1, right.copy(0, separator), tail);
      }
      cells.write(step.cell, page.count() == 0 ? page.clear(false).bytes : page.bytes);
    }
    root = NO_TREE;
  }

  private int store(Page page) {
    int cell = cells.allocate();
    cells.write(cell, page.bytes);
    return cell;
  }
}
