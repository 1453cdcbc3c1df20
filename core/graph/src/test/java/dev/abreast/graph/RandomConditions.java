package dev.abreast.graph;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Constraint;
import dev.abreast.model.DateTime;
import dev.abreast.model.IsoDuration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Conditions on a vertex x with the label A that use every operator, and properties to try them on.
 */
final class RandomConditions {
  private static final String LONG_TEXT = "ab".repeat(4096);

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
          LocalDate.of(2027, 1, 6),
          List.of(),
          List.of(1L, 9L),
          List.of(1.0, 2L, 3L),
          List.of(1L, "ab"),
          List.of(Double.NaN),
          List.of(LONG_TEXT, "b"),
          IsoDuration.parse("PT2H"));

  /** Each row's values go together in arithmetic, with the durations. */
  private static final List<List<Object>> ADDED =
      List.of(
          List.of("", "a", "b", "ab", LONG_TEXT),
          List.of(LocalDate.of(2027, 1, 31), LocalDate.of(2027, 2, 28), LocalDate.MAX),
          List.of(LocalTime.of(23, 0), LocalTime.of(1, 0)),
          List.of(OffsetTime.parse("23:00+01:00"), OffsetTime.parse("00:00Z")),
          List.of(LocalDateTime.parse("2027-01-31T23:00"), LocalDateTime.parse("2027-02-01T01:00")),
          List.of(
              DateTime.parse("2027-01-31T23:00+01:00"),
              DateTime.parse("2027-02-01T01:00+01:00"),
              DateTime.parse("2027-02-01T00:00Z"),
              DateTime.parse("2027-03-28T01:00+01:00[Europe/Berlin]")));

  private static final List<Object> DURATIONS =
      Stream.of("PT0S", "PT2H", "PT-2H", "P1M", "P1M-28DT-0.5S", "PT47H59M59.5S", "PT-24H0.5S")
          .<Object>map(IsoDuration::parse)
          .toList();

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
    properties.put("d", DURATIONS.get(random.nextInt(DURATIONS.size())));
    if (random.nextBoolean()) {
      List<Object> alike =
          random.nextInt(6) == 0 ? DURATIONS : ADDED.get(random.nextInt(ADDED.size()));
      List.of("p", "q")
          .forEach(name -> properties.put(name, alike.get(random.nextInt(alike.size()))));
    }
    return properties;
  }

  private static String test(SplittableRandom random, int depth) {
    int less = depth - 1;
    return switch (random.nextInt(depth <= 0 ? 5 : 10)) {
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
      case 8 -> "coalesce(" + test(random, less) + pick(random, ", true)", ", false)");
      case 9 -> "(x.q" + pick(random, " = ", " <= ", " > ", " IN ") + sum(random, less) + ")";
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
    return switch (random.nextInt(depth <= 0 ? 5 : 8)) {
      case 7 -> sum(random, depth - 1);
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

  private static String sum(SplittableRandom random, int depth) {
    return "("
        + (depth > 0 && random.nextInt(3) == 0
            ? sum(random, depth - 1)
            : pick(random, "x.p", "x.p", "x.d"))
        + pick(random, " + ", " + ", " + ", " - ", " - ", " * ")
        + pick(random, "x.d", "x.d", "x.d", "(-x.d)", "x.p", "x.q", "x.n")
        + ")";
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
