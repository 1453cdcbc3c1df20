package dev.abreast.view.eval;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * This JVM's collector gives an array past some size whole pages of its own, so it may take several
 * times its length. That differs between nodes, so nothing in the log may depend on it.
 */
final class LargeArrays {
  private static final long HEADER = 16;
  private static final long ZGC_PAGE_BYTES = 2 << 20;
  private static final long ZGC_MOST_SHARED_PAGE_BYTES = 32 << 20;

  /** The largest object that shares its page with others. */
  private static final long MOST_SHARING_BYTES;

  private static final long PAGE_BYTES;

  static final long REFERENCE_BYTES;

  static {
    var vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    REFERENCE_BYTES = Boolean.parseBoolean(vm.getVMOption("UseCompressedOops").getValue()) ? 4 : 8;
    if (Boolean.parseBoolean(vm.getVMOption("UseZGC").getValue())) {
      long sharedPage = Long.highestOneBit(Runtime.getRuntime().maxMemory() / 32);
      PAGE_BYTES = ZGC_PAGE_BYTES;
      MOST_SHARING_BYTES = Math.clamp(sharedPage, PAGE_BYTES, ZGC_MOST_SHARED_PAGE_BYTES) / 8;
    } else if (Boolean.parseBoolean(vm.getVMOption("UseG1GC").getValue())) {
      PAGE_BYTES = Long.parseLong(vm.getVMOption("G1HeapRegionSize").getValue());
      MOST_SHARING_BYTES = PAGE_BYTES / 2;
    } else {
      PAGE_BYTES = 1;
      MOST_SHARING_BYTES = Long.MAX_VALUE;
    }
  }

  private LargeArrays() {}

  /** What an array with contents of this size takes, besides its header. */
  static long rounded(long bytes) {
    long whole = HEADER + bytes;
    return whole <= MOST_SHARING_BYTES
        ? bytes
        : Math.ceilDiv(whole, PAGE_BYTES) * PAGE_BYTES - HEADER;
  }
}
