package dev.abreast.view.row;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.value.Order;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RowOrderTest {
  private static final List<Object> VALUES =
      Arrays.asList(
          Map.of(),
          List.of(1L),
          "",
          "\0",
          "a",
          "a\0",
          "abcdefg",
          "abcdefgh",
          "abcdefh",
          "þz",
          "ÿa",
          "ÿb",
          "Āa",
          "ăA",
          "\uFFFDz",
          "😀a",
          false,
          true,
          Double.NEGATIVE_INFINITY,
          Long.MIN_VALUE,
          -1.5,
          -1L,
          -Double.MIN_VALUE,
          0L,
          -0.0,
          0.0,
          Double.MIN_VALUE,
          1L,
          1.0,
          1L << 53,
          (1L << 53) + 1,
          0x1p53,
          Long.MAX_VALUE,
          0x1p63,
          Double.POSITIVE_INFINITY,
          Double.NaN,
          null);

  @ParameterizedTest
  @EnumSource
  void ranksNeverContradictTheOrder(Order order) {
    RowOrder rows = new RowOrder(new int[] {0}, new Order[] {order});
    for (Object a : VALUES) {
      for (Object b : VALUES) {
        int comparison = rows.compare(rows.row(new Object[] {a}, 1), rows.row(new Object[] {b}, 1));
        assertThat(Integer.signum(comparison))
            .as("%s against %s", a, b)
            .isEqualTo(Integer.signum(order.compare(a, b)));
      }
    }
  }
}
