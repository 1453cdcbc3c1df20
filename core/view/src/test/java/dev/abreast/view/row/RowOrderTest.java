package dev.abreast.view.row;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.value.Order;
import dev.abreast.model.DateTime;
import dev.abreast.model.Ranks;
import dev.abreast.model.VertexId;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.eval.VertexRef;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RowOrderTest {
  private static final int[] ONE_SLOT = {0};
  private static final List<Object> VALUES =
      Arrays.asList(
          Map.of(),
          Map.of("a", 1L),
          Map.of("a", 1.0),
          Map.of("b", List.of("ă"), "a", Map.of("ÿ", 2L)),
          Map.of("a", "x".repeat(600)),
          new VertexRef(7, new VertexId("A", "x")),
          new VertexRef(3, new VertexId("A", 2L)),
          new VertexRef(4, new VertexId("A", 300L)),
          new VertexRef(1, new VertexId("B", 1L)),
          List.of(1L),
          "",
          "\0",
          "a",
          "a\0",
          "abcdefg",
          "abcdefgh",
          "abcdefghi",
          "abcdefgþ",
          "abcdefh",
          "a".repeat(200),
          "a".repeat(255),
          "a".repeat(256),
          "Ā".repeat(248),
          "Ā".repeat(249),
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
  void packedRowsAndTheirRanksFollowTheOrder(Order order) {
    RowOrder rows = new RowOrder(new int[] {0}, new Order[] {order});
    for (Object a : VALUES) {
      for (Object b : VALUES) {
        int comparison = rows.compare(row(a), row(b));
        int byRank = rows.compareRanks(row(a).rank(), row(b).rank());
        assertThat(byRank).as("ranks of %s and %s", a, b).isIn(0, Integer.signum(comparison));
        assertThat(Integer.signum(rows.reversed().compare(row(a), row(b))))
            .isEqualTo(-Integer.signum(comparison));
        assertThat(Integer.signum(comparison))
            .as("%s against %s", a, b)
            .isEqualTo(Integer.signum(order.compare(a, b)));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void timesListsAndMapsAreComparedWhereTheyArePacked(Order order) {
    List<Object> parts = new ArrayList<>(Arrays.asList(1L, 1.0, 2L, -0.0, 0.0, "a", null));
    for (String time : List.of("1969-12-31T23:59", "2027-01-05T14:30", "2027-01-05T14:30:00.5")) {
      LocalDateTime local = LocalDateTime.parse(time);
      parts.addAll(List.of(local, local.toLocalDate(), local.toLocalTime()));
      for (String zone : List.of("Z", "+01:00", "+01:00[Europe/Berlin]")) {
        parts.add(DateTime.parse(time + zone));
      }
    }
    List<Object> values = new ArrayList<>(parts);
    for (Object part : parts) {
      values.addAll(List.of(Arrays.asList(part, 1L), Arrays.asList(part, 2L, 0L)));
      if (part != null) {
        values.addAll(
            List.of(Map.of("a", part), Map.of("a", part, "b", 1L), Map.of("a", part, "c", 0L)));
        // These keys are in one order by code point, and in the other by UTF-16 unit.
        values.addAll(List.of(Map.of("ｱ", part, "😀", 1L), Map.of("ｱ", 1L, "😀", part)));
      }
    }
    RowOrder rows = new RowOrder(new int[] {0}, new Order[] {order});
    for (Object a : values) {
      for (Object b : values) {
        assertThat(Integer.signum(rows.compare(row(a), row(b))))
            .as("%s against %s", a, b)
            .isEqualTo(Integer.signum(order.compare(a, b)));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void manyRowsAreSortedByEachKeyInTurn(Order first) {
    Order[] orders = {first, Order.DESCENDING, Order.TOTAL, Order.TOTAL};
    RowOrder order = new RowOrder(new int[] {0, 1, 0, 1}, orders).reversed();
    List<List<Object>> pairs = new ArrayList<>();
    VALUES.forEach(a -> VALUES.forEach(b -> pairs.add(Arrays.asList(a, b))));
    RowBuffer rows = new RowBuffer();
    for (List<Object> pair : pairs) {
      Registers row = new Registers(2);
      row.set(0, pair.get(0));
      row.set(1, pair.get(1));
      rows.add(row, new int[] {0, 1}, 1);
    }
    SortedBag bag = new SortedBag();

    bag.apply(rows, order);

    List<List<Object>> sorted = new ArrayList<>();
    bag.peek().forEach(row -> sorted.add(Arrays.asList(row.values())));
    pairs.sort(
        Comparator.comparing((List<Object> pair) -> pair.get(0), first)
            .thenComparing(pair -> pair.get(1), Order.DESCENDING)
            .thenComparing(Order::rows)
            .reversed());
    assertThat(sorted).isEqualTo(pairs);
  }

  @ParameterizedTest
  @EnumSource
  void manyRowsAtOnceAreSortedByTheOrder(Order order) {
    RowOrder forwards = new RowOrder(new int[] {0}, new Order[] {order});
    for (RowOrder rows : List.of(forwards, forwards.reversed())) {
      RowBuffer changes = new RowBuffer();
      VALUES.forEach(value -> changes.add(holding(value), ONE_SLOT, 1));
      SortedBag bag = new SortedBag();

      bag.apply(changes, rows);

      List<PackedRow> sorted = new ArrayList<>();
      bag.peek().forEach(sorted::add);
      assertThat(bag.peek().size()).isEqualTo(VALUES.size());
      assertThat(sorted).isSortedAccordingTo(rows);
    }
  }

  @Test
  void aValueComesBackAsItWasPacked() {
    for (Object value : VALUES) {
      Registers loaded = new Registers(1);
      row(value).load(loaded, ONE_SLOT);
      assertThat(loaded.same(0, holding(value), 0)).as("%s", value).isTrue();
      assertThat(loaded.get(0)).isEqualTo(value);
      assertThat(loaded.rank(0)).isEqualTo(Ranks.of(value)).isEqualTo(row(value).rank());
    }
  }

  private static PackedRow row(Object value) {
    return PackedRow.of(holding(value), ONE_SLOT).detached();
  }

  private static Registers holding(Object value) {
    Registers registers = new Registers(1);
    registers.set(0, value);
    return registers;
  }
}
