package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Data.Index;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ranges and limits in commits, on a label that is too large for any of them to scan. */
final class WalksTest {
  private static final int JOBS = 90_000;
  private static final String CLAIM =
      "MATCH (j:Job {state: 'open'}) WITH j ORDER BY j.due LIMIT 1 SET j.state = 'taken' RETURN j.id";

  @AutoClose private final Statements store = new Statements();

  /** The first half are done. */
  @BeforeEach
  void addJobs() {
    List<Change> jobs = new ArrayList<>();
    for (long id = 0; id < JOBS; id++) {
      jobs.add(job(id, id < JOBS / 2 ? "done" : "open", 10 * id));
    }
    assertThat(store.commit(new Commit(List.of(), jobs))).isInstanceOf(Committed.class);
  }

  private static Change job(long id, String state, long due) {
    return new Change.Put(
        new VertexId("Job", id),
        Update.setting(
            Map.of(
                "state",
                state,
                "done",
                state.equals("done"),
                "due",
                due,
                "name",
                "a long name " + id)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      value = {
        "WITH j LIMIT 2 # [0, 1]",
        "WHERE 100 <= j.id < 103 # [100, 101, 102]",
        "WHERE j.due > 500 - 25 AND j.due <= 500.0 # [48, 49, 50]",
        "WHERE j.state = 'open' AND j.due < 450020 # [45000, 45001]",
        "WHERE j.name STARTS WITH 'a long name 9999' # [9999]",
        "WITH j ORDER BY j.due DESC SKIP 1 LIMIT 2 # [89998, 89997]",
        "WHERE j.due > 15 WITH j LIMIT 2 # [2, 3]",
        "WHERE j.seen IS NULL AND j.state = 'open' WITH j LIMIT 1 # [45000]",
        "WITH j WHERE j.id IN [6, 13, 20] WITH j ORDER BY j.due LIMIT 2 # [6, 13]",
        "WHERE j.name > 'a' WITH j SKIP 1 LIMIT 2 # [1, 2]",
        "WHERE j.name STARTS WITH 'a long name 8999' WITH j SKIP 1 LIMIT 2 # [89990, 89991]",
        "WHERE NOT j.done WITH j ORDER BY j.due LIMIT 1 # [45000]",
        "WHERE j.done IS NULL OR j.done WITH j LIMIT 1 # [0]",
        "WHERE NOT coalesce(j.seen, false) WITH j LIMIT 1 # [0]",
        "WHERE j.lease IS NULL OR j.lease < timestamp() - 1000 WITH j LIMIT 1 # [0]",
        "WITH j, j {.*} AS copy, randomUUID() AS token ORDER BY j.due LIMIT 1 # [0]",
        "OPTIONAL MATCH (j)-->(k) WITH j, k.name AS name ORDER BY j.due LIMIT 1 # [0]",
        "WHERE j.due >= 450000 WITH j LIMIT 2 # [45000, 45001]",
        "WITH j ORDER BY j.due, id(j) LIMIT 1 # [0]",
        "WITH j, timestamp() AS now WHERE j.due <> now - 0.5 WITH j ORDER BY j.due LIMIT 1 # [0]",
        "WHERE j.due IS :: INTEGER WITH j LIMIT 1 # [0]",
        "WHERE 'due' IN keys(j) AND NOT 'Held' IN labels(j) WITH j LIMIT 1 # [0]",
        "WHERE size([(j)-->(x) | x]) = 0 WITH j LIMIT 1 # [0]",
        "WHERE any(key IN keys(j) WHERE key = 'due') WITH j LIMIT 1 # [0]",
        "WHERE j.name =~ '.*7' WITH j LIMIT 1 # [7]",
        "WHERE j.seen AND j.due % 7 = 0 WITH j LIMIT 1 # []",
        "WITH j ORDER BY j.due LIMIT 100 WHERE j.id % 7 = 6 WITH j LIMIT 2 # [6, 13]"
      })
  void aStatementReadsOnlyWhatItNeeds(String choice, String ids) {
    assertThat(store.run("MATCH (j:Job) " + choice + " SET j.seen = true RETURN j.id"))
        .hasToString(ids);
  }

  @Test
  void aFlagThatIsNoBooleanFailsAStatementThatStopsBeforeIt() {
    store.run("MATCH (j:Job {id: 80000}) SET j.done = 'no'");
    String claim = " WITH j ORDER BY j.due LIMIT 1 SET j.done = true RETURN j.id";
    assertThat(store.refusalOf("MATCH (j:Job) WHERE NOT j.done" + claim).message())
        .contains("needs a boolean");
    assertThat(store.run("MATCH (j:Job) WHERE NOT j.done AND j.id <> 80000" + claim))
        .containsExactly(45_000L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      value = {
        "'gpu' IN j.x # ['gpu'] # 'gpu'",
        "'gpu' IN j.x # ['gpu'] # point({x: 1, y: 2})",
        "any(tag IN j.x WHERE tag = 'gpu') # ['gpu'] # 1",
        "size(j.x) = 1 # ['gpu'] # true",
        "toLower(j.x) = 'gpu' # 'GPU' # ['GPU']",
        "toLower(j.x) = 'gpu' # 'GPU' # false",
        "EXISTS { (j)-[:AFTER]->(k:Job) WHERE NOT k.x } # false # 'no'"
      })
  void aStatementStopsEarlyUntilSomeValueHasTheWrongType(String test, String right, String wrong) {
    store.run("MATCH (j:Job) WHERE j.id IN [3, 80000] CREATE (j)-[:AFTER]->(j) SET j.x = " + right);
    String claim =
        "MATCH (j:Job) WHERE "
            + test
            + " WITH j ORDER BY j.due LIMIT 1 SET j.seen = true RETURN j.id";
    assertThat(store.run(claim)).containsExactly(3L);
    store.run("MATCH (j:Job {id: 80000}) SET j.x = " + wrong);
    assertThat(store.refusalOf(claim).code()).isEqualTo(ErrorCode.TOO_EXPENSIVE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"size(j.name) > 3", "NOT isEmpty(j.name)", "toLower(j.state) <> 'x'"})
  void aStatementThatCannotStopEarlyReadsOnlyItsRange(String test) {
    store.run("MATCH (j:Job {id: 80000}) SET j.state = 7");
    String claim =
        "MATCH (j:Job) WHERE j.due < 1000 AND "
            + test
            + " WITH j ORDER BY j.name DESC LIMIT 1 SET j.seen = true RETURN j.id";
    assertThat(store.run(claim)).containsExactly(99L);
    store.run("MATCH (j:Job {id: 1}) SET j.state = 7, j.name = 7");
    assertThat(store.refusalOf(claim).code()).isEqualTo(ErrorCode.QUERY_FAILED);
  }

  @Test
  void batchesOfALongRangeRunToItsEnd() {
    String batch =
        "MATCH (j:Job) WHERE j.due >= 300000 WITH j LIMIT 3000 DETACH DELETE j RETURN count(*)";
    for (int left = 60_000; left > 0; left -= 3_000) {
      assertThat(store.run(batch)).containsExactly(3_000L);
    }
    assertThat(store.run(batch)).containsExactly(0L);
  }

  @Test
  void batchesPassOverWhatTheyLeftAtTheEndOfTheirRange() {
    String batch =
        "MATCH (j:Job) WHERE j.due > -1 WITH j LIMIT 3000 SET j.due = -1 RETURN count(*)";
    for (int left = JOBS; left > 0; left -= 3_000) {
      assertThat(store.run(batch)).containsExactly(3_000L);
    }
    assertThat(store.run(batch)).containsExactly(0L);
  }

  @Test
  void aRangeByIdSeesAPendingCommitBringInAVertexThatItPassedOver() {
    String first = "MATCH (j:Job) WHERE j.due >= 1000 WITH j LIMIT 1 SET j.seen = true RETURN j.id";
    assertThat(store.run(first)).containsExactly(100L);
    for (long id = 50; id > 47; id--) {
      store.leader.submit(Commit.of(Graphs.put(new VertexId("Job", id), "due", 800_000L)));
      List<Outcome> answer = store.leader.submit(Statements.commitOf(first));
      store.leader.finish();
      assertThat(Statements.column(answer.getFirst())).containsExactly(id);
    }
  }

  @Test
  void aGuardStopsAtItsFirstRow() {
    assertThat(store.hasRows("MATCH (j:Job) WHERE j.due > 5 RETURN j")).isTrue();
    assertThat(store.hasRows("MATCH (j:Job) WHERE j.due < 0 RETURN j")).isFalse();
  }

  @Test
  void claimsThatWaitTogetherTakeOneJobEachAndSeeAnOlderOneArrive() {
    store.run(CLAIM);
    List<List<Outcome>> answers = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      answers.add(store.leader.submit(Statements.commitOf(CLAIM)));
      store.leader.submit(Commit.of(job(JOBS + i, "open", i == 1 ? 0 : 10 * JOBS)));
    }
    assertThat(store.leader.finish()).isEqualTo(1);
    assertThat(answers)
        .flatMap(answer -> Statements.column(answer.getFirst()))
        .containsExactly(45_001L, 45_002L, JOBS + 1L);
  }

  @Test
  void putsOutsideWhatAWalkCoveredCostItNoSecondRun() {
    store.run(CLAIM);
    long secondRuns = 0;
    // The leader starts to follow an index when it first has to check a walk of it.
    for (int round = 0; round < 2; round++) {
      secondRuns = store.leader.sequencer.counts.secondRuns.sum();
      store.leader.submit(Commit.of(job(JOBS + round, "open", 450_025)));
      store.leader.submit(Commit.of(job(2 * JOBS + round, "done", 0)));
      store.leader.submit(Commit.of(Graphs.put(new VertexId("Job", 7L), "due", 0L)));
      store.leader.submit(Statements.commitOf(CLAIM));
      store.leader.finish();
    }
    assertThat(store.leader.sequencer.counts.secondRuns.sum()).isEqualTo(secondRuns);
  }

  @Test
  void aWalkSeesWhereAPendingCommitHasMovedAVertexThatItsOwnCommitBringsIntoTheGroup() {
    store.run(CLAIM);
    store.leader.submit(Commit.of());
    store.leader.submit(Statements.commitOf(CLAIM));
    store.leader.finish();
    store.leader.submit(Commit.of(Graphs.put(new VertexId("Job", JOBS), "due", 10L * JOBS)));
    store.leader.finish();

    store.leader.submit(Commit.of(Graphs.put(new VertexId("Job", JOBS), "due", 0L)));
    String open = "MATCH (o:Job {id: " + JOBS + "}) SET o.state = 'open'";
    List<Outcome> answer =
        store.leader.submit(
            Commit.of(new Change.Cypher(new Member(open)), new Change.Cypher(new Member(CLAIM))));
    store.leader.finish();

    assertThat(((Committed) answer.getFirst()).results().getLast().rows())
        .containsExactly(List.of((long) JOBS));
  }

  @Test
  void aCheckpointNamesTheOrderedIndexes() throws IOException {
    store.run(CLAIM);
    var index = new Index("Job", "due", true, List.of("state"));
    try (Graph loaded =
        Graphs.load(Graphs.bytes(store.leader.graph.checkpoint(true)), GraphOptions.DEFAULT)) {
      loaded.buildQueryIndexes();
      assertThat(loaded.pinNewest().indexes().has(IndexDefinition.of(index))).isTrue();
    }
  }
}
