package dev.abreast.graph.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class MemoryTest {
  private final Memory memory = new Memory();

  @Test
  void preparingThatComesLateChangesNothing() {
    for (int stretch = 0; stretch < 10; stretch++) {
      while (!memory.needsPreparing()) {
        memory.allocatePages(1);
      }
      Runnable preparing = memory.prepare();
      assertThat(memory.needsPreparing()).isFalse();
      long page = 0;
      while (!memory.needsPreparing()) {
        page = memory.allocateZeroedPage();
        memory.setLong(page, page);
      }
      preparing.run();

      assertThat(memory.getLong(page)).isEqualTo(page);
      assertThat(memory.getLong(memory.allocateZeroedPage())).isZero();
    }
    memory.discard();
  }

  @Test
  void discardedMemoryNoLongerCountsTowardTheDataLimit() throws IOException {
    long page = 0;
    for (int chunk = 0; chunk < 256; chunk++) {
      page = memory.allocatePages((64 << 20) / Memory.PAGE_BYTES);
    }
    memory.setLong(page, 7);
    Runnable late = memory.prepare();
    long before = dataBytes();

    memory.discard();

    assertThat(before - dataBytes()).isGreaterThan(12L << 30);
    late.run();
    assertThat(memory.getLong(page)).isZero();
  }

  /** What {@code ulimit -d} counts. */
  private static long dataBytes() throws IOException {
    String status = Files.readString(Path.of("/proc/self/status"));
    return Long.parseLong(status.replaceFirst("(?s).*VmData:\\s+(\\d+).*", "$1")) << 10;
  }
}
