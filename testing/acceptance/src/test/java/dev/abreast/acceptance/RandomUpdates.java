package dev.abreast.acceptance;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Draws a tiny graph, and a statement whose rows are likely to get in each other's way there. */
final class RandomUpdates {
  /** Creates the graph. Each vertex and edge has a number {@code k} of its own. */
  final String graph;

  /** The whole statement, or what comes before its {@code CALL { } IN TRANSACTIONS}. */
  final String outer;

  /** The variables that the call imports. */
  final List<String> importedVertices;

  final List<String> importedEdges;
  final List<String> importedNumbers;

  /** The clauses of the call. It is empty if there is none. */
  final String body;

  final int batchSize;

  private final SplittableRandom random;
  private final List<String> vertices = new ArrayList<>();
  private final List<String> edges = new ArrayList<>();
  private final List<String> numbers = new ArrayList<>();
  private int names;

  RandomUpdates(long seed) {
    random = new SplittableRandom(seed);
    graph = graph();
    batchSize = 1 + random.nextInt(3);
    String reads = firstMatch() + some(0, 2, this::read);
    boolean hasCall = chance(30);
    outer = hasCall ? reads : reads + writes();
    importedVertices = List.copyOf(vertices);
    importedEdges = List.copyOf(edges);
    importedNumbers = List.copyOf(numbers);
    body = hasCall ? (chance(25) ? dropping() : "") + some(0, 1, this::read) + writes() : "";
  }

  List<String> imports() {
    return Stream.of(importedVertices, importedEdges, importedNumbers)
        .flatMap(List::stream)
        .toList();
  }

  private String graph() {
    List<String> parts = new ArrayList<>();
    boolean sharesLabels = chance(25);
    boolean hasTextIds = chance(15);
    int size = 10;
    for (int i = 0; i < size; i++) {
      String labels = i < size / 2 ? ":A" : ":B";
      labels += sharesLabels && chance(30) ? (i < size / 2 ? ":B" : ":A") : "";
      labels += chance(40) ? ":S" : "";
      String id = hasTextIds && chance(40) ? "'t" + i + "'" : String.valueOf(i % (size / 2));
      parts.add("(n%d%s {id: %s, %s})".formatted(i, labels, id, properties(i)));
    }
    // In a forest, each B hangs from one A.
    boolean isForest = chance(35);
    for (int i = 0; i < (isForest ? size / 2 : 16); i++) {
      int from = random.nextInt(isForest ? size / 2 : size);
      int to = isForest ? size / 2 + i : random.nextInt(size);
      parts.add("(n%d)-[:%s {%s}]->(n%d)".formatted(from, type(), properties(size + i), to));
    }
    return "CREATE " + String.join(", ", parts);
  }

  private String properties(int k) {
    return "k: %d, x: %d, y: %s".formatted(k, random.nextInt(3), pick("0", "1", "2", "null"));
  }

  private String firstMatch() {
    String start = "MATCH (" + add(vertices) + pick(":A", ":A", ":A", ":B", ":S", ":A|B", "") + ")";
    return switch (random.nextInt(8)) {
      case 0, 1, 2 -> start + where();
      case 3, 4, 5 -> start + step() + where();
      case 6 ->
          chance(50)
              ? start + step() + step()
              : "MATCH (v0%s {id: 1})%s".formatted(pick(":A", ":S"), step());
      // The subquery's own variable has the name of the next clause's vertex.
      default ->
          "%s WHERE NOT EXISTS { (v0)-[:U]->(v1:S) } MATCH (v0)-->(%s:B)"
              .formatted(start, add(vertices));
    };
  }

  private String read() {
    String from = "(" + pick(vertices) + ")";
    return switch (random.nextInt(12)) {
      case 0, 1, 2, 3 -> " OPTIONAL MATCH " + from + step() + where();
      case 4 -> " WITH * MATCH " + from + step() + where();
      case 5 -> " WITH * WHERE " + condition();
      case 6 -> " WITH *, " + value() + " AS " + add(numbers);
      case 7 -> " UNWIND [1, 2] AS " + add(numbers);
      case 8 -> " WITH *, " + hiddenVertex() + " AS " + add(vertices);
      case 9 -> " WITH * MATCH (" + add(vertices) + ":B {id: 0})" + where();
      case 10 ->
          " CALL %s { MATCH %s-->(far) RETURN far AS %s ORDER BY far.x, far.k LIMIT 1 }"
              .formatted(from, from, add(vertices));
      default -> {
        String path = "p" + names++;
        yield " MATCH %s = %s-[:T*1..2]->() UNWIND %s"
            .formatted(
                path,
                from,
                chance(50)
                    ? "nodes(" + path + ") AS " + add(vertices)
                    : "relationships(" + path + ") AS " + add(edges));
      }
    };
  }

