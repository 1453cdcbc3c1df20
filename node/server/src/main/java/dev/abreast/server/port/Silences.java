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

  /** How long a patient client waits. It has as long as any other to spare for a late node. */
  static final long PATIENT_MILLIS = 2500;

  private static final int LONGEST_PATIENT_SWEEPS = 71;

  /**
   * A silence that begins this soon after a request is never a long one. A client holds a query
   * back from the next node if the last one gave a sign of life half a second into it, and then
   * fell silent.
   */
  private static final long AFTER_REQUEST_NANOS = MILLISECONDS.toNanos(500);

  private static final int MOST_SWEEPS_EARLY = 20;

  /** So many in one sweep are never a crowd. */
  private static final int FEW = 8;

  private static final long NEVER_NANOS = Long.MAX_VALUE / 2;

  private long[] endNanos = new long[16];

  /** When each slot's silences begin to be long ones. */
  private long[] patientNanos = new long[16];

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
  void add(int slot, long nowNanos) {
    if (slot == slots && slots++ == endNanos.length) {
      endNanos = Arrays.copyOf(endNanos, 2 * slot);
      patientNanos = Arrays.copyOf(patientNanos, 2 * slot);
    }
    patientNanos[slot] = nowNanos + NEVER_NANOS;
    begin(slot, nowNanos);
  }

  void begin(int slot, long nowNanos) {
    int sweeps = nowNanos - patientNanos[slot] < 0 ? LONGEST_SWEEPS : LONGEST_PATIENT_SWEEPS;
    endNanos[slot] = nowNanos + sweeps * SWEEP_NANOS;
  }

  /** Makes the slot's silences long ones, once the request that has just come is not a new one. */
  void lengthenLater(int slot, long nowNanos) {
    patientNanos[slot] = nowNanos + AFTER_REQUEST_NANOS;
    long shortEndNanos = nowNanos + LONGEST_SWEEPS * SWEEP_NANOS;
    if (endNanos[slot] - shortEndNanos > 0) {
      endNanos[slot] = shortEndNanos;
    }
  }

  void forget(int slot, long nowNanos) {
    endNanos[slot] = nowNanos + NEVER_NANOS;
  }

  /** All slots, in the order in which their silences must end. */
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
