package dev.abreast.cypher.value;

import dev.abreast.model.IsoDuration;
import java.math.BigDecimal;

/** The exact sum of some durations, from which any can be taken back. */
final class DurationSum {
  private long count;
  private BigDecimal months = BigDecimal.ZERO;
  private BigDecimal days = BigDecimal.ZERO;
  private BigDecimal seconds = BigDecimal.ZERO;

  void add(IsoDuration length, long weight) {
    BigDecimal times = BigDecimal.valueOf(weight);
    count += weight;
    months = months.add(times.multiply(BigDecimal.valueOf(length.months())));
    days = days.add(times.multiply(BigDecimal.valueOf(length.days())));
    seconds = seconds.add(times.multiply(length.exactSeconds()));
  }

  long count() {
    return count;
  }

  IsoDuration over(long divisor, String who) {
    return Compounds.attempt(
        who, () -> IsoDuration.of(months, days, seconds, BigDecimal.valueOf(divisor)));
  }
}
