package dev.abreast.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the Java heap in proportion to the node's views. ZGC lets garbage fill the heap up to its
 * soft limit, however little is live, so one fixed limit would either waste memory on a node with
 * few consoles or keep the collector of a full node running all the time.
 */
final class Heap {
  /** How often {@link #fit} should be called. */
  static final long FIT_MILLIS = 50;

  private static final long LEAST_BYTES = 512L << 20;

  /** Garbage comes with the commits, not the views, so a node with a few is soon given this. */
  private static final long BUSY_BYTES = 1792L << 20;

  private static final int BYTES_FOR_A_FIRST_VIEW_BYTE = 6;

  /** Beyond that: the views themselves, the connections that watch them, and some garbage. */
  private static final double BYTES_FOR_A_VIEW_BYTE = 2.25;

  private static final long BASE_BYTES = 768L << 20;

  /** About what a busy leader's queries leave behind in a second. */
  private static final long GARBAGE_BYTES = 1536L << 20;

  /**
   * A leader that runs the queries of this many commits between two calls makes as much garbage.
   */
  private static final int BUSY_COMMITS = 250;

  private static final int BUSY_CALLS = 1200;

  private static final long STEP_BYTES = 64L << 20;

  private final HotSpotDiagnosticMXBean jvm =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final long limitBytes = Runtime.getRuntime().maxMemory();
  private final @Nullable HeapPages pages = isSet("UseZGC") ? new HeapPages() : null;
  private long softLimitBytes;
  private long lastDecided;

  /** For how many more calls the node counts as a busy leader. */
  private int busyCalls;

  Heap() {
    fit(0);
  }

  /** The limit in the terms of the engine's estimates, which take a reference to be four bytes. */
  long estimatedLimitBytes() {
    return isSet("UseCompressedOops") ? limitBytes : limitBytes / 3 * 2;
  }

  /** Notes how many commits' queries this node has run so far, before each {@link #fit}. */
  void noteDecided(long commits) {
    busyCalls = commits - lastDecided >= BUSY_COMMITS ? BUSY_CALLS : Math.max(0, busyCalls - 1);
    lastDecided = commits;
  }

  /** Suits the heap to views of this estimated size, a step at a time. One thread calls it. */
  void fit(long viewBytes) {
    long ofFew = LEAST_BYTES + BYTES_FOR_A_FIRST_VIEW_BYTE * viewBytes;
    long ofMany = Math.max(BUSY_BYTES, BASE_BYTES + (long) (BYTES_FOR_A_VIEW_BYTE * viewBytes));
    long wanted =
        Math.min(limitBytes, busyCalls > 0 ? ofMany + GARBAGE_BYTES : Math.min(ofFew, ofMany));
    if (Math.abs(wanted - softLimitBytes) >= STEP_BYTES) {
      softLimitBytes = wanted;
      jvm.setVMOption("SoftMaxHeapSize", Long.toString(wanted));
    }
    // Room for a commit that advances most views at once, or for a failed node's consoles.
    long burstBytes = viewBytes / 2 * 3;
    if (pages != null) {
      pages.prepareToward(viewBytes < STEP_BYTES ? 0 : Math.min(limitBytes, wanted + burstBytes));
    }
  }

  private boolean isSet(String option) {
    return Boolean.parseBoolean(jvm.getVMOption(option).getValue());
  }
}
