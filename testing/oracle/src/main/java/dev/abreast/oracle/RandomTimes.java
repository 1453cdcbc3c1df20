package dev.abreast.oracle;

import java.util.List;
import java.util.function.UnaryOperator;

/** Writes expressions of dates, times and points, most of which depend on the clock. */
final class RandomTimes {
  private static final List<String> DURATIONS =
      List.of(
          "PT0.5S",
          "PT2S",
          "PT45M",
          "PT1H",
          "PT-3H",
          "P1D",
          "P-1D",
          "P1M",
          "P-1M",
          "P1DT1H",
          "P1M1DT0.3S");

  private final Dice dice;

  /** Writes a property of some vertex or edge, given its name. */
  private final UnaryOperator<String> property;

  private final boolean mayUseClock;

  RandomTimes(Dice dice, UnaryOperator<String> property, boolean mayUseClock) {
    this.dice = dice;
    this.property = property;
    this.mayUseClock = mayUseClock;
  }

  String condition() {
    String operator = dice.pick(" < ", " <= ", " > ", " >= ", " < ", " > ", " = ", " <> ");
    return switch (dice.below(12)) {
      case 0, 1, 2 -> either(ticking(), operator, fixed());
      case 3, 4, 5 -> {
        String type = dice.pick("date", "date", "localdatetime", "localtime", "time");
        yield either(shifted(type + "(" + ticking() + ")"), operator, type + "(" + fixed() + ")");
      }
      case 6 -> seconds() + dice.pick(".seconds", ".minutes", ".hours") + operator + dice.below(3);
      case 7 -> ticking() + ".epochSeconds" + operator + fixed() + ".epochSeconds";
      case 8 -> ticking() + ".hour" + operator + dice.below(24);
      case 9 -> fixed() + operator + fixed();
      case 10 -> "point.distance(" + point() + ", " + point() + ") < 200000";
      default ->
          "point.withinBBox("
              + point()
              + ", point({longitude: 178.5, latitude: 0}), "
              + point()
              + ")";
    };
  }

  String value() {
    String unit = dice.pick("'second'", "'minute'", "'hour'", "'day'", "'week'", "'month'");
    return switch (dice.below(10)) {
      case 0, 1 -> shifted("date(" + ticking() + ")");
      case 2 ->
          dice.pick("datetime", "localdatetime") + ".truncate(" + unit + ", " + ticking() + ")";
      case 3 ->
          ticking() + dice.pick(".hour", ".day", ".dayOfWeek", ".month", ".minute", ".offset");
      case 4 -> between(dice.pick("inDays", "inMonths", "between"));
      case 5 -> seconds() + dice.pick(".hours", ".minutes");
      case 6 ->
          dice.pick("date(", "localtime(", "time(", "localdatetime(", "toString(") + fixed() + ")";
      case 7 -> point();
      default -> property.apply("d");
    };
  }

  /** The revision's time as a datetime, perhaps in a zone, and perhaps moved. */
  String ticking() {
    String zone = "timezone: '" + dice.pick(TinySchema.ZONES) + "'";
    if (!mayUseClock) {
      return shifted("datetime({epochMillis: 1800000000000, " + zone + "})");
    }
    return shifted(shifted(dice.chance(20) ? "datetime()" : "datetime({" + zone + "})"));
  }

  private String fixed() {
    String made =
        "datetime({epochMillis: "
            + property.apply("t")
            + ", timezone: '"
            + dice.pick(TinySchema.ZONES)
            + "'})";
    return shifted(storedOr("d", made));
  }

  /** Only some graphs store compound values. */
  private String storedOr(String name, String made) {
    return dice.chance(60) ? "coalesce(" + property.apply(name) + ", " + made + ")" : made;
  }

  private String seconds() {
    return between("inSeconds");
  }

  private String between(String function) {
    String type = dice.pick("", "", "", "localdatetime", "localtime", "date");
    String otherType = dice.pick("", "", "", "localdatetime", "time", "date");
    return "duration."
        + function
        + "("
        + either(type + "(" + ticking() + ")", ", ", otherType + "(" + fixed() + ")")
        + ")";
  }

  private String point() {
    return storedOr(
        "p",
        "point({longitude: 178 + " + property.apply("n") + ", latitude: " + dice.below(3) + "})");
  }

  private String shifted(String time) {
    return dice.chance(65)
        ? time
        : "(" + time + dice.pick(" + ", " - ") + "duration('" + dice.pick(DURATIONS) + "'))";
  }

  private String either(String one, String between, String other) {
    return dice.chance(50) ? one + between + other : other + between + one;
  }
}
