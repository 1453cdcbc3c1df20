package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RangesTest {
  private static final Name LABEL = Name.of("Truck");
  private static final Name PROPERTY = Name.of("speed");

  private final Random random = new Random(1);

  @Test
  void placesNeverFallAsNumbersRise() {
    int last = Ranges.place(Double.NEGATIVE_INFINITY);
    assertThat(last).isNotNegative();
    for (double number : random.doubles(100_000).map(_ -> anyNumber()).sorted().toArray()) {
      assertThat(Ranges.place(number)).isGreaterThanOrEqualTo(last);
      last = Ranges.place(number);
    }
    assertThat(Ranges.place(Double.POSITIVE_INFINITY)).isEqualTo(Ranges.LAST);
    assertThat(Ranges.place(-0.0)).isEqualTo(Ranges.place(0L));
    assertThat(Ranges.place(Double.NaN)).isEqualTo(Ranges.NOWHERE);
  }

  @Test
  void aValueTouchesAKeyOfARangeIfItEntersItAndNoneIfItStaysOutside() {
    for (int round = 0; round < 20_000; round++) {
      int first = random.nextInt(Integer.MAX_VALUE);
      int last = Math.max(first, near(first));
      Set<Long> watched = new HashSet<>();
      Ranges.keys(LABEL, PROPERTY, first, last, watched::add);
      assertThat(watched.size()).isBetween(1, 210);

      int to = near(random.nextBoolean() ? first : last);
      int from = random.nextInt(5) == 0 ? Ranges.NOWHERE : near(to);
      Set<Long> touched = new HashSet<>();
      Ranges.keysApart(LABEL, PROPERTY, to, from, touched::add);
      touched.retainAll(watched);
      if (from < first || from > last) {
        assertThat(touched.size()).isEqualTo(first <= to && to <= last ? 1 : 0);
      }
    }
  }

  private double anyNumber() {
    return Math.scalb(random.nextDouble(-1, 1), random.nextInt(-30, 70));
  }

  private int near(int place) {
    return Math.clamp((long) place + (random.nextInt() >> random.nextInt(32)), 0, Ranges.LAST);
  }
}
