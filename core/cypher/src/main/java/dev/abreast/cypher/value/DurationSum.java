package dev.abreast.cypher.value;

import dev.abreast.model.IsoDuration;
import java.math.BigDecimal;
import java.util.List;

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

  List<Object> part() {
    return List.of(count, months.toString(), days.toString(), seconds.toString());
  }

  void addPart(List<?> part, long weight) {
    BigDecimal times = BigDecimal.valueOf(weight);
    count += (Long) part.get(0) * weight;
    months = months.add(times.multiply(new BigDecimal((String) part.get(1))));
    days = days.add(times.multiply(new BigDecimal((String) part.get(2))));
    seconds = seconds.add(times.multiply(new BigDecimal((String) part.get(3))));
  }

  long count() {
    return count;
  }

  IsoDuration over(long divisor, String who) {
    return Compounds.attempt(
        who, () -> IsoDuration.of(months, days, seconds, BigDecimal.valueOf(divisor)));
  }
}
