package dev.abreast.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the Java heap at the {@link HeapSize}. ZGC lets garbage fill the heap up to its soft limit,
 * however little is live, so one fixed limit would either waste memory on a node with few consoles
 * or keep the collector of a full node running all the time.
 */
final class Heap {
  /** How often {@link #fit} should be called. */
  static final long FIT_MILLIS = 50;

  private static final long STEP_BYTES = 64L << 20;

  private final HotSpotDiagnosticMXBean jvm =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final long limitBytes = Runtime.getRuntime().maxMemory();
  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final HeapSize size = new HeapSize(limitBytes);
  private final @Nullable HeapPages pages = isSet("UseZGC") ? new HeapPages() : null;
  private final BooleanSupplier hasIdleMemory;
  private long softLimitBytes;

  /** The size to which idle memory has let the heap grow. */
  private long idleBytes;

  private long allocatedBytes = threads.getTotalThreadAllocatedBytes();
  private long measuredNanos = System.nanoTime();

  /** Takes more than it needs only while {@code hasIdleMemory} says so. */
  Heap(BooleanSupplier hasIdleMemory) {
    this.hasIdleMemory = hasIdleMemory;
    fit(0, 0);
  }

  /** The limit in the terms of the engine's estimates, which take a reference to be four bytes. */
  long estimatedLimitBytes() {
    return isSet("UseCompressedOops") ? limitBytes : limitBytes / 3 * 2;
  }

  /** Notes what all threads have allocated since the last call, for the next {@link #fit}. */
  void measureGarbage() {
    long bytes = threads.getTotalThreadAllocatedBytes();
    long nanos = System.nanoTime();
    size.noteAllocated(
        bytes - allocatedBytes, TimeUnit.NANOSECONDS.toMillis(nanos - measuredNanos));
    allocatedBytes = bytes;
    measuredNanos = nanos;
  }

  /** Suits the heap to views and a graph of these sizes, a step at a time. One thread calls it. */
  void fit(long viewBytes, long graphBytes) {
    long wanted = size.needed(viewBytes);
    if (pages != null) {
      // Room for a commit that advances most views at once, or for a failed node's consoles.
      long burstBytes = viewBytes / 2 * 3;
      boolean hasViews = viewBytes >= STEP_BYTES;
      long forGraph = size.readyFor(graphBytes);
      long ample = Math.max(size.ample(viewBytes), forGraph);
      long useful = Math.min(limitBytes, hasViews ? ample + burstBytes : forGraph);
      long ready = hasViews ? wanted + burstBytes : 0;
      if (useful > Math.max(ready, idleBytes) && hasIdleMemory.getAsBoolean()) {
        // Only a step ahead of the pages, since other nodes may be taking the same memory.
        idleBytes = Math.min(useful, pages.preparedBytes() + STEP_BYTES);
      }
      pages.prepareToward(Math.min(limitBytes, Math.max(ready, idleBytes)), !hasViews);
      // Garbage may fill what the node holds anyway, but nobody waits for more to be had.
      wanted = Math.clamp(Math.min(idleBytes, pages.preparedBytes()) - burstBytes, wanted, ample);
    }
    if (Math.abs(wanted - softLimitBytes) >= STEP_BYTES) {
      softLimitBytes = wanted;
      jvm.setVMOption("SoftMaxHeapSize", Long.toString(wanted));
    }
  }

  private boolean isSet(String option) {
    return Boolean.parseBoolean(jvm.getVMOption(option).getValue());
  }
}
