package dev.abreast.view.eval;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.Graph;
import dev.abreast.view.terms.ViewLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BinaryTest {
  @ParameterizedTest
  @EnumSource
  void registersGiveWhatObjectsDo(BinaryOperator operator) {
    Scalar routine = Routines.binary(operator, new Scalar.Argument(0), new Scalar.Argument(1));
    try (Graph graph = new Graph()) {
      for (Object a : values()) {
        for (Object b : values()) {
          var frame =
              new Frame(0, new Object[] {a, b}, graph.pinNewest(), 0, ViewLimits.DEFAULT) {};

          assertThat(outcome(() -> routine.eval(frame)))
              .as("%s %s %s", a, operator, b)
              .isEqualTo(outcome(() -> operator.apply(a, b)));
        }
      }
    }
  }

  private static Object outcome(Supplier<Object> value) {
    try {
      return value.get();
    } catch (QueryError error) {
      return error;
    }
  }

  /** Those on either side of each limit of the registers. */
  private static List<Object> values() {
    List<Object> values =
        new ArrayList<>(
            Arrays.asList(
                null, true, false, "", "\0", "a", "a\0", "abcdefgh", "abcdefghi", "b", "é"));
    values.addAll(List.of(List.of(1L), 0.0, -0.0, 0.5, Double.NaN, Double.POSITIVE_INFINITY));
    for (int bits : new int[] {0, 31, 32, 53, 62, 63}) {
      long power = 1L << bits;
      values.addAll(List.of(power - 1, power, power + 1, -power, -power - 1, (double) power));
    }
    return values;
  }
}
