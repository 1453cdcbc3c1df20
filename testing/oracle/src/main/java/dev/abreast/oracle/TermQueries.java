package dev.abreast.oracle;

/**
 * Queries that find vertices by a list's elements, by words or by strings in one case, or by their
 * place in an order, or edges by a value.
 */
final class TermQueries {
  private final Dice dice;

  TermQueries(Dice dice) {
    this.dice = dice;
  }

  String query() {
    return dice.chance(20) ? ofPage() : dice.chance(35) ? ofEdges() : ofVertices();
  }

  /** Keys and ends may be null, or of any type. */
  private String ofPage() {
    String column = dice.pick("v.n", "v.m", "v.m", "v.s", "v.f", "v.id");
    return dice.pick(
            "MATCH (u:B {id: 1}) MATCH ", "MATCH (u:C) OPTIONAL MATCH ", "WITH {} AS u MATCH ")
        + "(v:A) WHERE "
        + end(column)
        + dice.maybe(50, () -> " AND " + end(column))
        + dice.pick(
            " RETURN u.id, v.id, " + column + " AS k",
            " RETURN count(*)",
            " RETURN v.id AS id, " + column + " AS k ORDER BY k, id LIMIT 2",
            " RETURN v.id AS id, " + column + " AS k ORDER BY k DESC, id DESC LIMIT 2");
  }

  private String end(String column) {
    String value =
        dice.pick("1", "2.0", "'a'", "'ba'", "null", "true", "[1]", "u.m", "u.s", "6 / u.n");
    boolean isList = dice.chance(70);
    String key = isList ? "[" + column + ", v.id]" : column;
    String end = isList && dice.chance(90) ? "[" + value + dice.pick(", 1]", ", 2]", "]") : value;
    return dice.pick("", "NOT ")
        + dice.pick("sortsAfter(%1$s, %2$s)", "sortsAfter(%2$s, %1$s)").formatted(key, end);
  }

  private String ofEdges() {
    String value = dice.pick("1", "2.0", "u.n", "u.m", "6 / u.n");
    return dice.pick("MATCH (u:C) MATCH ", "MATCH (u:C) OPTIONAL MATCH ", "MATCH (u:B), ")
        + "p = (v"
        + dice.pick("", ":A")
        + dice.pick(")-[r:R]->(w", ")<-[r:R]-(w", ")-[r:S]-(w")
        + dice.pick(")", ":B)", ")-[:R]->()")
        + " WHERE "
        + dice.pick("r.n = " + value, "r.m = " + value, "r.n IN [1, " + value + "]", "r.n IN u.l")
        + dice.maybe(
            30,
            () ->
                dice.pick(
                    " AND w.n > 0", " AND 6 / r.f > 1", " AND all(x IN nodes(p) WHERE x.n > 0)"))
        + dice.pick(
            " RETURN u.id, v.id, r, w.n",
            " RETURN count(*), sum(r.f)",
            " RETURN [x IN nodes(p) | x.id], r.f ORDER BY r.f DESC LIMIT 2");
  }

  private String ofVertices() {
    return dice.pick("MATCH (u:B {id: 1}) MATCH ", "MATCH (u:C) OPTIONAL MATCH ", "MATCH (u:B), ")
        + "(v:A)"
        + dice.maybe(20, () -> "-[:R]->()")
        + " WHERE "
        + condition()
        + dice.maybe(30, () -> " AND " + dice.pick("v.n > 0", "v.f < 2", condition()))
        + dice.pick(
            " RETURN u.id, v.id, v.n",
            " RETURN count(*), sum(v.n)",
            " RETURN v.id, v.n ORDER BY v.n DESC LIMIT 2");
  }

  private String condition() {
    String list = dice.pick("v.l", "v.l", "v.l", "v.m");
    String element = dice.pick("1", "1.0", "2", "0", "u.n", "u.m", "6 / u.n", "null");
    String elements = dice.pick("[1, 2]", "[0, 1.0, 1]", "[3, null, 2]", "[]", "u.l", "u.m");
    String text = dice.pick("toLower", "toUpper") + dice.pick("(v.s)", "(v.s)", "(v.s)", "(v.m)");
    String sought =
        dice.pick("'a'", "'ba'", "'B'", "'AB'", "''", "u.s", "toLower(u.s)", "u.m", "toUpper(u.m)");
    return switch (dice.below(12)) {
      case 0, 1 -> element + " IN " + list;
      case 2 -> "any(x IN %s WHERE x = %s)".formatted(list, element);
      case 3 -> "any(x IN %s WHERE x IN %s)".formatted(list, elements);
      case 4 -> "any(x IN %s WHERE x IN %s)".formatted(elements, list);
      case 5 -> "any(x IN %s WHERE %s = x)".formatted(elements, dice.pick("v.n", "v.id", text));
      case 6 -> text + " = " + sought;
      case 7 -> text + " IN " + dice.pick("['a', 'BA', 'ba']", "[u.s, 'b']", "u.m");
      case 8, 9 -> "search(%s, %s)".formatted(dice.pick("v.s", "v.s", "v.m"), sought);
      default -> text + " STARTS WITH " + sought;
    };
  }
}