  /** A WITH that leaves out what the call has imported. */
  private String dropping() {
    return " WITH " + value() + " AS " + add(numbers);
  }

  private String writes() {
    if (chance(20)) {
      return some(1, 2, this::delete);
    }
    if (chance(25)) {
      return some(0, 1, this::write) + merges() + some(0, 1, this::write);
    }
    return write() + some(0, 1, () -> (chance(25) ? " WITH *" + read() : "") + write());
  }

  private String write() {
    String vertex = pick(vertices);
    return switch (random.nextInt(16)) {
      case 0, 1, 2, 3 -> " SET " + assignment() + some(0, 1, () -> ", " + assignment());
      case 4 -> " REMOVE " + element() + "." + key();
      case 5 -> pick(" SET ", " REMOVE ") + vertex + ":S";
      case 6 ->
          " SET %s %s {k: %s.k, %s: %s}".formatted(vertex, pick("=", "+="), vertex, key(), value());
      case 7 ->
          " CREATE (%s)-[:%s {x: %s}]->(%s)".formatted(vertex, newType(), value(), pick(vertices));
      case 8 ->
          " CREATE (%s)-[:%s]->(:%s {x: %s})"
              .formatted(vertex, newType(), pick("C", "C", "B", "C:S"), value());
      case 9 ->
          " MERGE (%s)-[:%s]-%s(%s)"
                  .formatted(vertex, newType(), pick(">", ">", ""), pick(vertices))
              + actions();
      case 10, 11 -> {
        String id = chance(30) ? "v0.id" : "coalesce(" + value() + ", 7)";
        yield " MERGE (%s:%s {id: %s})".formatted(add(vertices), pick("C", "C", "B"), id)
            + actions();
      }
      case 12, 13, 14 -> loopOverMatches(vertex);
      default -> delete();
    };
  }

  private String loopOverMatches(String vertex) {
    String pattern =
        "(%s)%s(far%s)%s".formatted(vertex, arrow(""), label(), pick("", " WHERE far.x < 2"));
    String list = pick("[%s | %s]", "COLLECT { MATCH %s RETURN %s }");
    return chance(50)
        ? " FOREACH (each IN %s | %s)"
            .formatted(
                list.formatted(pattern, "far"),
                pick("DETACH DELETE each", "SET each.x = each.x + 1", "SET each:S"))
        : " FOREACH (each IN %s | SET %s.%s = each + 1)"
            .formatted(list.formatted(pattern, "far.x"), vertex, key());
  }

  /** Merges that batches can't change, and others that differ from those only a little. */
  private String merges() {
    return switch (random.nextInt(4)) {
      case 0 -> some(2, 2, () -> mergeWithName(add(vertices)));
      case 1 -> some(2, 2, this::mergeInLoop);
      case 2 -> mergeAndSetKey();
      default -> mergeWithEdge();
    };
  }

  private String mergeWithName(String merged) {
    String id = keyValue();
    String name = pick(id, id, id, id, keyValue(), "1", "2");
    return " MERGE (%s:C {id: %s})".formatted(merged, id)
        + (chance(85)
            ? " ON %s SET %s.y = %s".formatted(chance(90) ? "CREATE" : "MATCH", merged, name)
            : "");
  }

  private String mergeInLoop() {
    return " FOREACH (each IN CASE WHEN %s THEN [1] ELSE [] END |%s MERGE (v0)-[:N]->(made))"
        .formatted(
            condition(),
            chance(50) ? mergeWithName("made") : " MERGE (made:C {id: " + keyValue() + "})");
  }

  private String mergeAndSetKey() {
    String sought = keyValue();
    String merged = add(vertices);
    return " MERGE (%s:%s {y: %s})".formatted(merged, pick("C", "C", "B"), sought)
        + (chance(25) ? " SET " + assignment() : "")
        + pick(" SET %s.y = %s", " SET %s += {y: %s, z: v0.k}")
            .formatted(merged, chance(80) ? sought : keyValue())
        + (chance(25) ? ", " + assignment() : "");
  }

