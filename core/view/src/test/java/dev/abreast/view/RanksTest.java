package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.abreast.cypher.value.Order;
import dev.abreast.model.Ranks;
import dev.abreast.model.TextRanks;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RanksTest {
  private final Random random = new Random(1);

  @Test
  void ranksOfNumbersRiseWithThemAndLeadBack() {
    List<Number> numbers =
        new ArrayList<>(
            List.<Number>of(
                Double.NaN,
                Double.POSITIVE_INFINITY,
                Double.NEGATIVE_INFINITY,
                Double.MIN_VALUE,
                -0.0,
                1e300,
                -1e300));
    for (int bit = 0; bit < Long.SIZE; bit++) {
      for (long offset = -5; offset <= 5; offset++) {
        long integer = (1L << bit) + offset;
        numbers.addAll(
            List.<Number>of(
                integer,
                -integer,
                (double) integer,
                Math.nextUp((double) -integer),
                Math.nextDown((double) integer)));
      }
    }
    numbers.sort(Order.ASCENDING);

    assertThat(numbers.stream().map(Ranks::of).toList())
        .isSorted()
        .allMatch(rank -> rank >= 0 && rank < Ranks.NULL);
    assertThat(Ranks.of(Long.MAX_VALUE - 4)).isLessThan(Ranks.of(Long.MAX_VALUE));
    assertThat(Ranks.numberAt(Ranks.NULL)).isNaN();
    numbers.stream()
        .filter(
            number -> Math.abs(number.doubleValue()) >= 1 && Double.isFinite(number.doubleValue()))
        .forEach(number ->
            assertThat(Ranks.numberAt(Ranks.of(number)))
                .isCloseTo(number.doubleValue(), withinPercentage(1e-12)));
  }

  @Test
  void ranksOfStringsRiseWithThemAroundAnyOrigin() {
    List<String> texts = Stream.generate(this::text).limit(2000).sorted(Order.ASCENDING).toList();
    assertThat(texts.stream().map(Ranks::of).toList()).isSorted();
    for (int i = 0; i < 30; i++) {
      String origin = text();
      assertThat(texts.stream().map(text -> TextRanks.around(origin, text)).toList())
          .isSorted()
          .allMatch(Ranks::isOfString);
      assertThat(texts)
          .allMatch(
              text -> text.startsWith(TextRanks.startOf(origin, TextRanks.around(origin, text))));
    }
  }

  private String text() {
    String chars = "\0ab\u007F\u00E9\u07FF\u0800\uD83D\uDE9A\uE000\uFFFF";
    String tail =
        random
            .ints(random.nextInt(6), 0, chars.length())
            .mapToObj(at -> chars.substring(at, at + 1))
            .collect(Collectors.joining());
    return "a".repeat(List.of(0, 5, 40, 119, 130).get(random.nextInt(5))) + tail;
  }
}
