package dev.abreast.oracle;

/** Queries that accept vertices by subqueries which have a narrow start of their own. */
final class SemiJoinQueries {
  private final Dice dice;

  SemiJoinQueries(Dice dice) {
    this.dice = dice;
  }

  String query() {
    String start =
        dice.pick(
            "MATCH (u:B {id: 1}) MATCH ",
            "MATCH (u:B {id: 1}), ",
            "MATCH (u:C) OPTIONAL MATCH ",
            "OPTIONAL MATCH (u:B {id: 0, n: 1}) MATCH ");
    String pattern =
        "(v"
            + dice.pick(":A", ":A", ":B", "")
            + ")"
            + dice.pick("", "", "", "-[:R]->(w)", "<-[:S]-(:C {n: 1})", "-[:R*1..2]-(:B)");
    String more = dice.maybe(35, () -> " AND " + dice.pick("v.n > 0", "6 / v.n > 1", condition()));
    return start
        + pattern
        + " WHERE "
        + condition()
        + more
        + dice.pick(
            " RETURN u.id, v.id, v.n",
            " RETURN count(*), sum(v.n)",
            " RETURN v.id, v.n ORDER BY v.n DESC LIMIT 2",
            " RETURN u.n, collect(v.s)");
  }

  private String condition() {
    return switch (dice.below(10)) {
      case 0, 1 -> "(" + test() + " OR " + test() + ")";
      case 2 ->
          "("
              + dice.pick("v.n = 1", "v.id = 2", "u.n > 2", "u.m", "6 / u.n = 2", "v = u")
              + " OR "
              + test()
              + ")";
      case 3 -> "((" + dice.pick("v.m", "v.n > 1") + " AND " + test() + ") OR " + test() + ")";
      default -> test();
    };
  }

  private String test() {
    String far = dice.pick("(x:B {id: 0})", "(x:A {id: 1})", "(x:C {n: 2})", "(x)-[:S]-(u)");
    String path = "(v" + dice.pick("", "", ":A") + ")" + arrow() + far;
    String where = dice.maybe(30, () -> " WHERE " + dice.pick("x.n > v.n", "6 / x.n > 1", "x.m"));
    String own =
        "(" + dice.pick("u", ":B {id: 1}") + ")" + dice.pick("-->", "-[:R]-") + "(x)" + where;
    return switch (dice.below(12)) {
      case 0 -> "(v)" + arrow() + dice.pick("(u)", "(:B {id: 2})");
      case 1 ->
          "COUNT { %s } %s"
              .formatted(
                  path.replace("*0..]", "*0..2]") + where,
                  dice.pick("> 0", ">= 1", "> 1", ">= 0", "<> 0", "<> 1", "< 2"));
      case 2 -> dice.pick("0 < ", "-1 < ", "1 > ") + "size([(v)-[:R]->(x:B {id: 0}) | 6 / x.n])";
      case 3 ->
          dice.pick("v IN [%s | x]", "v.id IN [%s | x.id]", "v.n IN [%s | x.m]").formatted(own);
      case 4 -> "v.n IN COLLECT { MATCH " + own + " RETURN " + dice.pick("x.n", "6 / x.n") + " }";
      case 5 -> "EXISTS { MATCH " + own + (where.isEmpty() ? " WHERE" : " AND") + " x.n = v.n }";
      case 6 ->
          "EXISTS { MATCH "
              + path.replace("*0..]", "*0..2]")
              + where
              + dice.pick(
                  " RETURN count(*)",
                  " MATCH (x)-[:R]->(y) WHERE 6 / y.n > 2",
                  " WITH x, count(*) AS c WHERE c > 1 RETURN x")
              + " }";
      default -> "EXISTS { " + path + where + " }";
    };
  }

  private String arrow() {
    return dice.pick(
        "-[:R]->", "<-[:R]-", "-[:R|T]-", "-[:R*0..]->", "<-[:R*1..2]-", "-[:R]->()<-[:R]-");
  }
}
