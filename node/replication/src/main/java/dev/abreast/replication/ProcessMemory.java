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

  private ProcessMemory() {}

  public static long limitBytes() throws IOException {
    return Math.min(machineBytes(), dataLimitBytes());
  }

  /** What it may still take, less a margin for all that is not the graph. It can be negative. */
  public static long spareBytes() {
    try {
      String status = Files.readString(Path.of("/proc/self/status"));
      long resident = kibibytes(status, "RssAnon") + kibibytes(status, "RssShmem");
      long left =
          Math.min(
              machineBytes() - (resident << 10),
              dataLimitBytes() - (kibibytes(status, "VmData") << 10));
      return left - Math.max(LEAST_MARGIN_BYTES, limitBytes() / 16);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether a third of the memory is unused, both by this process and by all on the machine. */
  public static boolean isPlentiful() {
    try {
      String all = Files.readString(Path.of("/proc/meminfo"));
      return kibibytes(all, "MemAvailable") > kibibytes(all, "MemTotal") / 3
          && spareBytes() > limitBytes() / 3;
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  private static long machineBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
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
