package dev.abreast.view.row;

import static java.util.Objects.requireNonNull;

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

  // Its bytes are these numbers, then a leaf of that length, and then any boundary.
  private static final int BEYOND = 0;
  private static final int SIZE = 1;
  private static final int ENTRIES = 2;
  private static final int LENGTH = 3;
  private static final int FACTS = 4;

  private static final int MOST_HEAD_BYTES = FACTS * Packer.MAX_WEIGHT_BYTES;

  /** Every row that sorts after this one is counted in {@link #beyond}, and not kept. */
  protected @Nullable PackedRow boundary;

  protected long beyond;

  /** Null while its rows are only in the bytes that it was restored from. */
  private @Nullable RowTree rows = RowTree.empty();

  private long epoch;

  /**
   * What it was restored from, until its rows or their epoch change, and how many lay beyond then.
   */
  private @Nullable Object origin;

  private long originalBeyond;

  /** How one is stored that has many rows, or a boxed one. */
  private record Large(RowTree tree, long epoch, @Nullable PackedRow boundary, long beyond) {}

  /** Its rows, to be read before its next change. */
  public final RowTree peek() {
    rows = rows == null ? unpack((byte[]) requireNonNull(origin)) : rows;
    return rows;
  }

  /** The size of that tree, which takes no unpacking. */
  public final long size() {
    return rows == null ? fact((byte[]) requireNonNull(origin), SIZE) : rows.size();
  }

  /** The same for its {@linkplain RowTree#bytes bytes}. */
  public final long bytes() {
    return rows == null ? fact((byte[]) requireNonNull(origin), LENGTH) : rows.bytes();
  }

  /** Its rows at some positions, as a tree that will never change. */
  @SuppressWarnings("ReferenceEquality") // Only a part of one leaf is always a copy.
  public final RowTree freeze(long from, long to) {
    RowTree tree = peek();
    RowTree slice = tree.slice(from, to);
    epoch += slice == tree || tree instanceof Branch ? 1 : 0;
    origin = origin instanceof Large ? null : origin;
    return slice;
  }

  /** Drops all rows but the first so many. */
  public final void truncate(long size) {
    rows = freeze(0, size);
    origin = null;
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
    peek().edit(edit, 0, count);
    origin = null;
    while (edit.nodes.size() > 1) {
      Branch.raise(edit.nodes, epoch);
    }
    rows = edit.nodes.isEmpty() ? RowTree.empty() : edit.nodes.getFirst().shortened();
    return edit.firstPosition();
  }

  /** Whether a frozen tree is all of its state, so that {@link #restore} can take that. */
  @SuppressWarnings("ReferenceEquality") // Trees have no equality but identity.
  public final boolean isJust(@Nullable RowTree frozen) {
    // Only the root of a slice may be of an earlier epoch than the nodes below it.
    return frozen != null
        && rows == frozen
        && beyond == 0
        && (frozen instanceof Leaf || frozen.epoch != RowTree.FROZEN);
  }

  /** Whether it is as it was restored, so that what was stored then can stay. */
  public final boolean isAsRestored() {
    return origin != null && beyond == originalBeyond;
  }

  /** All of its state, for {@link #restore}: null, some bytes or another object. */
  public final @Nullable Object store() {
    if (isAsRestored() && !(origin instanceof RowTree)) {
      return origin;
    }
    RowTree tree = peek();
    PackedRow last = boundary;
    if (tree.isEmpty() && beyond == 0) {
      return null;
    }
    if (!(tree instanceof Leaf leaf) || leaf.boxes != null || (last != null && last.box != null)) {
      return new Large(tree, epoch, last == null || last.at == 0 ? last : last.detached(), beyond);
    }
    int records = leaf.start(leaf.entries());
    int ends = Leaf.END_BYTES * leaf.entries();
    int lastBytes =
        last == null || beyond == 0 ? 0 : Records.endOfRow(last.data, last.at) - last.at;
    byte[] head = new byte[MOST_HEAD_BYTES];
    int at = Packer.integer(beyond, head, 0);
    at = Packer.integer(leaf.size(), head, at);
    at = Packer.integer(leaf.entries(), head, at);
    at = Packer.integer((long) records + ends, head, at);
    byte[] bytes = new byte[at + records + ends + lastBytes];
    System.arraycopy(head, 0, bytes, 0, at);
    System.arraycopy(leaf.data, 0, bytes, at, records);
    System.arraycopy(leaf.data, leaf.data.length - ends, bytes, at + records, ends);
    if (last != null) {
      System.arraycopy(last.data, last.at, bytes, at + records + ends, lastBytes);
    }
    return bytes;
  }

  /** Has a new bag go on where another was stored. Other bytes may follow its own. */
  public final void restore(@Nullable Object stored) {
    if (stored instanceof byte[] bytes) {
      rows = null;
      beyond = fact(bytes, BEYOND);
      if (beyond != 0) {
        boundary =
            new PackedRow()
                .point(bytes, Records.endOfAll(bytes, 0, FACTS) + (int) fact(bytes, LENGTH), null);
      }
    } else if (stored instanceof RowTree frozen) {
      rows = frozen;
      epoch = frozen.epoch + 1;
    } else if (stored instanceof Large large) {
      rows = large.tree;
      epoch = large.epoch;
      boundary = large.boundary;
      beyond = large.beyond;
    }
    origin = stored;
    originalBeyond = beyond;
  }

  private RowTree unpack(byte[] bytes) {
    int at = Records.endOfAll(bytes, 0, FACTS);
    int length = (int) fact(bytes, LENGTH);
    RowTree leaf = new Leaf(epoch, Arrays.copyOfRange(bytes, at, at + length));
    leaf.setTotals(fact(bytes, SIZE), (int) fact(bytes, ENTRIES), length);
    return leaf;
  }

  private static long fact(byte[] bytes, int fact) {
    return Records.integer(bytes, Records.endOfAll(bytes, 0, fact));
  }
}
