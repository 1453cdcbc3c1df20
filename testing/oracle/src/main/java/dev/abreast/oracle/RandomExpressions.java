package dev.abreast.oracle;

import dev.abreast.oracle.Names.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Writes the expressions of one random query. {@code depth} is how much more each may nest. */
final class RandomExpressions {
  private final Dice dice;
  private final QueryWriter query;

  RandomExpressions(Dice dice, QueryWriter query) {
    this.dice = dice;
    this.query = query;
  }

  String of(Kind kind, Names names, int depth) {
    List<String> ready = names.of(kind);
    if (!ready.isEmpty() && dice.chance(50)) {
      return dice.pick(ready);
    }
    return switch (kind) {
      case NUMBER -> number(names, depth);
      case STRING -> string(names, depth);
      case BOOLEAN -> condition(names, depth);
      case NUMBERS -> numbers(names, depth);
      case VERTEX ->
          oneOf(names, Kind.VERTEX, "null", Kind.EDGE, dice.pick("startNode(%s)", "endNode(%s)"));
      case EDGE -> oneOf(names, Kind.EDGE, "null", Kind.EDGES, "head(%s)");
      case PATH -> oneOf(names, Kind.PATH, "null", Kind.PATH, "%s");
      case EDGES -> oneOf(names, Kind.EDGES, "[]", Kind.PATH, "relationships(%s)");
      case VERTICES -> vertices(names, depth);
      case ANY -> anything(names, depth);
      case CLOCK -> dice.pick("timestamp()", "timestamp() - 500", "timestamp() / 1000 * 1000");
    };
  }

  /** A condition that tends to accept about half of the rows, or more. */
  String condition(Names names, int depth) {
    int less = depth - 1;
    return switch (dice.below(depth <= 0 ? 10 : 22)) {
      case 0, 1, 2 ->
          property(names, "n") + dice.pick(" < ", " >= ", " <> ", " <= ", " > ") + small();
      case 3 ->
          dice.chance(15)
              ? "elementId("
                  + of(Kind.VERTEX, names, 0)
                  + ")"
                  + dice.pick(" = 'A:1'", " IN ['B:0', \"A:'1'\", 2]")
              : property(names, dice.pick("n", "n", "m", "id")) + " = " + small();
      case 4 ->
          property(names, dice.pick(TinySchema.PROPERTIES))
              + dice.pick(" IS NULL", " IS NOT NULL", " IS NOT NULL");
      case 5 -> property(names, dice.pick("n", "id", "m")) + " IN " + integers();
      case 6 -> property(names, "n") + dice.pick(" = ", " <> ", " <= ") + of(Kind.NUMBER, names, 0);
      case 7 -> dice.chance(50) && hasEntity(names) ? times(names).condition() : clock(names);
      case 8 -> "(" + of(Kind.VERTEX, names, 0) + ")" + dice.pick(":A", ":A|B", ":!C");
      case 9 ->
          string(names, 0)
              + dice.pick(
                  " STARTS WITH 'a'", " CONTAINS 'a'", " < 'b'", " =~ '[ab]+'", " ENDS WITH ''");
      case 10 ->
          "("
              + condition(names, less)
              + dice.pick(" OR ", " OR ", " AND ", " XOR ")
              + condition(names, less)
              + ")";
      case 11 -> "(NOT " + condition(names, less) + ")";
      case 12, 13 -> number(names, less) + dice.pick(" < ", " >= ", " <> ") + number(names, less);
      case 14 -> of(Kind.VERTEX, names, 0) + " <> " + of(Kind.VERTEX, names, 0);
      case 15 -> "0 < " + of(Kind.NUMBER, names, less) + " <= 3";
      case 16 ->
          loop(
              names,
              less,
              (head, inside) ->
                  dice.pick("all(", "any(", "none(", "single(")
                      + head
                      + " WHERE "
                      + condition(inside, less)
                      + ")");
      case 17 -> small() + " IN " + numbers(names, less);
      case 18 -> query.patternPredicate(names);
      default -> "(" + dice.pick("", "NOT ") + "EXISTS { " + query.rows(names, less) + " })";
    };
  }

