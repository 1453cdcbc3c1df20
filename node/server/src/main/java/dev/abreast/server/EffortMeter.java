package dev.abreast.server;

import com.sun.management.OperatingSystemMXBean;
import dev.abreast.live.budget.Room;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Measures how busy this node's cores are, with what the host and other programs take of them. */
final class EffortMeter {
  /** How often {@link #measure} should be called. */
  static final long PERIOD_MILLIS = 500;

  /** The unit of Linux's {@code /proc/stat}. */
  private static final long NANOS_A_TICK = 10_000_000;

  /** A compiler that works for more than this share of the time is not nearly done. */
  private static final double COLD_SHARE = 0.2;

  /** With less than this share of the cores idle, threads often wait for one. */
  private static final double LEAST_IDLE_SHARE = 0.15;

  private static final double LEAST_LASTING_SHARE = 0.25;
  private static final String ALLOWED_CORES = "Cpus_allowed:";

  /** Running totals, in nanoseconds. */
  record Reading(long elapsed, long own, long idle, long compiling, long starting) {}

  private final LongSupplier startingNanos;
  private Reading last;
  private volatile Room.Effort latest = Room.Effort.UNKNOWN;
  private volatile boolean areCoresFull;

  /** Takes the running total of the CPU time of first evaluations. */
  EffortMeter(LongSupplier startingNanos) {
    this.startingNanos = startingNanos;
    last = read();
  }

  /** Any thread may ask. */
  Room.Effort latest() {
    return latest;
  }

  /** Whether this node and other programs leave hardly a core idle. Any thread may ask. */
  boolean areCoresFull() {
    return areCoresFull;
  }

  /** One thread calls it. */
  void measure() {
    Reading now = read();
    int cores = Runtime.getRuntime().availableProcessors();
    latest = between(last, now, cores);
    areCoresFull = now.idle - last.idle < LEAST_IDLE_SHARE * cores * (now.elapsed - last.elapsed);
    last = now;
  }

  /**
   * Time that others take counts for no more than the node's own. A node that does little on a
   * crowded machine would gain little by doing less.
   */
  static Room.Effort between(Reading from, Reading to, int cores) {
    double elapsed = Math.max(1, to.elapsed - from.elapsed);
    double own = (to.own - from.own) / elapsed / cores;
    double taken = 1 - (to.idle - from.idle) / elapsed / cores;
    double busy = Math.min(1, Math.max(own, Math.min(taken, 2 * own)));
    long compiling = to.compiling - from.compiling;
    // The compiler's time includes its waits for a core.
    double passing = to.starting - from.starting + compiling / 2.0;
    double lasting = Math.max(LEAST_LASTING_SHARE, 1 - passing / Math.max(1, to.own - from.own));
    return new Room.Effort(
        busy, busy * lasting, compiling > COLD_SHARE * elapsed, Math.clamp(taken, busy, 1));
  }

  private Reading read() {
    return new Reading(
        System.nanoTime(),
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime(),
        idleTicks() * NANOS_A_TICK,
        TimeUnit.MILLISECONDS.toNanos(
            ManagementFactory.getCompilationMXBean().getTotalCompilationTime()),
        startingNanos.getAsLong());
  }

  /** Of the cores that this process may run on. Stolen time is not idle. */
  private static long idleTicks() {
    try {
      BigInteger allowed = BigInteger.ZERO;
      for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
        if (line.startsWith(ALLOWED_CORES)) {
          allowed =
              new BigInteger(line.substring(ALLOWED_CORES.length()).replace(",", "").strip(), 16);
        }
      }
      long ticks = 0;
      for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
        if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
          // The core's number, and its time as user, nice, system, idle and waiting for a disk.
          String[] fields = line.substring("cpu".length()).split(" ", -1);
          if (allowed.testBit(Integer.parseInt(fields[0]))) {
            ticks += Long.parseLong(fields[4]) + Long.parseLong(fields[5]);
          }
        }
      }
      return ticks;
    } catch (IOException noFreeFile) {
      return 0;
    }
  }
}
