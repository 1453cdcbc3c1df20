package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.live.terms.LiveOptions;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;

/** Compares the live heap of this JVM with an engine's account. */
final class HeapGauge {
  static final LiveOptions OPTIONS = LiveOptions.forHeap(64 << 20);

  /** A scene that builds much more than the node's budget, even briefly, runs out of heap. */
  static final long JVM_HEAP_BYTES = 160 << 20;

  /** Estimates leave out spare room in tables. */
  private static final int FACTOR = 2;

  /** They leave out little of long values. */
  private static final double FACTOR_FOR_VALUES = 1.2;

  /** Classes that load, the parser's cache and the consoles themselves. */
  private static final long SLACK_BYTES = 6 << 20;

  private final MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
  private final LiveEngine engine;
  private final long baseBytes = liveBytes();

  HeapGauge(LiveEngine engine) {
    this.engine = engine;
  }

  /** Stalled consoles may keep half of what views leave, which no total shows. */
  void check(boolean anyStalled) {
    check(anyStalled, FACTOR);
  }

  /** For views that hold little else than long values. */
  void checkClosely() {
    check(false, FACTOR_FOR_VALUES);
  }

  /** For a full node, whose views may have half of its budget. The rest is not theirs alone. */
  void checkWithinBudget() {
    assertThat(liveBytes() - baseBytes)
        .as("the heap, with %d bytes in views", engine.stats().memoryBytes())
        .isLessThan(OPTIONS.memoryBytes() / 4 * 7);
  }

  private void check(boolean anyStalled, double factor) {
    long viewBytes = engine.stats().memoryBytes();
    long limitBytes = OPTIONS.memoryBytes();
    long arrears = anyStalled ? Math.max(limitBytes / 8, (limitBytes - viewBytes) / 2) : 0;
    long encoded = engine.context.encoded.bytes();
    assertThat(liveBytes() - baseBytes)
        .as("the heap, with %d bytes in views and %d encoded", viewBytes, encoded)
        .isLessThan((long) (factor * (viewBytes + arrears)) + encoded + SLACK_BYTES);
  }

  private long liveBytes() {
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
