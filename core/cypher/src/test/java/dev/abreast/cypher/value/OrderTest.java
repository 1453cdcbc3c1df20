package dev.abreast.cypher.value;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.VertexId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

final class OrderTest {
  private record Handle(VertexId id) implements VertexHandle {}

  private static final List<Object> ASCENDING =
      Arrays.asList(
          Map.of(),
          Map.of("a", 1L),
          Map.of("a", 1.0),
          Map.of("b", 0L),
          new Handle(new VertexId("A", "9")),
          new Handle(new VertexId("A", 2L)),
          new Handle(new VertexId("A", 10L)),
          new Handle(new VertexId("B", 1L)),
          List.of(),
          List.of(1L, 2L),
          List.of(1.0, 2L),
          List.of(1L, 3L),
          "",
          "B",
          "a",
          "\uFF5E",
          "\uD83D\uDE9A",
          false,
          true,
          Double.NEGATIVE_INFINITY,
          Long.MIN_VALUE,
          -0x1p63,
          Long.MIN_VALUE + 1,
          0L,
          -0.0,
          0.0,
          1L,
          1.0,
          1L << 53,
          0x1p53,
          (1L << 53) + 1,
          Long.MAX_VALUE,
          0x1p63,
          Double.POSITIVE_INFINITY,
          Double.NaN,
          null);

  @Test
  void theTotalOrderSeparatesEveryPair() {
    for (int i = 0; i < ASCENDING.size(); i++) {
      for (int j = 0; j < ASCENDING.size(); j++) {
        assertThat(Integer.signum(Order.TOTAL.compare(ASCENDING.get(i), ASCENDING.get(j))))
            .as("%s and %s", ASCENDING.get(i), ASCENDING.get(j))
            .isEqualTo(Integer.compare(i, j));
      }
    }
  }

  @Test
  void valuesShareAGroupExactlyWhereCyphersOrderTies() {
    for (Object a : ASCENDING) {
      for (Object b : ASCENDING) {
        assertThat(Objects.equals(Equality.groupKey(a), Equality.groupKey(b)))
            .as("%s and %s", a, b)
            .isEqualTo(Order.ASCENDING.compare(a, b) == 0);
      }
    }
  }
}
