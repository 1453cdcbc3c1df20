package dev.abreast.view.row;

/**
 * The one owner of a {@link RowTree} that changes. It edits nodes in place until it hands them out,
 * and copies them afterwards. For that each node carries the <b>epoch</b> in which it was made, and
 * handing any out begins a new one.
 */
public class SortedBag {
  /** In place of the position of a change. */
  public static final long UNCHANGED = Long.MAX_VALUE;

  private RowTree tree = RowTree.empty();
  private long epoch;

  /** Its rows, to be read before its next change. */
  public final RowTree peek() {
    return tree;
  }

  /** Its rows at some positions, as a tree that will never change. */
  @SuppressWarnings("ReferenceEquality") // Only a part of one leaf is always a copy.
  public final RowTree freeze(long from, long to) {
    RowTree slice = tree.slice(from, to);
    epoch += slice == tree || tree instanceof Branch ? 1 : 0;
    return slice;
  }

  /** Drops all rows but the first so many. */
  public final void truncate(long size) {
    tree = freeze(0, size);
  }

  /**
   * Adds changes, which it uses up. The order must be the same every time.
   *
   * @return how many rows at its start are as they were, or {@link #UNCHANGED}
   */
  @SuppressWarnings("ReferenceEquality") // Storing a reference in an old object is not free.
  public final long apply(RowBuffer changes, RowOrder order) {
    int count = changes.sort(order);
    if (count == 0) {
      return UNCHANGED;
    }
    var edit = new TreeEdit(changes, order, epoch);
    tree.edit(edit, 0, count);
    while (edit.nodes.size() > 1) {
      Branch.raise(edit.nodes, epoch);
    }
    RowTree root = edit.nodes.isEmpty() ? RowTree.empty() : edit.nodes.getFirst().shortened();
    if (root != tree) {
      tree = root;
    }
    return edit.firstPosition();
  }
}
