package dev.abreast.oracle;

import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.List;

/**
 * Queries as applications write them for a panel: an anchor, a few hops, plain filters, and a
 * ranking or a total. Queries drawn from the whole grammar seldom take these shapes, which are the
 * ones that views route by predicate, cut off early and share.
 */
final class PanelQueries {
  private final Dice dice;
  private final List<String> elements = new ArrayList<>();
  private final List<String> vertices = new ArrayList<>();
  private final StringBuilder text = new StringBuilder();
  private int names;

  PanelQueries(Dice dice) {
    this.dice = dice;
  }

  Member member() {
    String start = vertex();
    text.append("MATCH (").append(start).append(anchor()).append(')');
    hops(dice.below(3));
    where();
    for (int parts = dice.below(3); parts > 0; parts--) {
      nextPart();
    }
    text.append(' ').append(ending());
    return new Member(text.toString());
  }

  private String anchor() {
    String label = ":" + dice.pick(TinySchema.LABELS);
    return switch (dice.below(6)) {
      case 0 -> "";
      case 1, 2 -> label;
      case 3 -> label + " {n: " + dice.below(TinySchema.NUMBERS) + "}";
      default -> label + " {id: " + dice.below(3) + "}";
    };
  }

  private void nextPart() {
    String key = dice.pick(vertices);
    if (dice.chance(40)) {
      text.append(dice.pick(" WITH DISTINCT ", " WITH ")).append(key);
      vertices.retainAll(List.of(key));
      elements.retainAll(List.of(key));
    }
    if (dice.chance(12)) {
      String other = vertex();
      text.append(" MATCH (%s:%s)".formatted(other, dice.pick(TinySchema.LABELS)));
      text.append(" WHERE %s.n > %s.n - 2 AND %s.n <= %s.n".formatted(other, key, other, key));
      return;
    }
    text.append(dice.chance(25) ? " OPTIONAL" : "").append(" MATCH (").append(key).append(')');
    hops(1 + dice.below(2));
    where();
  }

  private void hops(int count) {
    for (int i = 0; i < count; i++) {
      String edge = "e" + names++;
      String body = "[" + edge + dice.pick(":R", ":R", ":R", ":S", ":R|S", "") + "]";
      text.append(
          dice.pick("-" + body + "->", "<-" + body + "-", "<-" + body + "-", "-" + body + "-"));
      elements.add(edge);
      text.append('(');
      text.append(
          dice.chance(8)
              ? dice.pick(vertices)
              : vertex() + dice.maybe(30, () -> ":" + dice.pick(TinySchema.LABELS)));
      text.append(')');
    }
  }

  private void where() {
    int count = dice.below(3);
    for (int i = 0; i < count; i++) {
      text.append(i == 0 ? " WHERE " : " AND ").append(condition());
    }
  }

  private String condition() {
    String element = recent();
    return switch (dice.below(22)) {
      case 19 -> element + ".t" + order() + moving();
      case 20 -> "%1$s.t > %2$s AND %1$s.t <= %3$s".formatted(element, moving(), moving());
      case 21 ->
          element
              + ".d"
              + order()
              + dice.pick(
                  "datetime()",
                  "datetime({timezone: 'Europe/Berlin'}) + duration('PT2S')",
                  "datetime.truncate('hour')",
                  "date()");
      case 14 ->
          distance(element)
              + dice.pick(" < ", " <= ", " > ")
              + dice.pick("0", "2", "120000", "250000", element + ".n");
      case 15 -> "point.withinBBox(%s, %s, %s)".formatted(position(element), place(), place());
      case 16 ->
          "%1$s.n > 0 AND %1$s.n <= %2$s AND %1$s.%3$s >= %4$s AND %1$s.%3$s < 3"
              .formatted(element, number(), dice.pick("f", "m"), number());
      case 17 -> dice.pick(vertices) + ".id" + order() + dice.pick("0", "1", "'0'");
      case 0 -> "(" + condition() + " OR " + condition() + ")";
      case 1 -> element + ".n IN [" + number() + ", " + number() + ", 2]";
      case 2 -> element + ".s STARTS WITH " + dice.pick("'a'", "''", "'b'");
      case 3 -> property(element) + dice.pick(" IS NOT NULL", " IS NULL");
      case 4 -> property(element) + order() + property(dice.pick(elements));
      case 5 ->
          element + ".n >= " + dice.below(2) + " AND " + element + ".n < " + (3 + dice.below(3));
      case 6 ->
          dice.maybe(40, () -> "NOT ")
              + "("
              + dice.pick(vertices)
              + ")-[:R]-("
              + dice.pick(")", ":A {id: 1})");
      case 7 -> dice.chance(30) ? element + ".m" : element + ".s" + order() + "'ab'";
      case 8 -> property(element) + " = " + number();
      default -> property(element) + order() + number();
    };
  }