  private String number(Names names, int depth) {
    if (query.mayFail() && dice.chance(25)) {
      return failing(names);
    }
    int less = depth - 1;
    return switch (dice.below(depth <= 0 ? 6 : 17)) {
      case 0, 1, 2 -> property(names, "n");
      case 3 -> property(names, "f");
      case 4 -> oneOf(names, Kind.NUMBER, property(names, "n"), Kind.PATH, "length(%s)");
      case 5 -> dice.chance(50) ? small() : property(names, "n");
      case 6, 7 ->
          "("
              + of(Kind.NUMBER, names, less)
              + dice.pick(" + ", " - ", " * ")
              + number(names, less)
              + ")";
      case 8 -> "(" + number(names, less) + " % 2)";
      case 9 -> "coalesce(" + number(names, less) + ", " + small() + ")";
      case 10 ->
          "CASE WHEN "
              + condition(names, less)
              + " THEN "
              + number(names, less)
              + dice.maybe(70, () -> " ELSE " + number(names, less))
              + " END";
      case 11 ->
          "size("
              + of(
                  dice.pick(List.of(Kind.NUMBERS, Kind.VERTICES, Kind.STRING, Kind.EDGES)),
                  names,
                  less)
              + ")";
      case 12 ->
          dice.pick("abs(", "round(", "toInteger(", "toFloat(", "-(") + number(names, less) + ")";
      case 13 -> numbers(names, less) + dice.pick("[0]", "[-1]");
      case 14 -> {
        String total = query.freshName();
        yield loop(
            names,
            less,
            (head, inside) ->
                "reduce(%s = 0, %s | %s + %s)".formatted(total, head, total, number(inside, less)));
      }
      default -> "COUNT { " + query.rows(names, less) + " }";
    };
  }

  /** A number that fails for a few rows, so that the error comes and goes with the data. */
  private String failing(Names names) {
    return switch (dice.below(4)) {
      case 0 -> "(" + property(names, "m") + " * 2)";
      case 1 -> "(12 / " + property(names, "n") + ")";
      case 2 ->
          "CASE WHEN "
              + property(names, "n")
              + " = 0 THEN fail('no ' + "
              + property(names, "s")
              + ") ELSE 1 END";
      default -> "(7 % (" + property(names, "n") + " + size(" + property(names, "s") + ")))";
    };
  }

  private String string(Names names, int depth) {
    int less = depth - 1;
    return switch (dice.below(depth <= 0 ? 3 : 8)) {
      case 0, 1 -> property(names, "s");
      case 2 -> oneOf(names, Kind.STRING, property(names, "s"), Kind.EDGE, "type(%s)");
      case 3 ->
          "(" + string(names, less) + " + " + query.constant(dice.pick(TinySchema.STRINGS)) + ")";
      case 4 -> dice.pick("toUpper(", "reverse(", "trim(") + string(names, less) + ")";
      case 5 -> "toString(" + number(names, less) + ")";
      case 6 ->
          "CASE "
              + number(names, less)
              + " WHEN 1 THEN 'one' WHEN 2 THEN "
              + string(names, less)
              + " ELSE 'many' END";
      default -> "labels(" + of(Kind.VERTEX, names, 0) + ")[-1]";
    };
  }

  private String numbers(Names names, int depth) {
    int less = depth - 1;
    return switch (dice.below(depth <= 0 ? 3 : 9)) {
      case 0, 1 -> property(names, "l");
      case 2 -> "[" + dice.several(3, () -> of(Kind.NUMBER, names, less)) + "]";
      case 3 -> "range(1, toInteger(" + property(names, "n") + ") % 4)";
      case 4 -> numbers(names, less) + dice.pick("[1..]", "[..2]");
      case 5, 6 ->
          loop(
              names,
              less,
              (head, inside) ->
                  "["
                      + head
                      + dice.maybe(50, () -> " WHERE " + condition(inside, less))
                      + " | "
                      + number(inside, less)
                      + "]");
      default -> query.collected(names, Kind.NUMBER, less);
    };
  }

  private String vertices(Names names, int depth) {
    if (depth > 0 && dice.chance(40)) {
      return query.collected(names, Kind.VERTEX, depth - 1);
    }
    return oneOf(
        names, Kind.VERTICES, "[" + of(Kind.VERTEX, names, 0) + "]", Kind.PATH, "nodes(%s)");
  }

