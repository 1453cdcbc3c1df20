package dev.abreast.oracle;

import dev.abreast.model.Member;
import java.util.List;
import java.util.Map;

/**
 * Queries that look like those for which a view takes a shortcut, and often are not. A sort key or
 * a cost reads its operands through aliases and functions, and an id is computed and may fail.
 */
final class ShortcutQueries {
  private static final List<Object> BOUNDS =
      List.of(0L, 0L, -1L, -0.0, Double.NEGATIVE_INFINITY, Double.NEGATIVE_INFINITY, "a");

  private final Dice dice;

  ShortcutQueries(Dice dice) {
    this.dice = dice;
  }

  Member member() {
    return switch (dice.below(5)) {
      case 0, 1 -> new Member(rankingByAlias());
      case 2 -> new Member(rankingAfterSeek());
      default -> route();
    };
  }

  private String rankingByAlias() {
    String match =
        dice.pick(
            "MATCH (a:A), (x:B)",
            "MATCH (x:A) WITH x, x AS a",
            "MATCH (a:A)-[:R]->(x)",
            "MATCH (a)<-[:R]-(x)",
            "MATCH (a:B)-[x:R]->()",
            "MATCH (a)-[x:R]->()",
            "MATCH ()-[a:R]->(x)");
    String owner = dice.pick("x", "x", "x", "a");
    boolean isDistance = dice.chance(30);
    String operand =
        isDistance
            ? dice.pick("#.p", "point({latitude: #.n, longitude: 179})").replace("#", owner)
            : number(owner);
    String key =
        isDistance
            ? "point.distance(%s)"
                .formatted(
                    either(dice.pick("x.p", "point({latitude: x.n, longitude: x.f})"), ", ", "k"))
            : dice.pick("%s", "%s", "round(%s, 1)")
                .formatted(either(dice.pick("x.n", "x.f"), dice.pick(" + ", " - ", " * "), "k"));
    return match
        + dice.pick(
                " RETURN x.s, # AS k",
                " WITH x, # AS k RETURN x.s, k",
                " WITH x, # AS j WITH x, j AS k RETURN x.s")
            .replace("#", operand)
        + ranking(key);
  }

  private String rankingAfterSeek() {
    String value =
        dice.pick("2 / a.n", "a.n % a.n + 1", "size(a.m)", "abs(a.m)", "a.l[a.m]", "a.n - 1");
    return "MATCH (a%s) MATCH (x:%s {%s: %s}) RETURN a.id, x.f%s"
        .formatted(
            dice.pick("", ":A"),
            dice.pick(TinySchema.LABELS),
            dice.pick("id", "id", "n"),
            value,
            ranking(dice.pick("x.n", "x.f", "x.n + a.n")));
  }

  private Member route() {
    boolean isBounded = dice.chance(35);
    String ofEdge =
        isBounded
            ? dice.pick("r.f", "r.n - r.f", "r.f - r.n")
            : dice.pick("coalesce(r.n, 1)", "(coalesce(r.n, 1) - 1)", "coalesce(r.f, 1)");
    String cost = isBounded ? ofEdge : either(ofEdge, dice.pick(" + ", " * "), number("t"));
    return new Member(
        "MATCH (t:%s) MATCH p = ANY CHEAPEST (:A {id: %d})-[r:R%s COST %s]->+(:B {id: %d})"
                .formatted(
                    dice.pick("C", "C {id: 1}"),
                    dice.below(3),
                    isBounded ? " WHERE " + ofEdge + dice.pick(" > ", " >= ") + "$least" : "",
                    cost,
                    dice.below(3))
            + " RETURN t.id, length(p)",
        isBounded ? Map.of("least", dice.pick(BOUNDS)) : Map.of());
  }

  private String number(String element) {
    return dice.pick(
            "#.n",
            "#.n",
            "#.f",
            "coalesce(#.f, 0)",
            "(#.f * 1)",
            "coalesce(#.n - 2, 1)",
            "CASE WHEN #.n > 1 THEN #.f ELSE 1 END")
        .replace("#", element);
  }

  private String ranking(String key) {
    return " ORDER BY " + key + dice.maybe(50, () -> " DESC") + " LIMIT " + (1 + dice.below(2));
  }

  private String either(String one, String between, String other) {
    return dice.chance(50) ? one + between + other : other + between + one;
  }
}
