package dev.abreast.graph;

import dev.abreast.cypher.ConstraintStatement;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Constraint;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Constraints of every kind, and commits on so few vertices and values that many break one. */
final class ConstrainedCommits {
  /** A constraint, and a query that has a row just if the data break it. */
  record Case(Constraint constraint, String offenders) {
    Case(String declaration, String offenders) {
      this(parse(declaration), offenders + " RETURN 1");
    }

    static Case ofCondition(String pattern, String condition) {
      return new Case(
          pattern + " REQUIRE " + condition,
          "MATCH %s WHERE NOT coalesce(%s, false)".formatted(pattern, condition));
    }
  }

  private static final String PAIRS = "MATCH (x:A), (y:A) WHERE x <> y AND ";

  static final List<Case> CASES =
      List.of(
          new Case("(x:A) REQUIRE x.p IS UNIQUE", PAIRS + "x.p = y.p"),
          new Case("(x:A) REQUIRE x.id IS UNIQUE", PAIRS + "x.id = y.id"),
          new Case("(x:A) REQUIRE (x.p, x.q) IS UNIQUE", PAIRS + "x.p = y.p AND x.q = y.q"),
          new Case("(x:A) REQUIRE (x.q, x.id) IS UNIQUE", PAIRS + "x.id = y.id AND x.q = y.q"),
          new Case(
              "(x:C) REQUIRE x.q IS KEY",
              "MATCH (x:C), (y:C) WHERE x.q IS NULL OR (x <> y AND x.q = y.q)"),
          new Case("(x:B) REQUIRE x.q IS NOT NULL", "MATCH (x:B) WHERE x.q IS NULL"),
          new Case(
              "(x:B) REQUIRE x.p :: INTEGER | STRING",
              "MATCH (x:B) WHERE NOT (x.p IS :: INTEGER) AND NOT (x.p IS :: STRING)"),
          new Case(
              "(x:A) REQUIRE COUNT { (x)-[:T]->() } <= 1",
              "MATCH (x:A) WHERE COUNT { (x)-[:T]->() } > 1"),
          new Case(
              "(x:C) REQUIRE COUNT { (x)<-[:U]-() } <= 2",
              "MATCH (x:C) WHERE COUNT { (x)<-[:U]-() } > 2"),
          new Case(
              "()-[x:U]-() REQUIRE x.p IS UNIQUE",
              "MATCH ()-[x:U]->(), ()-[y:U]->() WHERE x.p = y.p"),
          new Case("()-[x:T]-() REQUIRE x.q IS NOT NULL", "MATCH ()-[x:T]->() WHERE x.q IS NULL"),
          new Case(
              "()-[x:T]-() REQUIRE x.p :: INTEGER",
              "MATCH ()-[x:T]->() WHERE NOT (x.p IS :: INTEGER)"),
          Case.ofCondition("(x:A)", "x.p IS NULL OR x.p IN [1, 2, '1'] OR x.p > x.id"),
          Case.ofCondition("(x:B)", "NOT x:C OR x.q IS NOT NULL"),
          Case.ofCondition("(a)-[x:T]->(b)", "coalesce(a.p = b.p, x.q > 1, true)"),
          Case.ofCondition("(a:A)<-[:U]-(b)", "b:A OR b:C OR a.q <> 1"));

  private static final List<Object> VALUES =
      Arrays.asList(
          1L,
          1.0,
          1L,
          2L,
          3L,
          4L,
          "1",
          "a text that is kept apart",
          List.of(1L),
          List.of(1.0),
          Double.NaN,
          null);

  private final SplittableRandom random;

  ConstrainedCommits(long seed) {
    random = new SplittableRandom(seed);
  }

  Commit next() {
    if (random.nextInt(8) > 0) {
      return plain();
    }
    String statement =
        oneOf(
            "MATCH (x:A {id: $a}), (y:A {id: $b}) WITH x, y, x.p AS p, y.p AS q SET x.p = q, y.p = p",
            "MATCH (x:A {id: $a})-[e:T]->(), (y:B {id: $b}) CREATE (x)-[:T {q: 1}]->(y) DELETE e",
            "MERGE (x:B {id: $a}) SET x:A, x.q = $b");
    return Commit.of(new Change.Cypher(new Member(statement, Map.of("a", id(), "b", id()))));
  }

  Commit plain() {
    return new Commit(
        List.of(), Stream.generate(this::change).limit(oneOf(1, 1, 1, 2, 3, 5, 20)).toList());
  }

  private Change change() {
    return switch (random.nextInt(10)) {
      case 0 -> new Change.Delete(vertex());
      case 1, 2 -> new Change.Unlink(new EdgePattern(vertex(), oneOf("T", "U"), null, null));
      case 3, 4, 5 ->
          new Change.Link(
              new EdgeId(vertex(), oneOf("T", "U"), vertex(), oneOf("", "", "k")),
              update(Map.of()));
      case 6 -> new Change.Put(vertex(), update(Map.of("C", random.nextBoolean())));
      default -> {
        VertexId vertex = vertex();
        boolean relabels = random.nextInt(6) == 0;
        String other = vertex.label().equals("A") ? "B" : "A";
        yield new Change.Put(
            vertex, update(relabels ? Map.of(other, random.nextBoolean()) : Map.of()));
      }
    };
  }

  private Update update(Map<String, Boolean> labels) {
    Map<String, Object> set = new HashMap<>();
    for (String name : List.of("p", "q", "other" + random.nextInt(40))) {
      if (random.nextInt(3) > 0) {
        set.put(name, VALUES.get(random.nextInt(VALUES.size())));
      }
    }
    Map<String, Number> add = random.nextInt(20) == 0 ? Map.of("p", 1L) : Map.of();
    return new Update(set, add, random.nextInt(10) == 0, random.nextInt(3) == 0, labels);
  }

  private VertexId vertex() {
    return new VertexId(oneOf("A", "B"), id());
  }

  private long id() {
    return random.nextInt(4);
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  static Constraint parse(String declaration) {
    return ConstraintStatement.parse("CREATE CONSTRAINT FOR " + declaration).constraint();
  }
}
