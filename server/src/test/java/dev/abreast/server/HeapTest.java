package dev.abreast.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** This module's tests run under ZGC, from a small heap. */
class HeapTest {
  private static final long MIB = 1L << 20;

  @Test
  void theHeapGrowsAheadOfTheViewsToHalfOfItsLimit() {
    Runtime runtime = Runtime.getRuntime();
    Heap heap = new Heap();
    heap.fit(40 * MIB);
    assertThat(runtime.totalMemory()).isLessThan(512 * MIB);

    heap.fit(100 * MIB);
    assertThat(runtime.totalMemory()).isBetween(790 * MIB, 1000 * MIB);

    heap.fit(runtime.maxMemory());
    long half = runtime.maxMemory() / 2;
    assertThat(runtime.totalMemory()).isBetween(half - 64 * MIB, half + 128 * MIB);
  }
}
