package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Chooses the connections whose silence a sweep breaks. Each silence lasts as long as it may, since
 * most of a quiet node's writes are {@code alive}. But all that a hot commit reached would then
 * speak again at once, so a crowd starts early, at the lowest even rate that is in time.
 */
final class Silences {
  static final long SWEEP_NANOS = MILLISECONDS.toNanos(20);

  /** The protocol has a silence last for 0.5 to 1 s. */
  private static final int LONGEST_SWEEPS = 46;

  private static final int MOST_SWEEPS_EARLY = 20;

  /** So many in one sweep are never a crowd. */
  private static final int FEW = 8;

  private static final long NEVER_NANOS = Long.MAX_VALUE / 2;

  private long[] endNanos = new long[16];
  private int slots;

  /** How many silences end in this sweep, in the next, and so on. */
  private final int[] ending = new int[MOST_SWEEPS_EARLY + 1];

  private long sweepNanos;

  /**
   * This sweep breaks all that have fewer sweeps left, and {@link #quota} of those with as many.
   */
  private int reach;

  private int quota;

  /** A new slot must be the next one. */
  void begin(int slot, long nowNanos) {
    if (slot == slots && slots++ == endNanos.length) {
      endNanos = Arrays.copyOf(endNanos, 2 * slot);
    }
    endNanos[slot] = nowNanos + LONGEST_SWEEPS * SWEEP_NANOS;
  }

  void forget(int slot, long nowNanos) {
    endNanos[slot] = nowNanos + NEVER_NANOS;
  }

  /** All slots, in the order in which their silences began. */
  int[] longestFirst() {
    int[] order = IntStream.range(0, slots).toArray();
    IntArrays.unstableSort(order, (a, b) -> Long.signum(endNanos[a] - endNanos[b]));
    return order;
  }

  void startSweep(long nowNanos) {
    sweepNanos = nowNanos;
    Arrays.fill(ending, 0);
    for (int slot = 0; slot < slots; slot++) {
      long left = sweepsLeft(slot);
      if (left < ending.length) {
        ending[(int) left]++;
      }
    }
    quota = toBreakNow();
    for (reach = 0; quota > ending[reach]; reach++) {
      quota -= ending[reach];
    }
  }

  /** To be asked once in a sweep. */
  boolean isToBeBroken(int slot) {
    long left = sweepsLeft(slot);
    return left < reach || (left == reach && quota-- > 0);
  }

  private int toBreakNow() {
    int usual = FEW + slots * 5 / 4 / LONGEST_SWEEPS;
    int total = 0;
    int excess = 0;
    int evenRate = 0;
    for (int left = 0; left < ending.length; left++) {
      total += ending[left];
      excess = Math.max(excess, total - left * usual);
      evenRate = Math.max(evenRate, Math.ceilDiv(total, left + 1));
    }
    return Math.min(excess, evenRate);
  }

  private long sweepsLeft(int slot) {
    return Math.max(0, Math.ceilDiv(endNanos[slot] - sweepNanos, SWEEP_NANOS));
  }
}
