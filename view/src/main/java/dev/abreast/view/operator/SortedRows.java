package dev.abreast.view.operator;

import dev.abreast.view.eval.Sizes;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowOrder;
import dev.abreast.view.row.RowTree;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A tree of rows, the changes that wait to be sorted into it, and the memory of both. */
final class SortedRows {
  private static final int ROW_BYTES = 32;
  private static final int BATCH = 4096;

  private RowTree tree = RowTree.EMPTY;
  private @Nullable List<Row> pending;
  private long bytes;

  void add(Run run, RowOrder order, @Nullable Object[] values, long weight) {
    pending = pending == null ? new ArrayList<>(4) : pending;
    pending.add(order.row(values, weight));
    long added = ROW_BYTES + Sizes.ofRow(values);
    bytes += added;
    run.hold(added);
  }

  int pendingCount() {
    return pending == null ? 0 : pending.size();
  }

  /** Merges now and then during a first evaluation, so that repeated rows don't pile up. */
  void keepUp(Run run, RowOrder order) {
    if (run.fromScratch && pendingCount() > Math.max(BATCH, tree.entries())) {
      merged(run, order);
    }
  }

  /** The tree, with every change so far. */
  RowTree merged(Run run, RowOrder order) {
    if (pending != null) {
      int rows = tree.entries() + pending.size();
      run.charge(pending.size());
      replace(run, tree.plus(pending, order), rows);
      pending = null;
    }
    return tree;
  }

  /** Keeps the first rows of the merged tree, and returns them. */
  RowTree truncate(Run run, long size) {
    replace(run, tree.slice(0, size), tree.entries());
    return tree;
  }

  /** Takes the rows that remain to be of the average size, so that the estimate can't drift. */
  private void replace(Run run, RowTree next, int rowsCounted) {
    long nextBytes = Math.round((double) bytes / rowsCounted * next.entries());
    run.hold(nextBytes - bytes);
    bytes = nextBytes;
    tree = next;
  }
}
