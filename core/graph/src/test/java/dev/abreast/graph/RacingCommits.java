package dev.abreast.graph;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.oracle.RandomCommits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Seeded commits that fight over a dozen vertices: statements of every kind of read and write, and
 * plain changes and guards among them. None makes up an id, so any store gives them one outcome.
 */
final class RacingCommits {
  private static final List<String> STATEMENTS =
      List.of(
          "MERGE (c:Counter {id: 0}) SET c.n = coalesce(c.n, 0) + 1 RETURN c.n",
          "MATCH (v:A {id: $i}), (w:B {id: $j}) SET v.n = w.n, w.n = $j RETURN v.n",
          "MATCH (v:A) SET v.m = coalesce(v.n, 0) + $i RETURN count(*)",
          "MATCH (v) RETURN count(v)",
          "MATCH (v:C) RETURN v.id",
          "MATCH (v:B {id: $i}) RETURN v",
          "MATCH (v:B {id: $i}) SET v = {n: $j}",
          "MATCH (v:A {n: $i}) SET v.n = $j RETURN v.id",
          "MATCH (v:B {n: $i}) RETURN v.id",
          "UNWIND [$i, $j, $i] AS n MATCH (v:C {n: n}) SET v.n = (n + 1) % 3 RETURN v.id, n",
          "MERGE (v:C {id: $i}) ON CREATE SET v.n = $j ON MATCH SET v.f = v.n RETURN v.f",
          "MERGE (v:A:B {id: $i}) SET v.s = 'x' RETURN labels(v)",
          "CREATE (v:B {id: $i, n: $j})",
          "MERGE (v:E {id: $i})",
          "MATCH (v:E {id: $i}) DETACH DELETE v",
          "MATCH (v:E {id: $i}), (c:Counter {id: 0}) MERGE (c)-[:HAS]->(v)",
          "MATCH (:Counter {id: 0})-[:HAS]->(v) RETURN v.id",
          "MATCH (v:C {id: $i}) SET v:D REMOVE v:B RETURN labels(v)",
          "MATCH (v:D) REMOVE v:D RETURN v.id",
          "MATCH (v:A {id: $i}), (w:C {id: $j}) MERGE (v)-[r:R]->(w) SET r.m = r.n, r.n = $j RETURN r",
          "MATCH (v:A {id: $i})-[r:R]->(w) RETURN w.id, r.n",
          "MATCH (v:B {id: $i})<-[r]-(w) RETURN type(r), w.id",
          "MATCH (v:C {id: $i})<-[r:S]-() RETURN count(r)",
          "MATCH (v:A {id: $i}), (w:B {id: $j}) RETURN COUNT { (v)-[]->(w) }",
          "MATCH (v:C {id: $i})-[r]->(w) WITH r ORDER BY w.id, type(r) LIMIT 1 DELETE r",
          "MATCH (v:B {id: $i})-[r:S]-() SET r = {n: $j}",
          "MATCH (v:A {id: $i})-[:R*1..2]->(w) RETURN count(w)",
          "MATCH (v:A {id: $i}) DELETE v",
          "MATCH (v:C {id: $i}) DETACH DELETE v",
          "MATCH (v:A {id: $i}) SET v.n = v.n + $j",
          "MATCH (v:A {id: $i}), (w:A {id: $j}) SET v.n = v.n - 0.5, w.n = w.n + v.m",
          "MATCH (v:B {id: $i}) SET v.t = timestamp() RETURN v.t",
          "MATCH (v:B {id: $i}) SET v.n = 6 / v.n");

