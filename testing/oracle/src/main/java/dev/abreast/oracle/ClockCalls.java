package dev.abreast.oracle;

import java.util.List;
import java.util.Locale;

/** Writes a value that reads the clock through any function of time, in any of its arguments. */
final class ClockCalls {
  private static final List<String> TYPES =
      List.of("datetime", "localdatetime", "time", "localtime", "date");

  private static final List<String> UNITS =
      List.of("second", "minute", "minute", "hour", "hour", "day", "week", "month", "year");

  private static final List<String> FIELDS =
      List.of("hour: 0", "hour: 6", "minute: 30", "second: 0", "day: 1", "timezone: '+02:00'");

  private static final List<String> COMPONENTS =
      List.of("year", "quarter", "month", "week", "day", "dayOfWeek", "hour", "minute", "offset");

  private final Dice dice;
  private final RandomTimes times;

  ClockCalls(Dice dice, RandomTimes times) {
    this.dice = dice;
    this.times = times;
  }

  String value() {
    return switch (dice.below(8)) {
      case 0, 1, 2 -> truncation();
      case 3, 4, 5 -> distance();
      case 6 -> converted(times.ticking()) + "." + dice.pick(COMPONENTS);
      // It overflows some hours from the vertex's time, also where the sum is null.
      default ->
          dice.pick("(%s) / 10000000000000000", "%s < 0")
              .formatted("(timestamp() - v.t) * 93000000000 + " + dice.pick("v.n", "v.absent"));
    };
  }

  private String truncation() {
    return "%s.truncate('%s', %s%s)"
        .formatted(
            dice.pick(TYPES),
            dice.chance(10) ? dice.pick(UNITS).toUpperCase(Locale.ROOT) : dice.pick(UNITS),
            converted(times.ticking()),
            dice.maybe(70, () -> ", {" + dice.pick(FIELDS) + "}"));
  }

  /** The fixed end is often near a month's end, from where whole months are hardest to count. */
  private String distance() {
    String moving = converted(times.ticking());
    String fixed =
        converted(
            "(%s + duration({months: %d, days: %d, hours: 5 * v.n}))"
                .formatted(
                    dice.pick(
                            "%s",
                            "datetime.truncate('month', %s)", "datetime.truncate('month', %s)")
                        .formatted("datetime({epochMillis: v.t})"),
                    dice.below(5) - 1,
                    -dice.below(2)));
    return "duration.%s(%s)%s"
        .formatted(
            dice.pick("inMonths", "inMonths", "inMonths", "inDays", "inSeconds", "between"),
            dice.chance(65) ? moving + ", " + fixed : fixed + ", " + moving,
            dice.pick("", "", ".months", ".days", ".hours"));
  }

  private String converted(String time) {
    return dice.chance(70) ? time : dice.pick(TYPES) + "(" + time + ")";
  }
}
