package dev.abreast.replication;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The memory that the machine, a container and {@code ulimit -d} allow this process. */
public final class ProcessMemory {
  private static final long LEAST_MARGIN_BYTES = 128L << 20;

  private static volatile long heapFileBytes;

  private ProcessMemory() {}

  /**
   * Notes how much memory the heap's file holds. The system charges the process for all of that,
   * but counts a page as resident only once the heap has used it.
   */
  public static void noteHeapFile(long bytes) {
    heapFileBytes = bytes;
  }

  public static long limitBytes() throws IOException {
    return Math.min(machineBytes(), dataLimitBytes());
  }

  /** What it may still take, less a margin for all that is not the graph. It can be negative. */
  public static long spareBytes() {
    try {
      String status = Files.readString(Path.of("/proc/self/status"));
      long shared = Math.max(kibibytes(status, "RssShmem") << 10, heapFileBytes);
      long left =
          Math.min(
              machineBytes() - shared - (kibibytes(status, "RssAnon") << 10),
              dataLimitBytes() - (kibibytes(status, "VmData") << 10));
      return left - Math.max(LEAST_MARGIN_BYTES, limitBytes() / 16);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether a third of the memory is unused: of this process, its container and the machine. */
  public static boolean isPlentiful() {
    try {
      String meminfo = Files.readString(Path.of("/proc/meminfo"));
      return isPlentiful(meminfo, machineBytes(), system().getFreeMemorySize())
          && spareBytes() > limitBytes() / 3;
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  /**
   * The JVM's two figures are a container's if that has less than the machine. Its free memory
   * leaves out cached files, so for a machine the system's own estimate is the better one.
   */
  static boolean isPlentiful(String meminfo, long totalBytes, long freeBytes) {
    long machine = kibibytes(meminfo, "MemTotal");
    boolean isContainer = totalBytes < machine << 10;
    return kibibytes(meminfo, "MemAvailable") > machine / 3
        && (!isContainer || freeBytes > totalBytes / 3);
  }

  private static long machineBytes() {
    return system().getTotalMemorySize();
  }

  private static OperatingSystemMXBean system() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  }

  private static long dataLimitBytes() throws IOException {
    return numberAfter("Max data size", Files.readString(Path.of("/proc/self/limits")))
        .orElse(Long.MAX_VALUE);
  }

  private static long kibibytes(String status, String name) {
    return numberAfter(name + ":", status).orElse(0);
  }

  private static OptionalLong numberAfter(String name, String text) {
    Matcher found = Pattern.compile(name + "\\s+(\\d{1,18}) ").matcher(text);
    return found.find() ? OptionalLong.of(Long.parseLong(found.group(1))) : OptionalLong.empty();
  }
}
