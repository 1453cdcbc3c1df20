package dev.abreast.view.operator.sort;

import dev.abreast.view.operator.Run;
import dev.abreast.view.row.PackedRow;
import dev.abreast.view.row.RowBuffer;
import dev.abreast.view.row.RowOrder;
import dev.abreast.view.row.RowTree;
import dev.abreast.view.row.SortedBag;
import org.jspecify.annotations.Nullable;

/**
 * Sorted rows of which only the first so many are wanted. It keeps those up to a <b>boundary</b>
 * that lies some spares beyond them, and only counts the rest. If the spares run out, the view has
 * to start over. Changes wait until they are merged, and all is counted as the view's memory.
 */
public class Ranking extends SortedBag {
  /** As many rows as there can be. */
  public static final long NO_END = Long.MAX_VALUE / 4;

  /** What one takes with a leaf, besides its rows. */
  private static final int BYTES = 144;

  /** A view that costs this times the square of n has n more spares. */
  private static final double SPARE_WORK = 64;

  /** How many rows may wait before a first evaluation sorts them to find a boundary. */
  private static final int FIRST_BATCH = 64;

  /** How many wait in a first evaluation that wants all, so that repeated rows don't pile up. */
  private static final int BATCH = 1 << 15;

  private @Nullable RowBuffer pending;

  private long boundaryRank;

  /** What its rows took when it was last opened or closed, if they were packed then. */
  private long packedBytes;

  /** What is sorted, and how much of it is wanted. A ranking is given the same one every time. */
  public interface Rule {
    RowOrder order();

    /** Where a row is in the frame. */
    int[] slots();

    /** How many rows are wanted. */
    default long end() {
      return NO_END;
    }

    /** How many more a live view keeps. */
    default long spares(Run run) {
      return 0;
    }

    /** The spares have run out. There should be more once the view has started over. */
    default void runOut(Run run) {}
  }

  /** The dearer a view is to evaluate, the more spares it keeps. */
  public static long sparesByWork(Run run) {
    return (long) Math.sqrt(run.state.fullWork() / SPARE_WORK);
  }

  /** How many rows one would like to have: those that are wanted, and its spares. */
  static long capacity(Run run, Rule rule) {
    return Math.max(1, rule.end() + (run.watches == null ? 0 : rule.spares(run)));
  }

  /** Has a new one go on from what another has been {@linkplain #close closed} to. */
  public final void open(Run run, @Nullable Object stored) {
    restore(stored);
    boundaryRank = boundary == null ? 0 : boundary.rank();
    run.state.count(unpackedBytes(stored));
  }

  /**
   * Ends its use once it is settled, and returns what its owner has to keep. Bytes are for the
   * owner to count.
   *
   * @param shown a frozen tree that the owner keeps anyway, and will open it from if this returns
   *     null
   */
  public @Nullable Object close(Run run, @Nullable RowTree shown) {
    boolean isShown = isJust(shown);
    Object stored = isShown ? shown : store();
    run.state.count(-unpackedBytes(stored));
    return isShown ? null : stored;
  }

  /** What an owner that is no table has to count for it while it is closed. */
  final long packedBytes() {
    return packedBytes;
  }

  /** By how much more it counts while it is open than as it is stored. */
  private long unpackedBytes(@Nullable Object stored) {
    packedBytes = stored instanceof byte[] ? bytes() : 0;
    return stored == null || stored instanceof byte[] || stored instanceof RowTree
        ? BYTES + packedBytes
        : 0;
  }

  /** How many rows it has been given, without those that wait. */
  public final long rows() {
    return size() + beyond;
  }

  final boolean hasWaiting() {
    return pending != null;
  }

  /** Takes the frame's row. */
  public final void add(Run run, Rule rule, long weight) {
    int[] slots = rule.slots();
    if (boundary != null && isAfter(run, rule.order(), slots, boundary)) {
      beyond = Math.addExact(beyond, weight);
      return;
    }
    run.chargeForSlots(slots);
    RowBuffer buffer = pending == null ? run.takeBuffer() : pending;
    pending = buffer;
    long bytes = buffer.bytes();
    buffer.add(run, slots, weight);
    run.hold(buffer.bytes() - bytes);
    if (run.fromScratch && buffer.size() >= batch(rule)) {
      merge(run, rule);
    }
  }

  /**
   * Merges what waits, once all changes have come. If that leaves it too few rows, the view starts
   * over.
   *
   * @return as {@link #apply}
   */
  public final long settle(Run run, Rule rule) {
    long firstChange = merge(run, rule);
    if (beyond == 0) {
      boundary = null;
    } else if (size() < rule.end()) {
      rule.runOut(run);
      run.mustStartOver = true;
    }
    return firstChange;
  }

  private long batch(Rule rule) {
    long forBoundary = Math.max(rule.end(), Math.min(FIRST_BATCH, rows()));
    return Math.min(forBoundary, Math.max(BATCH, peek().entries()));
  }

  private boolean isAfter(Run run, RowOrder order, int[] slots, PackedRow last) {
    int byRank = slots.length == 0 ? 0 : order.compareRanks(run.rank(slots[0]), boundaryRank);
    if (byRank != 0) {
      return byRank > 0;
    }
    run.chargeForSlots(slots);
    return order.compare(PackedRow.of(run, slots), last) > 0;
  }

  /** Sorts the rows that wait in, and moves the boundary up if that leaves too many. */
  private long merge(Run run, Rule rule) {
    RowBuffer buffer = pending;
    if (buffer == null) {
      return UNCHANGED;
    }
    run.charge(buffer.size());
    long oldBytes = bytes() + buffer.bytes();
    long firstChange = apply(buffer, rule.order());
    pending = null;
    run.giveBack(buffer);
    long size = size();
    long capacity = size <= rule.end() ? size : capacity(run, rule);
    if (size > (run.fromScratch ? capacity : 2 * capacity - Math.min(capacity, rule.end()))) {
      truncate(peek().endOfCopies(capacity - 1));
      boundary = peek().last().detached();
      boundaryRank = boundary.rank();
      beyond = Math.addExact(beyond, size - size());
    }
    run.hold(bytes() - oldBytes);
    return firstChange;
  }
}
