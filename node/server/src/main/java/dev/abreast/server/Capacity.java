package dev.abreast.server;

import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.Stamp;
import dev.abreast.replication.ProcessMemory;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How large a graph this node has room for, and what it tells the operator as that runs out. */
public final class Capacity {
  /** How often {@link #watch} should be called. */
  static final long WATCH_MILLIS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(Capacity.class);

  /** The JVM's own code and threads, network buffers, and the outcomes of recent commits. */
  private static final long RESERVED_BYTES = 384L << 20;

  /** Each core brings threads, with their stacks, buffers and compiler's scratch space. */
  private static final long RESERVED_BYTES_PER_CORE = 8L << 20;

  /** The graph and its history each get this fraction of even the smallest memory. */
  private static final int LEAST_SHARE = 16;

  private Pressure logged = Pressure.NONE;

  private enum Pressure {
    NONE(""),
    NEAR_LIMIT(
        "the graph takes %d MiB of its limit of %d MiB, past which it can't grow: delete data, or"
            + " give every voter more memory or a higher --graph-mib"),
    NEAR_CAPACITY(
        "the graph takes %d MiB of the %d MiB that this node has room for: give it more memory"),
    TOO_SMALL(
        "this node is too small for the graph, which takes %d MiB where it has room for %d MiB:"
            + " give it more memory before it runs out");

    private final String advice;

    Pressure(String advice) {
      this.advice = advice;
    }

    static Pressure of(Graph graph) {
      long size = graph.stats().sizeBytes();
      if (size < roomIn(graph) / 5 * 4) {
        return NONE;
      } else if (graph.limitBytes() <= graph.capacityBytes() && size <= graph.capacityBytes()) {
        return NEAR_LIMIT;
      }
      return size > graph.capacityBytes() ? TOO_SMALL : NEAR_CAPACITY;
    }
  }

  Capacity() {}

  /**
   * Four fifths of the memory that the heap, the feed and history leave, since indexes and
   * part-used pages don't count in a graph's size. A machine too small for all of those at their
   * limits still gets a sixteenth of its memory.
   */
  public static long defaultBytes(long historyBytes) throws IOException {
    long memory = ProcessMemory.limitBytes();
    return Math.max((memory - takenBytes() - historyBytes) / 5 * 4, memory / LEAST_SHARE);
  }

  /** The usual figure, or less if the memory doesn't hold that beside the smallest graph. */
  public static long defaultHistoryBytes() throws IOException {
    return historyBytesIn(ProcessMemory.limitBytes(), takenBytes());
  }

  static long historyBytesIn(long memory, long takenBytes) {
    long least = memory / LEAST_SHARE;
    long left = memory - takenBytes - least / 4 * 5;
    return Math.min(GraphOptions.DEFAULT.historyBytes(), Math.max(left, least));
  }

  /** What is neither the graph's nor its history's. */
  private static long takenBytes() {
    Runtime runtime = Runtime.getRuntime();
    long reserved = RESERVED_BYTES + RESERVED_BYTES_PER_CORE * runtime.availableProcessors();
    return runtime.maxMemory() + runtime.maxMemory() / 8 + reserved;
  }

  /** What the operator should know about the graph's size, or null if there is ample room. */
  static @Nullable String warning(Graph graph) {
    Pressure pressure = Pressure.of(graph);
    return pressure == Pressure.NONE
        ? null
        : pressure.advice.formatted(graph.stats().sizeBytes() >> 20, roomIn(graph) >> 20);
  }

  /** The graph's limit, or 0 where none is known. */
  static long limitBytes(Graph graph) {
    return graph.limitBytes() == Stamp.NO_LIMIT ? 0 : graph.limitBytes();
  }

  /** Logs each new warning. One thread calls it. */
  void watch(Graph graph) {
    Pressure pressure = Pressure.of(graph);
    if (pressure != logged && pressure != Pressure.NONE) {
      LOG.warn("Short of memory: {}.", warning(graph));
    }
    logged = pressure;
  }

  private static long roomIn(Graph graph) {
    return Math.min(graph.limitBytes(), graph.capacityBytes());
  }
}
