package dev.abreast.oracle;

/** Writes one random query that searches for paths. */
final class RandomPaths {
  private final Dice dice;
  private final boolean mayUseClock;

  RandomPaths(Dice dice, boolean mayUseClock) {
    this.dice = dice;
    this.mayUseClock = mayUseClock;
  }

  String query() {
    return dice.chance(40) ? reachability() : chosen();
  }

  /** The naive evaluator lists every path of a bounded chain, so those go one way and are short. */
  private String reachability() {
    boolean isBounded = dice.chance(25);
    String length =
        isBounded
            ? dice.pick("*0..4", "*1..5")
            : dice.pick("*", "*", "*0..", "*2..", "*3..", "*..40");
    String edge =
        arrow("r" + types() + length + dice.maybe(20, () -> " WHERE " + ofEdge("r")), !isBounded);
    String where = dice.maybe(35, () -> " WHERE " + ofPath());
    String path = "p = " + node("a", 70) + edge + node("b", 25) + where;
    String inner = "p = (a)" + edge + node("b", 50) + where;
    return switch (dice.below(9)) {
      case 0 -> "MATCH " + path + " RETURN a.id, count(DISTINCT b), max(b.n)";
      case 1 -> "MATCH (a) WHERE " + dice.pick("", "NOT ") + "EXISTS { " + inner + " } RETURN a.id";
      case 2 -> "MATCH (a:A) OPTIONAL MATCH " + inner + " RETURN DISTINCT a.n, b.id";
      case 3 ->
          "MATCH (a:A), (b:B) RETURN a.id, b.id, EXISTS { p = (a)" + edge + "(b)" + where + " }";
      case 4 ->
          "MATCH "
              + node("a", 70)
              + edge
              + "(b)"
              + dice.pick("-[:R]->", "<-[:S]-", "-[:S*1..2]->")
              + "(c) RETURN DISTINCT a.id, c.id";
      case 5 ->
          "MATCH (a:B) WITH a, null AS b MATCH p = (a)"
              + edge
              + "(a)"
              + where
              + " RETURN collect(DISTINCT a)";
      case 6 -> "MATCH " + path + " WITH DISTINCT b RETURN b.id, b.n ORDER BY b.n DESC LIMIT 2";
      default -> "MATCH " + path + " RETURN DISTINCT a, b.id";
    };
  }

  private String chosen() {
    String a = node("a", 75);
    String b = node("b", 60);
    String result =
        dice.pick(
            "p",
            "a.id, b.id, r",
            "a.id, b.id, length(p)",
            "a.id, b.id",
            "b, count(*)",
            "[x IN nodes(p) | x.id], reduce(total = 0, e IN r | total + e.n)",
            "b.id, length(p) ORDER BY a.n, length(p) DESC LIMIT 2");
    return switch (dice.below(8)) {
          case 0 -> "MATCH " + a + ", " + b + " OPTIONAL MATCH " + path("(a)", "(b)");
          case 1 -> "MATCH " + b + " MATCH " + path(a, "(b)");
          case 2 -> "MATCH " + a + "-[:S]->(b), " + path("(b)", dice.pick("(a)", "(b)"));
          case 3 ->
              "MATCH "
                  + a
                  + ", "
                  + b
                  + " WITH a, b, shortestPath((a)"
                  + arrow(types() + "*", true)
                  + "(b)) AS p WITH a, b, p, relationships(p) AS r";
          default -> "MATCH " + path(a, b);
        }
        + " RETURN "
        + result;
  }

  /** It binds the path {@code p} and its edges {@code r}, and perhaps has a WHERE. */
  private String path(String from, String to) {
    if (dice.chance(30)) {
      String length = dice.pick("*", "*", "*0..", "*..2", "*2..", "*2..3");
      return "p = %s(%s%s%s)%s"
          .formatted(
              dice.pick("shortestPath", "allShortestPaths"),
              from,
              arrow("r" + types() + length, true),
              to,
              dice.maybe(50, () -> " WHERE " + ofPath()));
    }
    String choice =
        dice.pick(
            "ANY SHORTEST",
            "ALL SHORTEST",
            "SHORTEST 2",
            "SHORTEST 4 PATHS",
            "ANY CHEAPEST",
            "ANY CHEAPEST",
            "ANY CHEAPEST",
            "CHEAPEST 3");
    String cost = choice.contains("CHEAPEST") ? " COST " + cost() : "";
    String step =
        dice.chance(65)
            ? arrow("r" + types() + dice.maybe(30, () -> " WHERE " + ofEdge("r")) + cost, true)
            : " ((x)%s(y) WHERE %s%s)"
                .formatted(
                    arrow("r" + types(), true),
                    dice.pick(ofVertex("x"), ofVertex("y"), "NOT coalesce(x.n > y.n + 1, false)"),
                    cost);
    String repeat = dice.pick("+", "+", "+", "+", "*", "*", "{1,3}", "{,2}", "{2,}", "{2,4}");
    return "p = "
        + choice
        + " "
        + from
        + step
        + repeat
        + to
        + dice.maybe(10, () -> " WHERE length(p) <> 2");
  }

  private String cost() {
    return dice.pick(
        "coalesce(r.n, 1)",
        "coalesce(r.n, 1)",
        "coalesce(r.n, 3)",
        "coalesce(r.n, 0) % 2",
        "abs(coalesce(r.f, 0.1))",
        "r.n",
        "coalesce(r.n, 2) - 1",
        "coalesce(r.n, 1) * (coalesce(a.n, 2) - 1)",
        "coalesce(r[toLower('N')], 2) - 1 + abs(coalesce(r.f, 0))",
        "coalesce(startNode(r).n, 3) - coalesce(r.n, 0)",
        mayUseClock ? "coalesce(sign(timestamp() - r.t), 1)" : "coalesce(r.f, 1)",
        "coalesce(endNode(r).n, 1)");
  }

  private String ofPath() {
    return switch (dice.below(5)) {
      case 0 -> "all(e IN relationships(p) WHERE " + ofEdge("e") + ")";
      case 1 -> "all(e IN r WHERE " + ofEdge("e") + ") AND a <> b";
      case 2 -> "none(v IN nodes(p) WHERE v.id = 2)";
      default -> "all(v IN nodes(p) WHERE " + ofVertex("v") + ")";
    };
  }

  private String ofEdge(String name) {
    return dice.pick(
            "#.n <> 1",
            "(#.n IS NULL OR #.n < 4)",
            "6 / coalesce(#.n, 1) > 1",
            "coalesce(#.n, 9) <> a.n",
            mayUseClock ? "coalesce(#.t < timestamp(), true)" : "#:R")
        .replace("#", name);
  }

  private String ofVertex(String name) {
    return dice.pick(
            "#.n <> 2",
            "(#.n IS NULL OR #.n > 0)",
            "(#.n IS NULL OR #.n < 4)",
            "NOT #:C",
            "EXISTS { (#)-[:R]->() }")
        .replace("#", name);
  }

  private String node(String name, int idPercent) {
    return "("
        + name
        + dice.maybe(85, () -> ":" + dice.pick(TinySchema.LABELS))
        + dice.maybe(idPercent, () -> " {id: " + dice.below(3) + "}")
        + ")";
  }

  private String types() {
    return dice.pick("", "", ":R", ":R", ":R|S");
  }

  private String arrow(String detail, boolean mayGoEitherWay) {
    return dice.pick("-[#]->", "-[#]->", "<-[#]-", mayGoEitherWay ? "-[#]-" : "-[#]->")
        .replace("#", detail);
  }
}
