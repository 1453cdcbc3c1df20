package dev.abreast.view.row;

import java.util.ArrayList;
import java.util.List;

/** One pass that takes sorted changes into a tree. Changes are known by their positions. */
final class TreeEdit {
  final RowOrder order;

  /** The nodes of this epoch may be changed in place, and new ones get it. */
  final long epoch;

  /** Each node that is edited leaves the nodes that replace it here, if any. */
  final List<RowTree> nodes = new ArrayList<>(2);

  /** For pointing at the tree's rows. */
  final PackedRow probe = new PackedRow();

  private final RowBuffer changes;
  private final PackedRow change = new PackedRow();
  private long firstPosition;

  TreeEdit(RowBuffer changes, RowOrder order, long epoch) {
    this.changes = changes;
    this.order = order;
    this.epoch = epoch;
  }

  /** A change, until the next is asked for. */
  PackedRow change(int index) {
    return changes.change(index, change);
  }

  /** How a change compares with the first row of a branch's child. */
  int compare(int index, Branch branch, int item) {
    int byRank = order.compareRanks(changes.rankOfChange(index), branch.rankAt(item));
    return byRank != 0 ? byRank : order.compare(change(index), branch.point(item, probe));
  }

  /** Notes that a change lies in or before one of a node's items, and after all earlier ones. */
  void arrive(int index, RowTree node, int item) {
    firstPosition += index == 0 ? node.sizeOf(0, item) : 0;
  }

  /** How many rows come before the first change. */
  long firstPosition() {
    return firstPosition;
  }
}