  private String mergeWithEdge() {
    String from = pick(vertices);
    String arrow = pick("-[:%s]->", "-[:%s]->", "<-[:%s]-", "-[:%s]-").formatted(newType());
    return " MERGE (%1$s)%2$s(%3$s:%4$s) SET %3$s.y = v0.k SET %5$s.z = %3$s.y"
        .formatted(from, arrow, add(vertices), pick("B", "B", "C", "A"), pick(vertices));
  }

  private String keyValue() {
    return pick("v0.x", "v0.x", "v0.k", "v0.x + 1", "coalesce(v0.y, 0)");
  }

  private String actions() {
    return some(0, 2, () -> pick(" ON CREATE SET ", " ON MATCH SET ") + assignment());
  }

  private String delete() {
    return pick(" DETACH DELETE ", " DETACH DELETE ", " DELETE ")
        + element()
        + some(0, 1, () -> ", " + element());
  }

  private String assignment() {
    String target = element() + "." + pick("x", "y", "z");
    return target + " = " + (chance(25) ? "coalesce(" + target + ", 0) + 1" : value());
  }

  private String step() {
    return arrow(chance(50) ? add(edges) : "") + "(" + add(vertices) + label() + ")";
  }

  private String arrow(String name) {
    String line = "-[" + name + pick(":T", ":T", ":U", "") + "]-";
    return pick(line + ">", line + ">", "<" + line, line);
  }

  private String where() {
    return chance(35) ? " WHERE " + condition() : "";
  }

  private String condition() {
    return switch (random.nextInt(6)) {
      case 0, 1 -> value() + pick(" <> 1", " = 1", " < 2");
      case 2 -> element() + pick("", ".y") + " IS NULL";
      case 3 -> pick("%s:S", "NOT %s:S", "(%s)-[:T*0..2]->({x: 1})").formatted(pick(vertices));
      default -> "%s(%s)%s(%s)".formatted(pick("", "NOT "), pick(vertices), arrow(""), label());
    };
  }

  private String value() {
    return switch (random.nextInt(14)) {
      case 0, 1 -> numbers.isEmpty() ? pick("0", "1", "2") : pick(numbers);
      case 2 -> "COUNT { (%s)%s(%s) }".formatted(pick(vertices), arrow(""), label());
      case 3 -> "COUNT { MATCH (other%s) WHERE other.%s IS NULL }".formatted(label(), key());
      case 4 -> hiddenVertex() + "." + key();
      case 5 ->
          pick("size(labels(%s))", "size(keys(%s))", "%s {.*}.x", "%s['y']", "properties(%s).x")
              .formatted(pick(vertices));
      case 6 -> "(" + value() + " + " + value() + ") % 5";
      default -> element() + "." + key();
    };
  }

  /** A vertex that has passed through another kind of value. */
  private String hiddenVertex() {
    if (!edges.isEmpty() && chance(40)) {
      return pick("startNode(", "endNode(") + pick(edges) + ")";
    }
    return pick(
            "{one: %s, other: %s}.one",
            "[%s, %s][1]",
            "coalesce(%s, %s)",
            "head([held IN [{one: %s}, {one: %s}] | held.one])",
            "reduce(kept = %s, held IN [%s] | held)")
        .formatted(pick(vertices), pick(vertices));
  }

  private String element() {
    return !edges.isEmpty() && chance(30) ? pick(edges) : pick(vertices);
  }

  private String label() {
    return pick(":B", ":B", ":B", ":A", ":S", "", "");
  }

  private String type() {
    return pick("T", "T", "U");
  }

  private String newType() {
    return pick("T", "U", "N", "N");
  }

  private String key() {
    return pick("x", "y");
  }

  private String add(List<String> kind) {
    kind.add("v" + names++);
    return kind.getLast();
  }

  private String some(int least, int most, Supplier<String> part) {
    return String.join("", Stream.generate(part).limit(random.nextInt(least, most + 1)).toList());
  }

  private boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }

  private String pick(String... options) {
    return pick(List.of(options));
  }

  private String pick(List<String> options) {
    return options.get(random.nextInt(options.size()));
  }
}
