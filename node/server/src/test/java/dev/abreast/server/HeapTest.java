package dev.abreast.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.replication.ProcessMemory;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** This module's tests run under ZGC, from a small heap. */
class HeapTest {
  private static final long MIB = 1L << 20;

  @Test
  void memoryIsPreparedOnlyForManyViewsOrOnAnIdleMachineAndTheHeapThenGrowsIntoIt()
      throws Exception {
    var isIdle = new AtomicBoolean();
    Heap heap = new Heap(isIdle::get);
    fitFully(heap, 40 * MIB, 250 * MIB);
    assertThat(heldBytes()).isLessThan(512 * MIB);
    long spare = ProcessMemory.spareBytes();

    fitFully(heap, 100 * MIB, 250 * MIB);
    assertThat(heldBytes()).isBetween(1245 * MIB, 1265 * MIB);
    assertThat(spare - ProcessMemory.spareBytes()).isGreaterThan(512 * MIB);

    byte[] large = new byte[(int) (300 * MIB)];
    assertThat(Runtime.getRuntime().totalMemory()).isGreaterThan(large.length);
    // The system may take back pages that were only read, so the count can dip and recover.
    assertThat(heldBytes()).isBetween(1245 * MIB, 1265 * MIB);

    isIdle.set(true);
    fitFully(heap, 100 * MIB, 250 * MIB);
    long forGraph = Math.min(1500 * MIB, Runtime.getRuntime().maxMemory() / 2);
    long withBurst = Math.max(forGraph + 150 * MIB, 1265 * MIB);
    assertThat(heldBytes()).isBetween(withBurst - 20 * MIB, withBurst);
  }

  @Test
  void preparingPagesThatAreInUseChangesNoObject() {
    long[] numbers = LongStream.range(0, 4 * MIB).toArray();

    fitFully(new Heap(() -> true), 0, 0);

    assertThat(LongStream.range(0, 4 * MIB).allMatch(i -> numbers[(int) i] == i)).isTrue();
  }

  private static void fitFully(Heap heap, long viewBytes, long graphBytes) {
    for (int step = 0; step < 300; step++) {
      heap.fit(viewBytes, graphBytes);
    }
  }

  /** Java has no call that gives a file's blocks. */
  private static long heldBytes() throws Exception {
    Path file = HeapPages.file().orElseThrow();
    String path = "/proc/" + ProcessHandle.current().pid() + "/fd/" + file.getFileName();
    Process stat = new ProcessBuilder("stat", "-L", "-c", "%b", path).start();
    return 512 * Long.parseLong(stat.inputReader().readLine());
  }
}
