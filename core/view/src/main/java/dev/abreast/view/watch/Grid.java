package dev.abreast.view.watch;

import static java.util.Objects.requireNonNull;

import dev.abreast.view.watch.Boxes.Holding;
import dev.abreast.view.watch.Plane.Point;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the boxes that an element lay in or lies in, among many in one plane. A box is filed at the
 * <b>scale</b> at which it overlaps at most two cells each way, so a search looks at one cell for
 * each scale in use there, and adding or removing moves no other box.
 */
final class Grid {
  private static final int MOST_SHIFT = Long.SIZE - 1;

  // The longs of a scale: one shift above the other, how many boxes it has, and their bounds.
  private static final int COUNT = 1;
  private static final int BOUNDS = 2;
  private static final int STRIDE = 6;

  private final Plane plane;
  private final Long2ObjectOpenHashMap<Boxes> cells = new Long2ObjectOpenHashMap<>();

  /** It spares most look-ups of cells that aren't there, each of which would miss the cache. */
  private KeyFilter filled = KeyFilter.EMPTY;

  /**
   * Ranks are denser near zero, so boxes of one size have many scales, each in a part of the plane.
   * A scale's bounds take in every box that it has had since it was last empty.
   */
  private long[] scales = LongArrays.EMPTY_ARRAY;

  /** The properties without which a vertex is in none of its boxes, as {@link Event#bits}. */
  private long neededNames = -1;

  /** The aspects that any of its boxes has waited for. */
  private long masks;

  Grid(Plane plane) {
    this.plane = plane;
  }

  void add(Box box) {
    masks |= box.entry().mask;
    neededNames &= box.names();
    int at = scaleOf(box);
    scales[at + COUNT]++;
    scales[at + BOUNDS] = Math.min(scales[at + BOUNDS], box.left());
    scales[at + BOUNDS + 1] = Math.max(scales[at + BOUNDS + 1], box.right());
    scales[at + BOUNDS + 2] = Math.min(scales[at + BOUNDS + 2], box.top());
    scales[at + BOUNDS + 3] = Math.max(scales[at + BOUNDS + 3], box.bottom());
    forEachCell(
        box,
        (int) scales[at],
        key -> {
          cells.computeIfAbsent(key, _ -> new Boxes()).add(box, null);
          filled = filled.with(key, cells.keySet());
        });
  }

  void remove(Box box) {
    int at = scaleOf(box);
    forEachCell(
        box,
        (int) scales[at],
        key -> {
          Boxes cell = cells.get(key);
          ViewBag.checkWatched(cell != null);
          requireNonNull(cell).remove(box, null);
          if (cell.size() == 0) {
            cells.remove(key);
          }
        });
    if (--scales[at + COUNT] == 0) {
      System.arraycopy(scales, scales.length - STRIDE, scales, at, STRIDE);
      scales = Arrays.copyOf(scales, scales.length - STRIDE);
    }
  }

  /** Takes the probe to the entries that its event may concern. */
  void search(Probe probe, boolean asksForNames) {
    if ((masks & probe.mask) == 0 || (asksForNames && !probe.mayHave(neededNames))) {
      return;
    }
    Point after = plane.after(probe);
    Point before = plane.before(probe);
    if ((after != null && after.isOdd()) || (before != null && before.isOdd())) {
      cells.values().forEach(cell -> cell.search(probe, after, before, Holding.EITHER));
      return;
    }
    long[] keys = probe.cellKeys(2 * scales.length / STRIDE);
    int count = listCells(after, before, keys);
    count = keepFilled(keys, count);
    long read = 0;
    for (int i = 0; i < count; i += 2) {
      Boxes cell = cells.get(keys[i]);
      read += cell == null ? 0 : cell.readAhead();
    }
    ReadAhead.keep(read);
    for (int i = 0; i < count; i += 2) {
      if (keys[i] == keys[i + 1]) {
        search(keys[i], probe, after, before, Holding.EITHER);
      } else {
        search(keys[i], probe, after, before, Holding.AFTER);
        search(keys[i + 1], probe, after, before, Holding.ONLY_BEFORE);
      }
    }
  }

  private void search(
      long key, Probe probe, @Nullable Point after, @Nullable Point before, Holding wanted) {
    Boxes cell = cells.get(key);
    if (cell != null) {
      cell.search(probe, after, before, wanted);
    }
  }

  /** Writes the keys of both points' cells for each scale that has boxes around either. */
  private int listCells(@Nullable Point after, @Nullable Point before, long[] keys) {
    Point one = after == null ? before : after;
    Point other = before == null ? after : before;
    if (one == null || other == null) {
      return 0;
    }
    long left = Math.min(one.x(), other.x());
    long right = Math.max(one.x(), other.x());
    long top = Math.min(one.y(), other.y());
    long bottom = Math.max(one.y(), other.y());
    int count = 0;
    for (int at = 0; at < scales.length; at += STRIDE) {
      if (scales[at + BOUNDS] <= right
          && left <= scales[at + BOUNDS + 1]
          && scales[at + BOUNDS + 2] <= bottom
          && top <= scales[at + BOUNDS + 3]) {
        keys[count++] = keyOf((int) scales[at], one);
        keys[count++] = keyOf((int) scales[at], other);
      }
    }
    return count;
  }

  /** Drops the pairs of keys that surely have no cell. Its loads wait for no branch. */
  private int keepFilled(long[] keys, int count) {
    int kept = 0;
    for (int i = 0; i < count; i += 2) {
      long one = keys[i];
      long other = keys[i + 1];
      keys[kept] = one;
      keys[kept + 1] = other;
      kept += 2 * (filled.bitOf(one) | filled.bitOf(other));
    }
    return kept;
  }

  private static long keyOf(int scale, Point point) {
    return key(scale, point.x() >> (scale >> Byte.SIZE), point.y() >> (byte) scale);
  }

  /** Where the scale of a box is. A new one has no boxes and empty bounds. */
  private int scaleOf(Box box) {
    int scale = (shift(box.left(), box.right()) << Byte.SIZE) | shift(box.top(), box.bottom());
    int at = 0;
    while (at < scales.length && scales[at] != scale) {
      at += STRIDE;
    }
    if (at == scales.length) {
      long[] empty = {scale, 0, Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE};
      scales = Arrays.copyOf(scales, at + STRIDE);
      System.arraycopy(empty, 0, scales, at, STRIDE);
    }
    return at;
  }

  private static void forEachCell(Box box, int scale, LongConsumer visitor) {
    for (long x : cellsOf(box.left(), box.right(), scale >> Byte.SIZE)) {
      for (long y : cellsOf(box.top(), box.bottom(), (byte) scale)) {
        visitor.accept(key(scale, x, y));
      }
    }
  }

  private static long[] cellsOf(long low, long high, int shift) {
    return low >> shift < high >> shift
        ? new long[] {low >> shift, high >> shift}
        : new long[] {low >> shift};
  }

  /** Only every second shift is used, which halves the scales. */
  private static int shift(long low, long high) {
    int bits = low < high ? Long.SIZE - Long.numberOfLeadingZeros(high - low) : 0;
    return Math.min(MOST_SHIFT, (bits + 1) & ~1);
  }

  /** Cells whose keys collide are one, which costs time and no box. */
  private static long key(int scale, long x, long y) {
    return HashCommon.mix(HashCommon.mix(x) + y) + scale;
  }
}
