package dev.abreast.view.row;

import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The lowest node of a {@link RowTree}. Its rows are {@linkplain Packer records} in one array, so a
 * change reads a few adjacent cache lines, and leaves the collector at most two objects to move.
 */
final class Leaf extends RowTree {
  static final Leaf EMPTY = new Leaf(FROZEN, new byte[0]);
  static final int MAX_ROWS = 64;
  static final int MAX_BYTES = 640;
  static final int END_BYTES = 2;
  private static final int SMALL_SHARE = 4;

  /** The records, perhaps some room, and then where each ends, from the last back to the first. */
  final byte[] data;

  /** The values of each boxed row, or null if there is none. */
  @Nullable Object @Nullable [] @Nullable [] boxes;

  /** A {@link LeafBuilder} fills it. */
  Leaf(long epoch, byte[] data) {
    super(epoch);
    this.data = data;
  }

  /** A changed leaf shares the boxes of its other rows with the one that it replaced. */
  long rowBytesBesides(Set<Object> counted) {
    long bytes = data.length;
    for (int item = 0; boxes != null && item < boxes.length; item++) {
      boolean isNew = boxes[item] != null && counted.add(boxes[item]);
      bytes += Long.BYTES + (isNew ? Records.boxBytes(data, start(item)) : 0);
    }
    return bytes;
  }

  @Override
  int height() {
    return 0;
  }

  @Override
  int items() {
    return entries();
  }

  /** Where a row's record starts, or where the last one ends. */
  int start(int item) {
    return item == 0 ? 0 : (char) Packer.CHARS.get(data, data.length - END_BYTES * item);
  }

  @Override
  long sizeAt(int item) {
    return size() == entries() ? 1 : Records.weight(data, start(item));
  }

  @Override
  long rankAt(int item) {
    return Records.rank(data, start(item));
  }

  @Override
  PackedRow point(int item, PackedRow target) {
    return target.point(data, start(item), boxAt(item));
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Equal values in other boxes are found by comparing.
  int shared(int item, RowTree other, int otherItem) {
    Leaf leaf = (Leaf) other;
    int from = start(item);
    int to = start(entries());
    int sameBytes =
        Arrays.mismatch(
            data, from, to, leaf.data, leaf.start(otherItem), leaf.start(leaf.entries()));
    int end = sameBytes < 0 ? to : from + sameBytes;
    int count = 0;
    while (item + count < entries()
        && start(item + count + 1) <= end
        && boxAt(item + count) == leaf.boxAt(otherItem + count)) {
      count++;
    }
    return count;
  }

  @Override
  boolean isSmall() {
    return entries() < MAX_ROWS / SMALL_SHARE && start(entries()) < MAX_BYTES / SMALL_SHARE;
  }

  @Override
  void edit(TreeEdit edit, int from, int to) {
    LeafBuilder builder = LeafBuilder.take();
    builder.fetch(this);
    int next = 0;
    for (int i = from; i < to; i++) {
      PackedRow row = edit.change(i);
      int kept = next;
      int high = entries();
      int replaced = 0;
      while (kept < high && replaced == 0) {
        // The more changes are left, the nearer the next one is likely to be.
        int middle = kept + (high - kept) / (kept == next ? to - i + 1 : 2);
        int comparison = edit.order.compare(point(middle, edit.probe), row);
        replaced = comparison == 0 ? 1 : 0;
        high = comparison > 0 ? middle : high;
        kept = comparison < 0 ? middle + 1 : comparison == 0 ? middle : kept;
      }
      edit.arrive(i, this, kept);
      builder.add(this, next, kept);
      next = kept + replaced;
      long weight = replaced == 0 ? row.weight() : Math.addExact(sizeAt(kept), row.weight());
      if (weight < 0) {
        throw new IllegalStateException("a row left a sorted bag that didn't hold it");
      }
      if (weight > 0) {
        builder.add(row, weight);
      }
      builder.buildIfFull(edit);
    }
    builder.add(this, next, entries());
    builder.build(edit, epoch == edit.epoch ? this : null);
  }

  @Override
  void join(RowTree next, TreeEdit edit) {
    LeafBuilder builder = LeafBuilder.take();
    builder.add(this, 0, entries());
    builder.add((Leaf) next, 0, next.entries());
    builder.build(edit, null);
  }

  @Override
  RowTree part(long from, long to) {
    LeafBuilder builder = LeafBuilder.take();
    if (size() == entries()) {
      builder.add(this, Math.clamp(from, 0, entries()), Math.clamp(to, 0, entries()));
      return builder.buildFrozen();
    }
    long start = 0;
    for (int item = 0; item < entries() && start < to; item++) {
      long end = start + sizeAt(item);
      long overlap = Math.min(to, end) - Math.max(from, start);
      if (overlap == end - start) {
        builder.add(this, item, item + 1);
      } else if (overlap > 0) {
        builder.add(head(item), overlap);
      }
      start = end;
    }
    return builder.buildFrozen();
  }

  private @Nullable Object @Nullable [] boxAt(int item) {
    return boxes == null ? null : boxes[item];
  }
}
