package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class RangesTest {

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

  private double anyNumber() {
    return Math.scalb(random.nextDouble(-1, 1), random.nextInt(-30, 70));
  }
}
