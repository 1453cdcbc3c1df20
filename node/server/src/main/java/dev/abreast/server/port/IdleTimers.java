package dev.abreast.server.port;

import static dev.abreast.server.port.Silences.SWEEP_NANOS;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The timers of one socket thread's connections, as one array that is swept. A scheduled task for
 * each connection would outlive every young collection, and cost several cache misses to reorder.
 */
final class IdleTimers {
  /**
   * Called when a connection has been silent, and otherwise once a second. A visit costs a dozen
   * cache misses, so one that has said it needs none is left alone, unless the lane's sweep is late
   * or the cluster's epoch has changed.
   */
  interface Listener {
    /** Returns for how many nanoseconds it needs no visit. */
    long onTimer(boolean silent);
  }

  private static final int SWEEPS_A_CALL = 40;

  private final SessionThread thread;
  private final LongSupplier epoch;
  private final Silences silences = new Silences();
  private final IntArrayList freeSlots = new IntArrayList();
  private @Nullable Listener[] listeners = new Listener[16];
  private long[] calmUntilNanos = new long[16];
  private long seenEpoch;
  private long scheduledNanos;
  private int slots;
  private int phase;
  private boolean sweeping;

  IdleTimers(SessionThread thread, LongSupplier epoch) {
    this.epoch = epoch;
    this.thread = thread;
  }

  /** Returns the slot by which the other methods know the connection. */
  int add(Listener listener) {
    int slot = freeSlots.isEmpty() ? slots++ : freeSlots.popInt();
    if (slot == listeners.length) {
      listeners = Arrays.copyOf(listeners, slot * 2);
      calmUntilNanos = Arrays.copyOf(calmUntilNanos, slot * 2);
    }
    listeners[slot] = listener;
    visitSoon(slot);
    silences.add(slot, thread.nanoTime());
    if (!sweeping) {
      sweepLater();
    }
    return slot;
  }

  void remove(int slot) {
    listeners[slot] = null;
    silences.forget(slot, thread.nanoTime());
    freeSlots.add(slot);
  }

  void visitSoon(int slot) {
    calmUntilNanos[slot] = thread.nanoTime();
  }

  void spoke(int slot) {
    silences.begin(slot, thread.nanoTime());
  }

  /** A client that waits out longer silences has made a request. */
  void heardFromPatient(int slot) {
    silences.lengthenLater(slot, thread.nanoTime());
  }

  private void sweep() {
    long now = thread.nanoTime();
    // A late sweep also takes the shares of those that it has missed.
    int shares = Math.clamp((now - scheduledNanos) / SWEEP_NANOS, 1, SWEEPS_A_CALL);
    phase = (phase + shares) % SWEEPS_A_CALL;
    if (epoch.getAsLong() != seenEpoch) {
      seenEpoch = epoch.getAsLong();
      Arrays.fill(calmUntilNanos, now);
    }
    boolean visitAll = thread.lane().isSweepLate();
    silences.startSweep(now);
    // After a stall every connection is due, and some clients are about to give up.
    int[] order = shares == SWEEPS_A_CALL ? silences.longestFirst() : IntArrays.EMPTY_ARRAY;
    for (int i = 0; i < slots; i++) {
      int slot = i < order.length ? order[i] : i;
      boolean due =
          Math.floorMod(phase - slot, SWEEPS_A_CALL) < shares
              && (visitAll || now - calmUntilNanos[slot] >= 0);
      boolean silent = silences.isToBeBroken(slot);
      Listener listener = listeners[slot];
      if (listener != null && (silent || due)) {
        if (silent) {
          spoke(slot);
        }
        long calmNanos = listener.onTimer(silent);
        calmUntilNanos[slot] = now + calmNanos;
      }
    }
    // After the visits: a node that wakes must not break its silence before its groups' notices.
    thread.lagNotifier().check();
    thread.rebalancer().check();
    sweepLater();
  }

  private void sweepLater() {
    sweeping = freeSlots.size() < slots;
    if (sweeping) {
      scheduledNanos = thread.nanoTime();
      thread.schedule(SWEEP_NANOS, this::sweep);
    }
  }
}
