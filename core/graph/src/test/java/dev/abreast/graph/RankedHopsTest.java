package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A statement that wants the first few of a vertex's neighbors takes them in order, and stops. It
 * must have the rows and the errors of feature level 6, which goes through them all.
 */
final class RankedHopsTest {
  private static final List<String> PLAIN = List.of("0", "1", "2", "3", "2.0", "-1.5", "null");
  private static final List<String> ODD =
      List.of(
          "'a long text, 1'",
          "'a long text, 2'",
          "true",
          "[1]",
          "9007199254740993",
          "9007199254740992",
          "9223372036854775807",
          "4294967296",
          "0.0 / 0.0",
          "date('2027-01-05')");

  private static final List<String> PATTERNS =
      List.of(
          "MATCH (h:Hub {id: 0})-[r:R]->(v:N)",
          "MATCH (h:Hub {id: 1})<-[r]-(v)",
          "MATCH (h:Hub)-[r:R]->(v)",
          "MATCH (h:Hub {id: 0})-[r:R]->(v)-[:S]->(w)",
          "MATCH (:Hub {id: 0})-[:R*0..3]->(h)-[r]->(v)",
          "UNWIND [0, 1] AS i MATCH (h:Hub {id: i})-[r:R]->(v)");

  private static final List<String> CONDITIONS =
      List.of(
          "true",
          "v.b = 1",
          "v.b IS NULL",
          "v.flag",
          "NOT v.flag OR r.a > 1",
          "v.a + v.b < 4",
          "v.b * v.b * h.a >= r.a",
          "h.a + 1 > v.b",
          "v.a - r.b * 2 < 1",
          "4 / v.b > 1",
          "v.b IN h.a",
          "EXISTS { (v)-[:S]->(x) WHERE x.a + 1 > 1 }");

  private static final List<String> ORDERS =
      List.of("v.a", "v.a DESC", "r.a", "r.a DESC, v.b", "v.id DESC", "v.a, v.b + 1", "h.a, v.a");

  @AutoClose private final Statements store = new Statements();
  @AutoClose private final Graph alone = new Graph(GraphOptions.DEFAULT, FeatureLevel.SIX);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itHasTheRowsAndErrorsOfAWholeListing(long seed) {
    var random = new SplittableRandom(seed);
    int failures = 0;
    int withRows = 0;
    for (int round = 0; round < 12; round++) {
      fill(random, round % 3 * 4);
      for (int i = 0; i < 60; i++) {
        Outcome outcome =
            commitToBoth(
                "%s WHERE %s WITH v, r ORDER BY %s, v.id SKIP %d LIMIT %d RETURN v.id"
                    .formatted(
                        pick(PATTERNS, random),
                        pick(CONDITIONS, random),
                        pick(ORDERS, random),
                        random.nextInt(2),
                        random.nextInt(4)));
        failures += outcome instanceof Failure ? 1 : 0;
        withRows += outcome instanceof Committed && !Statements.column(outcome).isEmpty() ? 1 : 0;
      }
    }
    assertThat(failures).isGreaterThan(30);
    assertThat(withRows).isGreaterThan(200);
  }

  @Test
  void itDoesNotConflictWithWritesToTheRowsThatItLeavesOut() {
    store.run(
        "CREATE (h:Hub {id: 0}) FOREACH (i IN range(1, 50) | CREATE (h)-[:R]->(:N {id: i, a: i, b: 0}))");
    Commit first =
        Statements.commitOf(
            "MATCH (:Hub {id: 0})-[:R]->(v {b: 0}) WITH v ORDER BY v.a LIMIT 1 RETURN v.id");
    PlayedLeader leader = store.leader;

    leader.submit(Statements.commitOf("MATCH (v:N {id: 40}) SET v.b = 1"));
    List<Outcome> unaffected = leader.submit(first);
    leader.finish();
    assertThat(Statements.column(unaffected.getFirst())).containsExactly(1L);
    assertThat(leader.sequencer.counts.secondRuns.sum()).isZero();

    leader.submit(Statements.commitOf("MATCH (v:N {id: 30}) SET v.a = 0"));
    List<Outcome> overtaken = leader.submit(first);
    leader.finish();
    assertThat(Statements.column(overtaken.getFirst())).containsExactly(30L);
  }

  @Test
  void itListsTheEdgesOnlyOnceThoughItHasToCrossThemAll() {
    store.run(
        "CREATE (h:Hub {id: 0}) FOREACH (i IN range(1, 1000) | CREATE (h)-[:R]->(:N {a: i, s: 'x'}))");

    Outcome outcome =
        store.commit(
            Statements.commitOf(
                """
                UNWIND range(1, 45) AS i MATCH (:Hub {id: 0 * i})-[:R]->(v)
                WHERE v.b = 7 AND v.s + v.s = 'xy' WITH v ORDER BY v.a LIMIT 1 RETURN v.id
                """));

    assertThat(outcome).isInstanceOf(Committed.class);
  }

  private void fill(SplittableRandom random, int oddPercent) {
    commitToBoth("MATCH (v) DETACH DELETE v");
    for (int hub = 0; hub < 2; hub++) {
      commitToBoth("CREATE (:Hub {id: %d, a: %s})".formatted(hub, value(random, 3 * oddPercent)));
    }
    for (int id = 0; id < 14; id++) {
      commitToBoth(
          """
          MATCH (h:Hub {id: %d}), (g:Hub {id: 1})
          CREATE (h)-[:R {a: %s, b: %s}]->(v:N {id: %d, a: %s, b: %s, flag: %s})-[:T {a: %s}]->(g)
          WITH v MATCH (w:N {id: %d}) CREATE (v)-[:S]->(w)\
          """
              .formatted(
                  random.nextInt(4) / 3,
                  value(random, oddPercent),
                  value(random, oddPercent),
                  id,
                  value(random, 3 * oddPercent),
                  value(random, oddPercent),
                  random.nextInt(100) < oddPercent ? "1" : random.nextBoolean(),
                  value(random, oddPercent),
                  random.nextInt(14)));
    }
  }

  private Outcome commitToBoth(String statement) {
    Commit commit = Statements.commitOf(statement);
    Outcome outcome = store.commit(commit);
    long millis = store.leader.nowMillis;
    Stamp old = new Stamp(FeatureLevel.SIX, millis, millis, Stamp.NO_LIMIT);
    assertThat(outcome)
        .as(statement)
        .isEqualTo(
            alone.apply(old, List.of(CommitCodec.encode(commit)), () -> {}).outcomes().getFirst());
    return outcome;
  }

  private static String value(SplittableRandom random, int oddPercent) {
    return pick(random.nextInt(100) < oddPercent ? ODD : PLAIN, random);
  }

  private static String pick(List<String> choices, SplittableRandom random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
