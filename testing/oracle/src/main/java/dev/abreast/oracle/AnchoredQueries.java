package dev.abreast.oracle;

import java.util.ArrayList;
import java.util.List;

/**
 * Panels that start from an id, follow a few hops, and then list, rank or add up what they find.
 */
final class AnchoredQueries {
  private final Dice dice;
  private final List<String> vertices = new ArrayList<>(List.of("me"));
  private final List<String> edges = new ArrayList<>();
  private int made;
  private boolean hasWhole;

  AnchoredQueries(Dice dice) {
    this.dice = dice;
  }

  String query() {
    var text = new StringBuilder("MATCH (me" + named() + ")" + hops() + where());
    if (dice.chance(20)) {
      String last = vertices.getLast();
      vertices.retainAll(List.of(last));
      edges.clear();
      text.append(" WITH DISTINCT %s MATCH (%s)%s".formatted(last, last, hops())).append(where());
    }
    if (dice.chance(15)) {
      text.append(totalFirst());
    }
    while (dice.chance(35) && vertices.size() < 5) {
      text.append(dice.pick(" MATCH (", " OPTIONAL MATCH (")).append(dice.pick(vertices));
      text.append(")").append(hop()).append(where());
    }
    return text + " " + ending();
  }

  /** Adds up what has been found, and starts again from an id. */
  private String totalFirst() {
    boolean keepsStart = vertices.contains("me") && dice.chance(70);
    String text = " WITH " + (keepsStart ? "me, " : "") + total() + " AS whole MATCH (me";
    vertices.clear();
    vertices.add("me");
    edges.clear();
    hasWhole = true;
    return text + (keepsStart ? "" : named()) + ")" + hops() + where();
  }

  private String named() {
    String id = dice.pick("0", "1", "2", "'1'", "1.0");
    return ":" + dice.pick(TinySchema.LABELS) + " {id: " + id + "}";
  }

  private String label() {
    return dice.maybe(45, () -> ":" + dice.pick(TinySchema.LABELS));
  }

  private String hops() {
    return hop() + dice.maybe(55, this::hop) + dice.maybe(10, () -> edge("") + "(" + named() + ")");
  }

  private String hop() {
    String vertex = "v" + made++;
    String edge = dice.maybe(30, () -> "e" + vertex);
    vertices.add(vertex);
    if (!edge.isEmpty()) {
      edges.add(edge);
    }
    return edge(edge) + "(" + vertex + label() + ")";
  }

  private String edge(String name) {
    String types = dice.pick(":R", ":R", ":R", ":R", ":S", ":S", ":R|S", "");
    String length = name.isEmpty() ? dice.maybe(6, () -> dice.pick("*0..1", "*1..2")) : "";
    return dice.pick("-[#]->", "-[#]->", "<-[#]-", "<-[#]-", "-[#]-")
        .replace("#", name + types + length);
  }

  private String where() {
    return dice.maybe(50, () -> " WHERE " + test() + dice.maybe(30, () -> " AND " + test()));
  }

  private String element() {
    return edges.isEmpty() || dice.chance(75) ? vertex() : dice.pick(edges);
  }

  private String vertex() {
    return dice.chance(50) ? vertices.getLast() : dice.pick(vertices);
  }

  private String test() {
    if (hasWhole && dice.chance(25)) {
      return element() + ".n <= whole";
    }
    return switch (dice.below(10)) {
      case 0 -> dice.pick("", "NOT ") + "(" + vertex() + ")" + edge("") + "(" + vertex() + ")";
      case 1 -> "EXISTS { (" + named() + ")" + edge("") + "()" + edge("") + "(" + vertex() + ") }";
      case 2 -> "EXISTS { (" + vertex() + ")" + edge("") + "(x" + label() + ") WHERE x.n > 1 }";
      case 3 -> element() + ".n <= " + element() + ".n";
      case 4 -> vertex() + dice.pick(":A", ":B", " <> " + vertex());
      default ->
          dice.pick("@.n > 0", "@.n < 3", "@.n <> 2 OR @.s = 'a'", "@.f > 0.2", "@.s IS NOT NULL")
              .replace("@", element())
              .transform(test -> "(" + test + ")");
    };
  }

  private String value() {
    return switch (dice.below(12)) {
      case 0 -> element() + ".n + " + element() + ".n";
      case 1 -> vertex() + dice.pick("", ".id", " {.id, .n}", " {.*}");
      case 2 -> dice.pick("labels(@)", "@['n']", "keys(@)").replace("@", vertex());
      case 3 -> "COUNT { (" + vertex() + ")" + edge("") + "(" + label() + ") }";
      case 4 -> "[(" + vertex() + ")" + edge("") + "(y) | y.n]";
      case 5 -> dice.pick("@.n / 2", "@.n > 2", "@.n / 2", "6 / @.n").replace("@", element());
      default -> element() + dice.pick(".n", ".n", ".s", ".f", ".m", ".m", ".l", ".d");
    };
  }

  private String total() {
    return dice.pick(
            "count(*)",
            "count(@)",
            "count(DISTINCT @.m)",
            "sum(@.n)",
            "sum(@.f)",
            "avg(DISTINCT @.n)",
            "min(@.m)",
            "max(@.s)",
            "stDev(@.n)",
            "collect(@.n)",
            "collect(DISTINCT @.m)")
        .replace("@", element());
  }

  private String page(String... keys) {
    return dice.maybe(70, () -> " ORDER BY " + dice.pick(keys) + dice.pick("", " DESC"))
        + dice.maybe(50, () -> dice.pick(" LIMIT 1", " LIMIT 3", " SKIP 1 LIMIT 2"));
  }

  private String ending() {
    String first = vertices.get(Math.min(1, vertices.size() - 1));
    String last = vertices.getLast();
    if (hasWhole && dice.chance(70)) {
      return "WITH whole, %s%s AS t RETURN t, [whole] AS w%s"
          .formatted(dice.maybe(80, () -> value() + " AS k, "), total(), page("t"));
    }
    return switch (dice.below(10)) {
      case 0 -> "RETURN " + total() + " AS a, " + total() + " AS b";
      case 1, 2 -> "RETURN " + value() + " AS a, " + total() + " AS b" + page("a", "b");
      case 3 ->
          "WITH %s AS k, %s AS t RETURN k.n / 2 AS a, k.s AS b, t%s"
              .formatted(vertex(), total(), page("a", "t", "k.f"));
      case 4 ->
          "WITH %s AS k, %s AS x ORDER BY x.n DESC WITH k, head(collect(x)) AS top"
                  .formatted(first, last)
              + " RETURN k.id AS a, top.s AS b, top.n AS c"
              + page("a", "c");
      case 5 ->
          "WITH %s AS k, count(*) AS n WHERE n > %d RETURN n, %s AS b"
              .formatted(value(), dice.below(2), dice.pick("count(*)", "min(k)", "collect(k)"));
      case 6 -> "RETURN DISTINCT " + value() + " AS a" + page("a");
      default ->
          "RETURN " + value() + " AS a, " + value() + " AS b" + page("a", "b", element() + ".f");
    };
  }
}
