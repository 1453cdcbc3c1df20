package dev.abreast.graph.memory;

import static org.assertj.core.api.Assertions.assertThat;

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
}
