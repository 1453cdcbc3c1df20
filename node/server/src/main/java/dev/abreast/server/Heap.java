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

  /** The views themselves, the connections that watch them, and as much again for garbage. */
  private static final int BYTES_FOR_A_VIEW_BYTE = 3;

  /** Garbage comes with the commits, not the views, so past this size of them it gets less room. */
  private static final long MANY_VIEW_BYTES = 340L << 20;

  private static final long STEP_BYTES = 64L << 20;

  private final HotSpotDiagnosticMXBean jvm =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final long limitBytes = Runtime.getRuntime().maxMemory();
  private final @Nullable HeapPages pages = isSet("UseZGC") ? new HeapPages() : null;
  private long softLimitBytes;

  Heap() {
    fit(0);
  }

  /** The limit in the terms of the engine's estimates, which take a reference to be four bytes. */
  long estimatedLimitBytes() {
    return isSet("UseCompressedOops") ? limitBytes : limitBytes / 3 * 2;
  }

  /** Suits the heap to views of this estimated size, a step at a time. One thread calls it. */
  void fit(long viewBytes) {
    long savedBytes = Math.max(0, viewBytes - MANY_VIEW_BYTES) / 4 * 3;
    long wanted =
        Math.min(limitBytes, LEAST_BYTES + BYTES_FOR_A_VIEW_BYTE * viewBytes - savedBytes);
    if (Math.abs(wanted - softLimitBytes) >= STEP_BYTES) {
      softLimitBytes = wanted;
      jvm.setVMOption("SoftMaxHeapSize", Long.toString(wanted));
    }
    // Room for a commit that advances most views at once, or for a failed node's consoles.
    long burstBytes = viewBytes / 2 * 3;
    if (viewBytes >= STEP_BYTES && pages != null) {
      pages.prepareToward(Math.min(limitBytes, wanted + burstBytes));
    }
  }

  private boolean isSet(String option) {
    return Boolean.parseBoolean(jvm.getVMOption(option).getValue());
  }
}
