package dev.abreast.view.operator.sort;

import dev.abreast.view.eval.Sizes;
import dev.abreast.view.operator.Run;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowOrder;
import dev.abreast.view.row.RowTree;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A tree of rows, the changes that wait to be sorted into it, and the memory of both. */
public class SortedRows {
  private static final int ROW_BYTES = 40;
  private static final int BATCH = 4096;

  private RowTree tree = RowTree.empty();
  private @Nullable List<Row> pending;
  private long pendingBytes;

  public final void add(Run run, RowOrder order, @Nullable Object[] values, long weight) {
    pending = pending == null ? new ArrayList<>(4) : pending;
    pending.add(order.row(values, weight));
    long added = ROW_BYTES + Sizes.ofRow(values);
    pendingBytes += added;
    run.hold(added);
  }

  final int pendingCount() {
    return pending == null ? 0 : pending.size();
  }

  /** Merges now and then during a first evaluation, so that repeated rows don't pile up. */
  public final void keepUp(Run run, RowOrder order) {
    if (run.fromScratch && pendingCount() > Math.max(BATCH, tree.entries())) {
      merged(run, order);
    }
  }

  /** The tree, with every change so far. */
  public final RowTree merged(Run run, RowOrder order) {
    if (pending != null) {
      run.charge(pending.size());
      replace(run, tree.plus(pending, order));
    }
    return tree;
  }

  /** The tree as of the last merge. */
  final RowTree merged() {
    return tree;
  }

  /** Keeps the first rows of the merged tree, and returns them. */
  final RowTree truncate(Run run, long size) {
    replace(run, tree.slice(0, size));
    return tree;
  }

  private void replace(Run run, RowTree next) {
    run.hold(next.bytes() - tree.bytes() - pendingBytes);
    pendingBytes = 0;
    pending = null;
    tree = next;
  }
}
