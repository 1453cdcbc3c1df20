package dev.abreast.graph;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Constraint;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Conditions on a vertex x with the label A that use every operator, and properties to try them on.
 */
final class RandomConditions {
  private static final String LONG_TEXT = "ab".repeat(4096);

  /** No list is among the ordered or the added ones, for which a condition has only null. */
  private static final List<Object> VALUES =
      Arrays.asList(
          null,
          true,
          false,
          0L,
          1L,
          -3L,
          Long.MAX_VALUE,
          Long.MIN_VALUE,
          (1L << 53) + 1,
          1.0,
          -0.0,
          2.5,
          0x1p53,
          0x1p63,
          Double.NaN,
          Double.POSITIVE_INFINITY,
          "",
          "ab",
          "\uFFFD",
          "🚚",
          LONG_TEXT,
          LocalDate.of(2027, 1, 5),
          LocalDate.of(2027, 1, 6));

  private RandomConditions() {}

  static String next(SplittableRandom random) {
    while (true) {
      String condition = test(random, 3);
      try {
        var _ = constraintOf(condition);
        return condition;
      } catch (AbreastException _) {
        // Its constants have types that don't fit.
      }
    }
  }

  static Constraint constraintOf(String condition) {
    return ConstrainedCommits.parse("(x:A) REQUIRE (" + condition + ")");
  }

  static Map<String, Object> properties(SplittableRandom random) {
    Map<String, Object> properties = new HashMap<>(Map.of("l", List.of(1L, "ab")));
    List.of("p", "q")
        .forEach(name -> properties.put(name, VALUES.get(random.nextInt(VALUES.size()))));
    properties.put("n", pick(random, 0L, 7L, -2L, 0.5, Long.MAX_VALUE, Long.MIN_VALUE));
    return properties;
  }

  private static String test(SplittableRandom random, int depth) {
    int less = depth - 1;
    return switch (random.nextInt(depth <= 0 ? 5 : 8)) {
      case 0, 1 ->
          "("
              + value(random, less)
              + pick(random, " = ", " <> ", " < ", " <= ", " > ", " >= ")
              + value(random, less)
              + ")";
      case 2 ->
          "(" + value(random, less) + pick(random, " IN x.l)", " IN [1.0, 'ab', true])", " IN [])");
      case 3 ->
          "("
              + value(random, less)
              + pick(
                  random,
                  " IS NULL)",
                  " IS NOT NULL)",
                  " IS :: FLOAT)",
                  " IS NOT :: STRING NOT NULL)",
                  " IS :: DATE)");
      case 4 -> "(x.p" + pick(random, " STARTS WITH x.q)", " ENDS WITH 'b')", " CONTAINS 'ba')");
      case 5 -> "(NOT " + test(random, less) + ")";
      default ->
          "("
              + test(random, less)
              + pick(random, " AND ", " OR ", " XOR ")
              + test(random, less)
              + ")";
    };
  }

  private static String value(SplittableRandom random, int depth) {
    return switch (random.nextInt(depth <= 0 ? 5 : 7)) {
      case 0, 1, 2 -> pick(random, "x.p", "x.q");
      case 3 -> pick(random, "'a\\\\b'", "null", "true", "date('2027-01-05')");
      case 4 -> number(random, depth);
      case 5 -> "coalesce(" + value(random, depth - 1) + ", " + value(random, depth - 1) + ")";
      default ->
          "CASE "
              + pick(random, "WHEN " + test(random, depth - 1), "x.p WHEN 1, 'ab'")
              + " THEN x.q ELSE "
              + value(random, depth - 1)
              + " END";
    };
  }

  private static String number(SplittableRandom random, int depth) {
    return switch (random.nextInt(depth <= 0 ? 2 : 4)) {
      case 0 -> pick(random, "x.n", "size(x.p)", "size(x.l)");
      case 1 -> pick(random, "2", "-1", "0.5", "-0.0", "1e20");
      case 2 -> pick(random, "abs(", "-(") + number(random, depth - 1) + ")";
      default ->
          "("
              + number(random, depth - 1)
              + pick(random, " + ", " - ", " * ", " / ", " % ")
              + number(random, depth - 1)
              + ")";
    };
  }

  @SafeVarargs
  private static <T> T pick(SplittableRandom random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
