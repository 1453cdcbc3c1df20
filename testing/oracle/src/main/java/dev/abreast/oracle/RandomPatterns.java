package dev.abreast.oracle;

import dev.abreast.oracle.Names.Kind;
import java.util.ArrayList;
import java.util.List;

/** Writes one random pattern, which usually starts from a vertex that is bound already. */
final class RandomPatterns {
  private final Dice dice;
  private final QueryWriter query;
  private Names names;
  private final List<String> edgesUsed = new ArrayList<>();

  RandomPatterns(Dice dice, QueryWriter query, Names names) {
    this.dice = dice;
    this.query = query;
    this.names = names;
  }

  /** The names in scope, with those that the patterns so far have added. */
  Names names() {
    return names;
  }

  /** A path of at least this many edges, written from either end. */
  String path(int leastEdges) {
    List<String> bound = names.of(Kind.VERTEX);
    boolean attached = !bound.isEmpty() && dice.chance(90);
    List<String> parts = new ArrayList<>();
    parts.add(attached ? "(" + dice.pick(bound) + dice.maybe(5, this::label) + ")" : start());
    int edges = Math.max(attached ? 1 : leastEdges, dice.pick(List.of(0, 0, 1, 1, 1, 1, 2, 2, 3)));
    for (int i = 0; i < edges && (i < leastEdges || query.spend(1)); i++) {
      parts.add(edge(true));
      parts.add(dice.chance(7) ? "(" + dice.pick(names.of(Kind.VERTEX)) + ")" : node(18, 2));
    }
    String path = String.join("", dice.chance(35) ? parts.reversed() : parts);
    return dice.chance(12) ? declare(Kind.PATH) + " = " + path : path;
  }

  /** A path that brings in no variable. */
  String predicate() {
    List<String> bound = names.of(Kind.VERTEX);
    String start = bound.isEmpty() ? "(:A)" : "(" + dice.pick(bound) + ")";
    String end =
        dice.chance(20) && !bound.isEmpty() ? dice.pick(bound) : dice.maybe(50, this::label);
    return start + edge(false) + "(" + end + ")";
  }

  private String start() {
    if (query.isAnchored) {
      String id = query.constant(dice.pick(TinySchema.IDS));
      return "(%s:%s {id: %s})".formatted(declare(Kind.VERTEX), dice.pick(TinySchema.LABELS), id);
    }
    return query.spend(names.all().isEmpty() ? 1 : 2) ? node(65, 18) : node(100, 100);
  }

  private String node(int labelPercent, int propertyPercent) {
    String label = dice.maybe(labelPercent, this::label);
    String properties = dice.maybe(propertyPercent, () -> " {" + anchor() + "}");
    boolean named = names.of(Kind.VERTEX).isEmpty() || dice.chance(85);
    return "(" + (named ? declare(Kind.VERTEX) : "") + label + properties + ")";
  }

  private String anchor() {
    List<String> numbers = names.of(Kind.NUMBER);
    if (!numbers.isEmpty() && dice.chance(60)) {
      return dice.pick("id: ", "n: ") + dice.pick(numbers);
    }
    return switch (dice.below(8)) {
      case 0, 1 -> "n: " + query.expressions().small();
      case 2 -> "m: " + query.constant(dice.pick(List.<Object>of(1L, 1.0, 2L)));
      case 3 -> "id: " + query.constant(dice.pick(List.<Object>of(1.0, "1")));
      default -> "id: " + query.constant(dice.pick(TinySchema.IDS));
    };
  }

  private String label() {
    return dice.chance(8) ? dice.pick(":A|B", ":A|B", ":A:!C") : ":" + dice.pick(TinySchema.LABELS);
  }

  private String edge(boolean mayName) {
    boolean chain = dice.chance(14) && query.spend(1);
    String name = "";
    List<String> earlier = new ArrayList<>(names.of(Kind.EDGE));
    earlier.removeAll(edgesUsed);
    if (!chain && edgesUsed.isEmpty() && !earlier.isEmpty() && dice.chance(6)) {
      name = dice.pick(earlier);
    } else if (mayName && dice.chance(40)) {
      name = declare(chain ? Kind.EDGES : Kind.EDGE);
    }
    edgesUsed.add(name);
    String detail =
        name
            + dice.pick("", "", ":R", ":R", ":R", ":S", ":R|S", ":S|T")
            + (chain ? dice.pick("*1..2", "*0..1", "*2", "*0..2", "*..3") : "")
            + dice.maybe(3, () -> " {n: " + query.expressions().small() + "}");
    return dice.pick("-[#]->", "-[#]->", "<-[#]-", "-[#]-").replace("#", detail);
  }

  private String declare(Kind kind) {
    String name = query.freshName();
    names = names.with(name, kind);
    return name;
  }
}
