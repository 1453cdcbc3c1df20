package dev.abreast.cypher.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ArithmeticTest {
  @Test
  void aFloatIsRoundedAsItsShortestDecimalIs() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 200_000; round++) {
      int digits = random.nextInt(12);
      long units = random.nextLong() >> random.nextInt(10, 64);
      double tie = BigDecimal.valueOf(10 * units + 5, digits + 1).doubleValue();
      double other = Math.scalb(random.nextDouble(-1, 1), random.nextInt(-40, 50));
      for (double value : new double[] {tie, Math.nextUp(tie), Math.nextDown(tie), other}) {
        Double expected =
            BigDecimal.valueOf(value).setScale(digits, RoundingMode.HALF_UP).doubleValue();
        Double rounded = Arithmetic.round(value, digits, "HALF_UP");
        assertThat((Object) rounded).isEqualTo(expected);
      }
    }
  }
}