  private String anything(Names names, int depth) {
    List<String> entities = names.of(Kind.VERTEX, Kind.EDGE);
    if (entities.isEmpty()) {
      return names.all().isEmpty() ? small() : dice.pick(names.all()).text();
    }
    String entity = dice.pick(entities);
    return switch (dice.below(14)) {
      case 8, 9 -> times(names).value();
      case 0 -> dice.pick("properties(", "keys(", "elementId(", "id(") + entity + ")";
      case 1 -> entity + " {.n, " + dice.pick(".*", ".id", "x: " + number(names, depth - 1)) + "}";
      case 2 -> "{a: " + number(names, depth - 1) + ", b: " + entity + "}";
      case 3 -> entity + "[CASE WHEN " + condition(names, 0) + " THEN 'n' ELSE 's' END]";
      case 4 -> "[" + entity + ".m, " + property(names, "n") + "]";
      case 5 -> query.mayUseClock() ? "timestamp() - " + entity + ".t" : entity + ".t";
      case 6, 7 -> entity + ".id";
      default -> entity + ".m";
    };
  }

  private RandomTimes times(Names names) {
    return new RandomTimes(dice, name -> property(names, name), query.mayUseClock());
  }

  private static boolean hasEntity(Names names) {
    return !names.of(Kind.VERTEX, Kind.EDGE).isEmpty();
  }

  private String clock(Names names) {
    String time = property(names, "t");
    if (!query.mayUseClock()) {
      return time + " % 2 = 0";
    }
    List<String> held = names.of(Kind.CLOCK);
    String now = !held.isEmpty() && dice.chance(80) ? dice.pick(held) : "timestamp()";
    return dice.pick(
        time + " < " + now,
        now + " <= " + time,
        now + " - " + time + " > 500",
        time + " + 1000 >= " + now,
        now + " / 1000 > " + time + " / 1000",
        "(" + now + " - " + time + ") / 300 % 2 = 0",
        "toInteger((" + time + " - " + now + ") / 700.0) IN [0, -2]");
  }

  /** Hands {@code body} the text {@code x IN list}, and the names inside the loop. */
  private String loop(Names names, int depth, BiFunction<String, Names, String> body) {
    boolean hasEdges = !names.of(Kind.EDGES, Kind.PATH).isEmpty();
    Kind list =
        dice.pick(List.of(Kind.NUMBERS, Kind.VERTICES, hasEdges ? Kind.EDGES : Kind.NUMBERS));
    String element = query.freshName();
    return body.apply(
        element + " IN " + of(list, names, depth), names.with(element, elementOf(list)));
  }

  static Kind elementOf(Kind list) {
    return list == Kind.VERTICES ? Kind.VERTEX : list == Kind.EDGES ? Kind.EDGE : Kind.NUMBER;
  }

  /** A property of a vertex or an edge, most often of a recent one. */
  private String property(Names names, String property) {
    List<String> entities = names.of(Kind.VERTEX, Kind.EDGE);
    if (entities.isEmpty()) {
      List<String> numbers = names.of(Kind.NUMBER);
      return switch (property) {
        case "s" -> query.constant(dice.pick(TinySchema.STRINGS));
        case "l" -> "(" + integers() + ")";
        default -> numbers.isEmpty() ? small() : dice.pick(numbers);
      };
    }
    return (dice.chance(40) ? entities.getLast() : dice.pick(entities)) + "." + property;
  }

  /** A variable of the kind, or one of the source kind put through a template, or the fallback. */
  private String oneOf(Names names, Kind kind, String fallback, Kind source, String template) {
    List<String> options = new ArrayList<>(names.of(kind));
    names.of(source).forEach(name -> options.add(template.replace("%s", name)));
    return options.isEmpty() ? fallback : dice.pick(options);
  }

  String small() {
    long value = 1L + dice.below(3);
    return query.constant(dice.chance(10) ? (Object) (double) value : (Object) value);
  }

  private String integers() {
    return query.constant(List.of((long) dice.below(2), 2L, (long) dice.below(TinySchema.NUMBERS)));
  }
}
