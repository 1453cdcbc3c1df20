package dev.abreast.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.util.ArrayList;

/**
 * Keeps the Java heap in proportion to the node's views. ZGC lets garbage fill the heap up to its
 * soft limit, however little is live, so one fixed limit would either waste memory on a node with
 * few consoles or keep the collector of a full node running all the time.
 *
 * <p>Above the soft limit there is spare room, for a commit that advances most views at once. ZGC
 * grows the heap only when a thread finds it full, and every other thread then waits its turn for
 * fresh pages. So the heap is grown beforehand.
 */
final class Heap {
  /** How often {@link #fit} should be called. */
  static final long FIT_MILLIS = 500;

  private static final long LEAST_BYTES = 512L << 20;

  /** The views themselves, the connections that watch them, and nearly as much for garbage. */
  private static final double BYTES_FOR_A_VIEW_BYTE = 2.75;

  private static final double SPARE_FOR_A_VIEW_BYTE = 0.75;
  private static final long STEP_BYTES = 64L << 20;
  private static final long LARGEST_FILLER_BYTES = 1L << 30;

  private final HotSpotDiagnosticMXBean jvm =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final Runtime runtime = Runtime.getRuntime();
  private final long limitBytes = runtime.maxMemory();
  private final boolean growsOnDemand = isSet("UseZGC");
  private long softLimitBytes;

  Heap() {
    fit(0);
  }

  /** The limit in the terms of the engine's estimates, which take a reference to be four bytes. */
  long estimatedLimitBytes() {
    return isSet("UseCompressedOops") ? limitBytes : limitBytes / 3 * 2;
  }

  /**
   * Suits the heap to views of this estimated size, which may take seconds. One thread calls it.
   */
  void fit(long viewBytes) {
    long wanted = Math.min(limitBytes, LEAST_BYTES + (long) (BYTES_FOR_A_VIEW_BYTE * viewBytes));
    if (Math.abs(wanted - softLimitBytes) < STEP_BYTES) {
      return;
    }
    softLimitBytes = wanted;
    jvm.setVMOption("SoftMaxHeapSize", Long.toString(wanted));
    long spareBytes = (long) (SPARE_FOR_A_VIEW_BYTE * viewBytes);
    if (growsOnDemand && spareBytes >= STEP_BYTES) {
      growTo(Math.min(wanted + spareBytes, limitBytes / 2));
    }
  }

  /**
   * The JVM has no call for this, but an array that fits in no free range gets new memory. The
   * references are soft, so that these arrays never make the heap run out.
   */
  private void growTo(long bytes) {
    var fillers = new ArrayList<SoftReference<byte[]>>();
    try {
      for (long filled = 0, lacking;
          filled < bytes && (lacking = bytes - runtime.totalMemory()) >= STEP_BYTES;
          filled += lacking) {
        fillers.add(new SoftReference<>(new byte[(int) Math.min(lacking, LARGEST_FILLER_BYTES)]));
      }
    } finally {
      Reference.reachabilityFence(fillers);
    }
  }

  private boolean isSet(String option) {
    return Boolean.parseBoolean(jvm.getVMOption(option).getValue());
  }
}
