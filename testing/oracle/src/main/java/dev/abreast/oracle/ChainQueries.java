package dev.abreast.oracle;

/** Queries that test, measure and take apart paths of a bounded length. */
final class ChainQueries {
  private final Dice dice;
  private int loops;

  ChainQueries(Dice dice) {
    this.dice = dice;
  }

  String query() {
    String pattern = "p = " + pattern() + dice.maybe(75, () -> " WHERE " + conditions());
    String start =
        dice.pick(
            "MATCH ",
            "MATCH ",
            "MATCH ",
            "MATCH (a) OPTIONAL MATCH ",
            "MATCH (b) WITH b ORDER BY b.n, b LIMIT 3 MATCH ",
            "MATCH (x:A) UNWIND [x, x.m, null] AS a MATCH ");
    if (dice.chance(10)) {
      return "MATCH (a) RETURN a.id, COUNT { MATCH " + pattern + " }";
    }
    String between =
        dice.pick(
            "",
            "",
            "",
            " WITH p, r, a, b WHERE " + condition(),
            " WITH DISTINCT p, r, a, b",
            " WITH p, r, a, b ORDER BY " + value() + " LIMIT 3");
    return start + pattern + between + " " + ending();
  }

  private String pattern() {
    String chain =
        "[r"
            + dice.pick(":R", ":R", ":R|S", "")
            + dice.pick("*1..2", "*1..2", "*0..2", "*1..3", "*2", "*1", "*0..1", "*2..3", "*0")
            + dice.maybe(10, () -> " {n: 1}")
            + "]";
    return dice.maybe(12, () -> "(:A)-[:S]-")
        + end("a")
        + dice.pick("-" + chain + "->", "<-" + chain + "-", "-" + chain + "-")
        + end("b")
        + dice.maybe(12, () -> dice.pick("-[:R]->()", "<-[:S*0..1]-()"));
  }

  private String end(String name) {
    return "(" + name + dice.pick("", ":A", ":B", ":A {id: 1}", ":B {id: 0}", " {id: 2}") + ")";
  }

  private String ending() {
    return switch (dice.below(8)) {
      case 0 -> "RETURN length(p) AS n, count(p), count(r), count(*)";
      case 1 -> "RETURN DISTINCT b.id, " + value();
      case 2 -> "RETURN b.n, " + value() + " AS v ORDER BY v DESC LIMIT 2";
      case 3 -> "RETURN a.id, min(" + value() + "), count(DISTINCT p)";
      case 4 -> "UNWIND nodes(p) AS n RETURN n.n, count(*)";
      case 5 -> "RETURN b.id, " + value() + " ORDER BY b.n LIMIT 2";
      default -> "RETURN a.id, " + dice.several(2, () -> value() + " AS v" + loops++);
    };
  }

  private String conditions() {
    return condition() + dice.maybe(30, () -> dice.pick(" AND ", " AND ", " OR ") + condition());
  }

  private String condition() {
    if (dice.chance(15)) {
      return dice.pick("length(p) > 1", "b.n > 0", "6 / b.n > 1", "a <> b", value() + " <> 2");
    }
    String x = "x" + loops++;
    return dice.pick("all", "all", "all", "none", "NOT any", "any", "single")
        + "(%s IN %s WHERE %s)".formatted(x, list(), test(x));
  }

  private String list() {
    String whole = dice.pick("r", "relationships(p)", "nodes(p)");
    return dice.chance(80)
        ? whole
        : dice.pick("tail(%s)", "reverse(%s)", "%s[1..-1]", "%s[..2]").formatted(whole);
  }

  private String test(String element) {
    return dice.pick(
            "@.n > 0",
            "@.n <> 2",
            "@.n IN [0, 1, 3]",
            "@.s IS NULL",
            "@.n <= a.n",
            "@.n >= b.n",
            "@.m",
            "@.n < 3 AND @.m",
            "@.n < 2 OR @.f > 1",
            "6 / @.n > 1",
            "6 / @.n > 2",
            "coalesce(@.n, 1) < 4",
            "@:A OR @:R",
            "@ <> a",
            "@.t < timestamp()",
            "toLower(@.s) <> 'ba'",
            "EXISTS { (y:B) WHERE y.n = @.n }",
            "single(y IN nodes(p) WHERE y.n = @.n)")
        .replace("@", element);
  }

  private String value() {
    String x = "x" + loops++;
    return switch (dice.below(7)) {
      case 0 -> dice.pick("length(p)", "size(r)", "size(nodes(p))", "p IS NULL", "size(tail(r))");
      case 1 ->
          "reduce(s = 0, @ IN %s | %s)"
              .formatted(list(), dice.pick("s + @.f", "2 * s + coalesce(@.n, 0)", "s + 6 / @.n"))
              .replace("@", x);
      case 2 -> "[%s IN %s | %s.n]".formatted(x, list(), x);
      case 3 -> "[%s IN %s WHERE %s]".formatted(x, list(), test(x));
      case 4 ->
          dice.pick("head(%s)", "last(%s)", "%s[1]", "%s[-2]", "%s[a.n]").formatted(list())
              + dice.pick(".n", ".id", "");
      case 5 -> dice.pick("p", "r", "nodes(p)", "a IN tail(nodes(p))");
      default -> "(" + condition() + ")";
    };
  }
}