  private String ending() {
    String element = recent();
    String limit = dice.maybe(15, () -> " SKIP 1") + " LIMIT " + (1 + dice.below(2));
    String direction = dice.maybe(50, () -> " DESC");
    String group = dice.maybe(60, () -> value(dice.pick(elements)) + " AS g, ");
    return switch (dice.below(8)) {
      case 0 -> "RETURN " + dice.several(2, () -> value(dice.pick(elements)) + " AS c" + names++);
      case 1, 2 ->
          "RETURN "
              + group
              + dice.several(2, () -> aggregate(element) + " AS c" + names++)
              + ", count(*) AS n"
              + dice.maybe(30, () -> " ORDER BY n DESC" + limit);
      case 3 -> "RETURN " + group + aggregate(element) + " AS n";
      default ->
          "RETURN "
              + dice.maybe(20, () -> "DISTINCT ")
              + value(element)
              + " AS k, "
              + value(dice.pick(elements))
              + " AS c ORDER BY k"
              + direction
              + limit;
    };
  }

  private String aggregate(String element) {
    return dice.pick("min(", "max(", "sum(", "avg(", "count(") + property(element) + ")";
  }

  private String value(String element) {
    String other = property(dice.pick(elements));
    return switch (dice.below(14)) {
      case 13 -> distance(element);
      case 0 -> property(element) + dice.pick(" + ", " - ", " * ") + other;
      case 1 -> other + dice.pick(" + ", " - ") + property(element);
      case 2 -> "round(" + property(element) + " * (1 + " + other + "), 1)";
      case 3 -> element + ".n / 2";
      case 4 -> "coalesce(" + element + ".n, 7) > 2";
      case 5 -> dice.pick(vertices) + ".id";
      case 6 -> element + ".s";
      default -> property(element);
    };
  }

  private String moving() {
    return dice.pick(
        "timestamp()",
        "timestamp() - 900",
        "timestamp() + 1500",
        "floor(timestamp() / 700) * 700",
        "3649888803000 - timestamp()",
        "timestamp() + " + property(dice.pick(elements)));
  }

  private String distance(String element) {
    return dice.pick("point.distance(%1$s, %2$s)", "point.distance(%2$s, %1$s)")
        .formatted(position(element), place());
  }

  private String position(String element) {
    return dice.pick(
            "%s.p",
            "%s.p",
            "%s.p",
            "%s.m",
            "point({x: %1$s.n, y: %1$s.f})",
            "point({latitude: %1$s.n, longitude: %1$s.f})",
            "point({longitude: %1$s.n, latitude: %1$s.m})")
        .formatted(element);
  }

  private String place() {
    return dice.chance(15)
        ? dice.pick(
            "point({x: 1, y: 1})", "point({x: 3, y: 2.5})", "null", dice.pick(elements) + ".p")
        : "point({latitude: %d, longitude: %s})"
            .formatted(dice.below(3), dice.pick("179", "180", "-179", "1"));
  }

  private String recent() {
    return elements.get(Math.max(0, elements.size() - 1 - dice.below(3)));
  }

  private String property(String element) {
    return element + "." + dice.pick("n", "n", "n", "n", "f", "f", "t", "m");
  }

  private String order() {
    return dice.pick(" < ", " <= ", " > ", " >= ", " >= ", " <> ");
  }

  private String number() {
    return dice.pick("0", "1", "1", "2", "3", "4", "0.3", "2.0");
  }

  private String vertex() {
    String name = "v" + names++;
    vertices.add(name);
    elements.add(name);
    return name;
  }
}
