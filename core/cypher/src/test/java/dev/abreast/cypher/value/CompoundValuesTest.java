package dev.abreast.cypher.value;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.CompoundType;
import dev.abreast.model.DateTime;
import dev.abreast.model.IsoDuration;
import dev.abreast.model.Point;
import dev.abreast.model.Ranks;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What the store, the wire and sorted rows rely on, for points and temporal values. */
final class CompoundValuesTest {
  private final Random random = new Random(1);

  @Test
  void partsAndJsonGiveTheValueBack() {
    for (Object value : samples()) {
      CompoundType type = CompoundType.of(value);
      assertThat(CompoundType.fromParts(type.parts(value))).isEqualTo(value);
      assertThat(type.fromJson(type.toJson(value))).isEqualTo(value);
    }
  }

  @Test
  void ranksNeverFallAndOnlyEqualValuesTie() {
    List<Object> values = new ArrayList<>(samples());
    values.addAll(
        List.of(List.of(), Map.of(), "", "\uFFFF", true, Double.NEGATIVE_INFINITY, 0L, Double.NaN));
    values.sort(Order.TOTAL);
    for (int i = 1; i < values.size(); i++) {
      Object lesser = values.get(i - 1);
      Object greater = values.get(i);
      assertThat(Ranks.of(lesser))
          .as("%s before %s", lesser, greater)
          .isLessThanOrEqualTo(Ranks.of(greater));
      assertThat(Order.ASCENDING.compare(lesser, greater) == 0).isEqualTo(lesser.equals(greater));
    }
  }

  private List<Object> samples() {
    List<Object> values = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      int nanos = random.nextBoolean() ? 0 : random.nextInt(1_000_000_000);
      LocalDateTime local = LocalDateTime.ofEpochSecond(anySize(54), nanos, ZoneOffset.UTC);
      ZoneOffset offset = ZoneOffset.ofTotalSeconds((int) anySize(15));
      values.addAll(
          List.of(
              local,
              local.toLocalDate(),
              local.toLocalTime(),
              local.toLocalTime().atOffset(offset),
              new DateTime(local, offset, random.nextBoolean() ? null : "Europe/Berlin"),
              new IsoDuration(anySize(63), anySize(63), anySize(63), nanos),
              new IsoDuration(anySize(2), anySize(5), anySize(22), nanos),
              new Point(
                  random.nextBoolean(),
                  (double) anySize(10) / 3,
                  (double) anySize(6),
                  random.nextBoolean() ? null : Double.valueOf(i))));
    }
    return values;
  }

  private long anySize(int mostBits) {
    return random.nextLong() >> (63 - random.nextInt(mostBits + 1));
  }
}
