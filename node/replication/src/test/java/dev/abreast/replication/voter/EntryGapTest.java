package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EntryGapTest {
  private static final long STEP_MICROS = 50;
  private static final long FOR_EVER = Long.MAX_VALUE;

  private final EntryGap gap = new EntryGap(0);
  private long nowNanos;

  @Test
  void withIdleCoresEntriesAreAMillisecondApart() {
    assertThat(nextGapMicros(0, FOR_EVER, 1000)).isEqualTo(1000);
    assertThat(nextGapMicros(0.5, FOR_EVER, 1000)).isEqualTo(1000);
  }

  @Test
  void theGapGrowsWithTheCoresInUseUpToABound() {
    assertThat(nextGapMicros(0.65, FOR_EVER, 1000)).isBetween(2950L, 3050L);
    assertThat(nextGapMicros(1, FOR_EVER, 1000)).isEqualTo(5000);
  }

  @Test
  void writersThatHaveSentAllWaitOnlyHalfOfTheGapMore() {
    assertThat(nextGapMicros(1, 300, 1000)).isEqualTo(2800);
    assertThat(nextGapMicros(1, 1500, 1000)).isEqualTo(4000);
  }

  @Test
  void aLongerGapForADistantMajorityStillHolds() {
    assertThat(nextGapMicros(0, 300, 4000)).isEqualTo(4000);
    assertThat(nextGapMicros(1, FOR_EVER, 8000)).isEqualTo(8000);
  }

  @Test
  void writersThatKeepAwaitingAnswersSeldomWaitAndAStreamSoonDoesAgain() {
    long[] ofWriters = LongStream.range(0, 200).map(_ -> nextGapMicros(1, 300, 1000)).toArray();
    assertThat(LongStream.of(ofWriters).skip(100).filter(micros -> micros > 1000)).hasSize(3);
    long[] ofStream = LongStream.range(0, 50).map(_ -> nextGapMicros(1, FOR_EVER, 1000)).toArray();
    assertThat(LongStream.of(ofStream).skip(32)).containsOnly(5000L);
  }

  /** Waits for the next entry, while a commit comes at each step for some time. */
  private long nextGapMicros(double coresInUse, long commitsForMicros, long leastMicros) {
    long micros = 0;
    long waitNanos;
    do {
      micros += STEP_MICROS;
      nowNanos += STEP_MICROS * 1000;
      long bytes = Math.min(micros, commitsForMicros);
      waitNanos = gap.waitNanos(bytes, leastMicros * 1000, coresInUse, nowNanos);
    } while (waitNanos > 0);
    gap.onEntry(nowNanos);
    return micros;
  }
}
