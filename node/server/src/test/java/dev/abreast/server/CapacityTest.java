package dev.abreast.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapacityTest {
  @ParameterizedTest
  @CsvSource({"4096, 1600, 512", "1024, 688, 256", "704, 688, 44"})
  void historyTakesOnlyWhatTheMemoryHolds(long memoryMib, long takenMib, long historyMib) {
    assertThat(Capacity.historyBytesIn(memoryMib << 20, takenMib << 20))
        .isEqualTo(historyMib << 20);
  }
}
