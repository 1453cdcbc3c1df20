package dev.abreast.cypher.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class ExactSumTest {
  @Test
  void itIsTheExactSumRoundedOnceWhateverCameAndWent() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 2000; round++) {
      ExactSum sum = new ExactSum();
      sum.add(0.0, 1);
      BigDecimal exact = BigDecimal.ZERO;
      int centre = random.nextInt(-1080, 1024);
      for (int i = 0; i < 12; i++) {
        double real = Math.scalb(random.nextDouble(-1, 1), centre - random.nextInt(60));
        long integer = round % 2 == 0 ? 0 : random.nextLong();
        double passing = Double.longBitsToDouble(random.nextLong());
        long weight = random.nextLong(1, 4);
        sum.add(passing, 1);
        sum.add(real, weight);
        sum.add(integer, weight);
        sum.add(passing, -1);
        exact =
            exact.add(
                new BigDecimal(real).add(new BigDecimal(integer)).multiply(new BigDecimal(weight)));
        assertThat((Double) sum.sum()).isEqualTo(exact.doubleValue());
      }
    }
  }

  @Test
  void floatsOfAnySpreadThatComeAndGoOneByOneSumExactly() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 2000; round++) {
      ExactSum sum = new ExactSum();
      sum.add(0.0, 1);
      BigDecimal exact = BigDecimal.ZERO;
      int centre = round % 3 == 0 ? 1024 : random.nextInt(-1080, 1024);
      int spread = random.nextInt(1, 80);
      for (int i = 0; i < 20; i++) {
        double real = Math.scalb(random.nextDouble(-1, 1), centre - random.nextInt(spread));
        double passing = Math.scalb(random.nextDouble(-1, 1), centre - random.nextInt(spread));
        sum.add(passing, 1);
        sum.add(real, 1);
        sum.add(passing, -1);
        exact = exact.add(new BigDecimal(real));
        assertThat((Double) sum.sum()).isEqualTo(exact.doubleValue());
      }
    }
  }

  @Test
  void pricesAndIntegersWithWeightsFitTheWordsAndSumExactly() {
    SplittableRandom random = new SplittableRandom(2);
    ExactSum sum = new ExactSum();
    BigDecimal exact = BigDecimal.ZERO;
    for (int i = 0; i < 20_000; i++) {
      double price = random.nextInt(1, 1_000_000) / 100.0;
      long whole = random.nextLong(-5000, 5000);
      long weight = random.nextLong(1, 50);
      sum.add(price, weight);
      sum.add(whole, weight);
      exact =
          exact.add(
              new BigDecimal(price).add(new BigDecimal(whole)).multiply(new BigDecimal(weight)));
      assertThat((Double) sum.sum()).isEqualTo(exact.doubleValue());
      assertThat(sum.fitsWords()).isTrue();
    }
  }

  @Test
  void anIntegerSumFailsOnlyWhileItIsOutOfRange() {
    ExactSum sum = new ExactSum();
    sum.add(Long.MAX_VALUE, 2);
    assertThatThrownBy(sum::sum).hasMessage("integer overflow");
    assertThat(sum.average()).isEqualTo(0x1p63);
    sum.add(0.5, 1);
    sum.add(-Long.MAX_VALUE, 1);
    sum.add(0.5, -1);
    assertThat(sum.sum()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void infinitiesAndOtherTypesCanBeTakenBack() {
    ExactSum sum = new ExactSum();
    sum.add(Double.POSITIVE_INFINITY, 1);
    sum.add(Double.NEGATIVE_INFINITY, 1);
    sum.add("x", 1);
    assertThatThrownBy(sum::sum).hasMessage("sum() needs numbers");
    sum.add("x", -1);
    assertThat((Double) sum.sum()).isNaN();
    sum.add(Double.NEGATIVE_INFINITY, -1);
    assertThat(sum.sum()).isEqualTo(Double.POSITIVE_INFINITY);
    sum.add(Double.POSITIVE_INFINITY, -1);
    assertThat(sum.sum()).isEqualTo(0L);
    assertThat(sum.average()).isNull();
  }
}