  /** These walk ordered indexes, or move vertices into and out of what others have walked. */
  private static final List<String> WALKS =
      List.of(
          "MERGE (v:A {id: $i * 3 + $j}) SET v.n = $i, v.m = $j",
          "MERGE (v:A {id: $i * 3 + $j})",
          "MERGE (v:A {id: 'k' + $i}) SET v.s = 'x' + $j",
          "MATCH (v:A {id: $i * 3 + $j}) DETACH DELETE v",
          "MATCH (v:A {id: $i + $j}) SET v.n = $j",
          "MATCH (v:A {id: $i + $j}) SET v.m = $i",
          "MATCH (v:A {id: $i + $j}) SET v.f = $i",
          "MATCH (v:A {id: $i + $j}) SET v.m = v.m - 1",
          "MATCH (v:A {id: $i + $j}) SET v = {m: $j}",
          "MATCH (v:A {id: $i + $j}) REMOVE v.n",
          "MATCH (v:A) WITH v LIMIT 1 SET v.f = $i RETURN v.id",
          "MATCH (v:A) WHERE v.id >= $i AND v.id < $i + 3 RETURN v.id",
          "MATCH (v:A) WHERE $j < v.m RETURN v.id",
          "MATCH (v:A) WHERE v.s STARTS WITH 'x' + $j RETURN v.id",
          "MATCH (v:A {n: $i}) WHERE v.m <= $j RETURN v.id",
          "MATCH (v:A {n: $i}) WITH v ORDER BY v.m LIMIT 1 SET v.n = $j RETURN v.id",
          "MATCH (v:A {n: $i}) RETURN v.id ORDER BY v.m DESC LIMIT 2",
          "MATCH (v:A {n: $i, m: $j}) WITH v LIMIT 1 RETURN v.id",
          "MATCH (v:A) WHERE v.n IS NULL WITH v LIMIT 2 SET v.n = $i RETURN v.id",
          "MATCH (v:A) WITH v ORDER BY v.m SKIP $i LIMIT 1 DETACH DELETE v",
          "MATCH (v:A) WITH v WHERE v.f <> $i RETURN v.id ORDER BY v.id DESC LIMIT 2",
          "MATCH (v:A)-[:R]->(w) RETURN v.id, w.id ORDER BY v.n LIMIT 2",
          "MATCH (v:A {id: $i}) SET v.m = $j WITH v MATCH (w:A) RETURN w.id ORDER BY w.m LIMIT 2");

  private static final List<String> WALKING_GUARDS =
      List.of(
          "MATCH (v:A) WHERE v.m >= $i AND v.m <= $j RETURN v",
          "MATCH (v:A {n: $i}) WHERE v.m < $j RETURN v",
          "MATCH (v:A) WITH v ORDER BY v.m LIMIT 1 WHERE v.n = $i RETURN v");

  /** It is too long for a worker's first run. */
  private static final String LONG =
      "UNWIND range(1, 20000) AS n WITH count(n) AS n MATCH (v:A {id: $i}) SET v.m = v.n RETURN v.m, timestamp() * ($j / 2)";

  private static final List<String> GUARDS =
      List.of(
          "MATCH (v:A {id: $i})-[:R]->(w) RETURN w",
          "MATCH (v:B {id: $i}) WHERE v.n > $j RETURN v",
          "MATCH (v:C {id: $i}) RETURN v",
          "MATCH (c:Counter {id: 0}) WHERE c.n % 3 = $i RETURN c",
          "MATCH (v:A {id: $i}) WHERE v.t < timestamp() RETURN v");

  private final SplittableRandom random;
  private final RandomCommits plain;
  private final boolean walks;

  /** It follows only the plain commits, which is near enough to aim later ones. */
  private final NaiveStore model = new NaiveStore();

  RacingCommits(long seed, boolean walks) {
    this.walks = walks;
    random = new SplittableRandom(seed);
    plain = new RandomCommits(seed, true);
    if (seed % 2 == 0) {
      plain.withSeveralLabels();
    }
  }

  Commit population(long timeMillis) {
    Commit commit = plain.population(timeMillis);
    model.apply(timeMillis, commit);
    return commit;
  }

  Commit next(long timeMillis) {
    int kind = random.nextInt(100);
    if (kind < 2) {
      return population(timeMillis);
    }
    if (kind == 2 && random.nextBoolean()) {
      String text = random.nextBoolean() ? LONG : LONG.substring(0, LONG.indexOf(", timestamp"));
      return Commit.of(new Change.Cypher(member(List.of(text))));
    }
    if (kind < 30) {
      return nextPlain(timeMillis);
    }
    List<Guard> guards = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    if (kind < 50) {
      Commit mixed = nextPlain(timeMillis);
      guards.addAll(mixed.guards());
      changes.addAll(mixed.changes());
    }
    for (boolean more = kind < 36 || random.nextInt(3) == 0; more; more = random.nextInt(3) == 0) {
      Member query = member(walks ? WALKING_GUARDS : GUARDS);
      guards.add(
          random.nextInt(guards.size() + 1),
          random.nextBoolean() ? new Guard.Some(query) : new Guard.None(query));
    }
    for (int count = kind < 36 ? 0 : random.nextInt(5) == 0 ? 3 : 1; count > 0; count--) {
      Member statement =
          kind > 90 ? new Member(STATEMENTS.getFirst()) : member(walks ? WALKS : STATEMENTS);
      changes.add(random.nextInt(changes.size() + 1), new Change.Cypher(statement));
    }
    return new Commit(guards, changes);
  }

  private Commit nextPlain(long timeMillis) {
    Commit commit = plain.next(model.newest());
    model.apply(timeMillis, commit);
    return commit;
  }

  private Member member(List<String> texts) {
    return new Member(
        texts.get(random.nextInt(texts.size())),
        Map.of("i", random.nextLong(3), "j", random.nextLong(3)));
  }
}
