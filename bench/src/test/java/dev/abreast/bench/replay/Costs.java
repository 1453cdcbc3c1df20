package dev.abreast.bench.replay;

import com.sun.management.ThreadMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What one phase of a replay cost its thread, for each name of a member. */
final class Costs {
  private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans();

  private static final class Sum {
    long count;
    long nanos;
    long worstNanos;
    long bytes;

    void add(long moreNanos, long moreBytes) {
      count++;
      nanos += moreNanos;
      worstNanos = Math.max(worstNanos, moreNanos);
      bytes += moreBytes;
    }
  }

  private final Map<String, Sum> byName = new TreeMap<>();
  private final Sum all = new Sum();

  static long collections() {
    return COLLECTORS.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum();
  }

  static long collectorMillis() {
    return COLLECTORS.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum();
  }

  void time(String name, Runnable work) {
    long bytes = THREAD.getCurrentThreadAllocatedBytes();
    long nanos = THREAD.getCurrentThreadCpuTime();
    work.run();
    nanos = THREAD.getCurrentThreadCpuTime() - nanos;
    bytes = THREAD.getCurrentThreadAllocatedBytes() - bytes;
    byName.computeIfAbsent(name, _ -> new Sum()).add(nanos, bytes);
    all.add(nanos, bytes);
  }

  long nanos(String name) {
    return byName.getOrDefault(name, new Sum()).nanos;
  }

  void print(String title) {
    System.out.printf(
        "%n%-22s %10s %10s %10s %10s %11s%n",
        title, "count", "total ms", "mean us", "worst ms", "mean bytes");
    byName.forEach(Costs::print);
    print("all", all);
  }

  private static void print(String name, Sum sum) {
    long count = Math.max(1, sum.count);
    System.out.printf(
        "  %-20s %,10d %,10.1f %,10.2f %,10.2f %,11d%n",
        name,
        sum.count,
        sum.nanos / 1e6,
        sum.nanos / 1e3 / count,
        sum.worstNanos / 1e6,
        sum.bytes / count);
  }
}
