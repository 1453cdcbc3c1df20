package dev.abreast.live;

import java.util.List;
import java.util.Random;

/** Queries that keep each kind of value in each kind of state. */
final class HeapQueries {
  private static final List<String> PATTERNS =
      List.of(
          "MATCH p = (a:Item)-[e:TO]->(b)",
          "MATCH (a:Item) WHERE a.id < 300 OPTIONAL MATCH p = (a)-[e:TO]->(b)",
          "MATCH p = (a:Item)-[e:TO*1..2]->(b) WHERE a.id < 100",
          "MATCH p = shortestPath((a:Item {id: 1})-[e:TO*..6]->(b:Item)) WHERE b.id < 100");

  private static final List<String> VALUES =
      List.of(
          "a",
          "e",
          "p",
          "b.text",
          "b.text + toString(r.rate)",
          "replace(b.text, ' ', '語')",
          "split(left(b.text, 60), ' ')",
          "[i IN range(0, 10) | a.id * r.rate + i]",
          "{from: a.id, to: {id: b.id, rate: r.rate}}",
          "datetime({epochMillis: a.id * r.rate})",
          "datetime(b.text)",
          "COUNT { (b)-->(c) WHERE datetime(c.text) IS NULL }",
          "COLLECT { MATCH (b)-->(c) RETURN c.text }");

  private static final List<String> ENDINGS =
      List.of(
          "RETURN a.id, v",
          "RETURN DISTINCT v",
          "RETURN count(DISTINCT v)",
          "RETURN v, count(*)",
          "RETURN a.id, collect(v)",
          "RETURN a.id, max(v)",
          "RETURN a.id, v ORDER BY v LIMIT 200");

  private HeapQueries() {}

  static String next(Random random) {
    return "%s MATCH (r:Rate {id: 1}) WITH a, %s AS v %s"
        .formatted(any(PATTERNS, random), any(VALUES, random), any(ENDINGS, random));
  }

  private static String any(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
