package dev.abreast.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapSizeTest {
  private static final long MIB = 1L << 20;

  private final HeapSize size = new HeapSize(8192 * MIB);

  @Test
  void aQuietNodeStaysSmall() {
    allocate(20 * MIB, 600);

    assertThat(size.needed(0)).isEqualTo(512 * MIB);
  }

  @Test
  void roomForGarbageComesAndGoesWithTheLoad() {
    long quiet = size.needed(800 * MIB);

    allocate(400 * MIB, 60);
    assertThat(size.needed(800 * MIB) - quiet).isBetween(2 * 400 * MIB, 4 * 400 * MIB);

    allocate(0, 120);
    assertThat(size.needed(800 * MIB) - quiet).isLessThan(MIB);
  }

  @Test
  void aShortBurstAddsLittle() {
    long quiet = size.needed(800 * MIB);

    allocate(600 * MIB, 1);

    assertThat(size.needed(800 * MIB) - quiet).isLessThan(150 * MIB);
  }

  @Test
  void garbageGetsAQuarterOfTheLimitAtMost() {
    allocate(4000 * MIB, 60);

    assertThat(size.needed(0)).isBetween(2048 * MIB, 2400 * MIB);
    assertThat(size.needed(4000 * MIB)).isEqualTo(8192 * MIB);
  }

  @Test
  void idleMemoryGivesGarbageMoreRoomOnlyUnderLoad() {
    assertThat(size.ample(800 * MIB)).isEqualTo(size.needed(800 * MIB));

    allocate(200 * MIB, 120);
    assertThat(size.ample(800 * MIB) - size.needed(800 * MIB)).isBetween(1300 * MIB, 1500 * MIB);

    allocate(4000 * MIB, 60);
    assertThat(size.ample(0)).isBetween(2730 * MIB, 3000 * MIB);
  }

  @Test
  void halfOfTheLimitAtMostIsHeldReadyForAGraph() {
    assertThat(size.readyFor(10 * MIB)).isEqualTo(60 * MIB);
    assertThat(size.readyFor(10_000 * MIB)).isEqualTo(4096 * MIB);
  }

  private void allocate(long bytesEachSecond, int seconds) {
    for (int second = 0; second < seconds; second++) {
      size.noteAllocated(bytesEachSecond, 1000);
    }
  }
}
