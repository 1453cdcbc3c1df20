package dev.abreast.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapSizeTest {
  private static final long MIB = 1L << 20;

  private final HeapSize size = new HeapSize(8192 * MIB);

  @Test
  void aQuietNodeStaysSmall() {
    allocate(20 * MIB, 600);

    assertThat(size.forViews(0)).isEqualTo(512 * MIB);
  }

  @Test
  void roomForGarbageComesAndGoesWithTheLoad() {
    long quiet = size.forViews(800 * MIB);

    allocate(400 * MIB, 60);
    assertThat(size.forViews(800 * MIB) - quiet).isBetween(2 * 400 * MIB, 4 * 400 * MIB);

    allocate(0, 120);
    assertThat(size.forViews(800 * MIB) - quiet).isLessThan(MIB);
  }

  @Test
  void aShortBurstAddsLittle() {
    long quiet = size.forViews(800 * MIB);

    allocate(600 * MIB, 1);

    assertThat(size.forViews(800 * MIB) - quiet).isLessThan(150 * MIB);
  }

  @Test
  void garbageGetsAQuarterOfTheLimitAtMost() {
    allocate(4000 * MIB, 60);

    assertThat(size.forViews(0)).isBetween(2048 * MIB, 2400 * MIB);
    assertThat(size.forViews(4000 * MIB)).isEqualTo(8192 * MIB);
  }

  private void allocate(long bytesEachSecond, int seconds) {
    for (int second = 0; second < seconds; second++) {
      size.noteAllocated(bytesEachSecond, 1000);
    }
  }
}
