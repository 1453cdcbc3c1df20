package dev.abreast.view.row;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The one owner of a {@link RowTree} that changes. It edits nodes in place until it hands them out,
 * and copies them afterwards. For that each node carries the <b>epoch</b> in which it was made, and
 * handing any out begins a new one. It may keep rows only up to a <b>boundary</b>, and count the
 * rest.
 *
 * <p>Between two advances it is {@linkplain #store stored}, as a few bytes if its rows are few.
 */
public class SortedBag {
  /** In place of the position of a change. */
  public static final long UNCHANGED = Long.MAX_VALUE;

  /** Four numbers begin its bytes. */
  private static final int MOST_HEAD_BYTES = 4 * Packer.MAX_WEIGHT_BYTES;

  /** Every row that sorts after this one is counted in {@link #beyond}, and not kept. */
  protected @Nullable PackedRow boundary;

  protected long beyond;

  private RowTree tree = RowTree.empty();
  private long epoch;

  /** How one is stored that has many rows, or a boxed one. */
  private record Large(RowTree tree, long epoch, @Nullable PackedRow boundary, long beyond) {}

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
    tree = edit.nodes.isEmpty() ? RowTree.empty() : edit.nodes.getFirst().shortened();
    return edit.firstPosition();
  }

  /** Whether a frozen tree is all of its state, so that {@link #restore} can take that. */
  @SuppressWarnings("ReferenceEquality") // Trees have no equality but identity.
  public final boolean isJust(@Nullable RowTree frozen) {
    // Only the root of a slice may be of an earlier epoch than the nodes below it.
    return tree == frozen && beyond == 0 && (tree instanceof Leaf || tree.epoch != RowTree.FROZEN);
  }

  /** All of its state, for {@link #restore}: null, some bytes or another object. */
  public final @Nullable Object store() {
    PackedRow last = boundary;
    if (tree.isEmpty() && beyond == 0) {
      return null;
    }
    if (!(tree instanceof Leaf leaf) || leaf.boxes != null || (last != null && last.box != null)) {
      return new Large(tree, epoch, last, beyond);
    }
    int records = leaf.start(leaf.entries());
    int ends = Leaf.END_BYTES * leaf.entries();
    int lastBytes = last == null || beyond == 0 ? 0 : last.data.length;
    byte[] head = new byte[MOST_HEAD_BYTES];
    int at = Packer.integer(beyond, head, 0);
    at = Packer.integer(leaf.size(), head, at);
    at = Packer.integer(leaf.entries(), head, at);
    at = Packer.integer(records, head, at);
    byte[] bytes = new byte[at + records + ends + lastBytes];
    System.arraycopy(head, 0, bytes, 0, at);
    System.arraycopy(leaf.data, 0, bytes, at, records);
    System.arraycopy(leaf.data, leaf.data.length - ends, bytes, at + records, ends);
    if (last != null) {
      System.arraycopy(last.data, 0, bytes, at + records + ends, lastBytes);
    }
    return bytes;
  }

  /** Has a new bag go on where another was stored. Other bytes may follow its own. */
  public final void restore(@Nullable Object stored) {
    if (stored instanceof byte[] bytes) {
      unpack(bytes);
    } else if (stored instanceof RowTree frozen) {
      tree = frozen;
      epoch = frozen.epoch + 1;
    } else if (stored instanceof Large large) {
      tree = large.tree;
      epoch = large.epoch;
      boundary = large.boundary;
      beyond = large.beyond;
    }
  }

  private void unpack(byte[] bytes) {
    beyond = Records.integer(bytes, 0);
    int at = Records.end(bytes, 0);
    long size = Records.integer(bytes, at);
    at = Records.end(bytes, at);
    int entries = (int) Records.integer(bytes, at);
    at = Records.end(bytes, at);
    int length = (int) Records.integer(bytes, at) + Leaf.END_BYTES * entries;
    at = Records.end(bytes, at);
    tree = new Leaf(epoch, Arrays.copyOfRange(bytes, at, at + length));
    tree.setTotals(size, entries, length);
    if (beyond != 0) {
      boundary = new PackedRow().point(bytes, at + length, null).detached();
    }
  }
}
