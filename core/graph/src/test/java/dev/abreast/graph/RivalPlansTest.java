package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements whose text starts from a hub or a common value. */
final class RivalPlansTest {
  /** No budget pays for listing the hub so often. */
  private static final String OFTEN = "UNWIND range(1, 200) AS i ";

  private static final String BOTH_BUSY = "MATCH (:Job {id: 0})<-[*2]-(:Person {id: 0})";

  @AutoClose private final Statements store = new Statements();

  /** Everyone but the first person has applied for job 0, and that person for all other jobs. */
  @BeforeEach
  void addApplications() {
    store.run("CREATE (:Job {id: 0}), (:Person {id: 0})");
    for (int first = 1; first < 2000; first += 500) {
      store.run(
          """
          MATCH (j:Job {id: 0}), (p:Person {id: 0}) UNWIND range(%d, %d) AS i
          CREATE (:Person {id: i, mail: 'm' + i, active: true})-[:SENT]->(:Form {id: i})-[:FOR]->(j),
                 (p)-[:SENT]->(:Form {id: -i})-[:FOR]->(:Job {id: i})\
          """
              .formatted(first, first + 499));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (:Job {id: 0})<-[:FOR]-()<-[:SENT]-(p:Person {mail: 'm' + i})",
        "MATCH (:Job {id: 0})<-[:FOR|SENT*1..3]-(p:Person {id: i})",
        "MATCH (p:Person {id: i}) WHERE EXISTS { (:Job {id: 0})<-[*2]-(p) }",
        "MATCH (p:Person) WHERE p.active = true AND p.mail = 'm' + i",
        "MERGE (p:Person {active: true, mail: 'm' + i})",
        "MATCH (f:Form)-[:FOR]->(:Job) MATCH (p:Person {id: i})-[:SENT]->(f)",
        "MATCH (p:Person) WITH p, i WHERE p.id = i",
        "MATCH (p:Person) WHERE p.id = i OR p.id = 'none' OR p.id = 9000",
        "MATCH (p) WHERE p:Person AND p.id = i",
      })
  void aStatementStartsFromItsCheapEnd(String match) {
    assertThat(store.run(OFTEN + match + " SET p.seen = true RETURN sum(p.id)"))
        .containsExactly(200L * 201 / 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH COUNT { (j)<-[:FOR]-() } AS n",
        "WITH COUNT { (:Form)-[:FOR]->(j) } AS n",
        "WHERE COUNT { (j)<--() } > 1999 WITH 2000 AS n",
        "MATCH (j)<-[:FOR]-() WITH i, count(*) AS n",
        "OPTIONAL MATCH (j)<-[:FOR]-(f:Form) WITH i, j, count(f) AS n",
      })
  void aCountListsNoEdgesOfAHub(String count) {
    assertThat(store.run(OFTEN + "MATCH (j:Job {id: 0}) " + count + " CREATE (:Log) RETURN sum(n)"))
        .containsExactly(200L * 2000);
  }

  @Test
  void aSmallLabelIsStillScannedIfALaterMatchNamesAHub() {
    store.run("MATCH (j:Job {id: 0}) CREATE (:Agent)-[:FOR]->(j)");

    assertThat(
            store.run(OFTEN + "MATCH (a:Agent) MATCH (a)-[:FOR]->(:Job {id: 0}) RETURN count(*)"))
        .containsExactly(200L);
  }

  @Test
  void theCheapEndMayDifferFromRowToRow() {
    assertThat(
            store.run(
                OFTEN
                    + "MATCH (:Job {id: i % 2 * i})<-[*2]-(p:Person {id: (i + 1) % 2 * i})"
                    + " SET p.seen = true RETURN count(*)"))
        .containsExactly(200L);
  }

  @Test
  void anotherStartSeesTheCommitsOwnWrites() {
    String merge =
        "UNWIND ['%s', '%<s'] AS mail MERGE (p:Person {active: true, mail: mail}) RETURN count(DISTINCT p)";

    assertThat(store.run(merge.formatted("new"))).containsExactly(1L);
    assertThat(store.run(merge.formatted("newer"))).containsExactly(1L);
  }

  @Test
  void theRowsKeepTheOrderOfTheText() {
    store.run(
        "MATCH (j:Job {id: 0}), (p:Person {id: 3}) CREATE (p)-[:SENT]->(:Form {id: 9000})-[:FOR]->(j)");

    assertThat(
            store.run(
                "MATCH (:Job {id: 0})<-[:FOR]-(f)<-[:SENT]-(p:Person) WHERE p.mail IN ['m3', 'm5']"
                    + " MERGE (log:Log {id: 1}) SET log.text = coalesce(log.text, '') + f.id + ' '"
                    + " RETURN DISTINCT log.text"))
        .containsExactly("3 5 9000 ");
  }

  @Test
  void onlyTheErrorOfAMatchCounts() {
    String divide =
        "MATCH (:Job {id: 0})<-[:FOR]-(f)<-[:SENT]-(p:Person {mail: '%s'}) WHERE 1 / (f.id - 7) < 2"
            + " SET p.seen = true RETURN p.id";

    assertThat(store.run(divide.formatted("m8"))).containsExactly(8L);
    assertThat(store.refusalOf(divide.formatted("m7")).code()).isEqualTo(ErrorCode.QUERY_FAILED);
  }

  @Test
  void aStatementThatFitsAsWrittenIsNotRefusedForALostRace() {
    assertThat(store.run("UNWIND range(1, 27) AS i " + BOTH_BUSY + " RETURN count(*)"))
        .containsExactly(0L);
  }

  @Test
  void aCostlyRivalStillWinsIfTheWrittenPlanDoesNotFit() {
    // From the job, each of 2,000 forms leads to all the others. The person has 2,000 too.
    String count =
        "MATCH (:Job {id: 0})<-[:FOR]-()-[:COPY]->()<-[:COPY]-(f)<-[:SENT]-(:Person {id: 0}) RETURN count(f)";
    store.run("CREATE (:Shelf {id: 0})");
    store.run("MATCH (:Job {id: 0})<-[:FOR]-(f), (s:Shelf {id: 0}) CREATE (f)-[:COPY]->(s)");

    assertThat(store.run(count)).containsExactly(0L);
  }

  @Test
  void aGuardThatFitsAsWrittenNeedsNoViews() {
    assertThat(store.hasRows(BOTH_BUSY + " RETURN 1 UNION " + BOTH_BUSY + " RETURN 1")).isFalse();
  }

  @Test
  void aRivalThatWonOnceMakesNoLaterStatementTooDear() {
    store.run("CREATE (:Job {id: -1})");
    store.run(
        "MATCH (p:Person {id: 1}) UNWIND range(1, 20) AS i CREATE (p)-[:SENT]->(:Form {id: 5000 + i})");
    String count =
        "MATCH (t:Task {id: 1}) UNWIND t.jobs AS j MATCH (:Job {id: j})<-[*2]-(:Person {id: 1}) RETURN count(*)";
    store.run("CREATE (:Task {id: 1, jobs: [0]})");
    assertThat(store.run(count)).containsExactly(1L);

    store.run("MATCH (t:Task {id: 1}) SET t.jobs = [i IN range(1, 6000) | -1]");
    assertThat(store.run(count)).containsExactly(0L);
  }

  /** Person 2's side is short enough only for a rival that won the last race. */
  @Test
  void theOrderOfRowsDoesNotDependOnEarlierRaces() {
    store.run(
        """
        MATCH (j:Job {id: 0}), (p:Person {id: 2})
        CREATE (:Task {id: 1, who: 2}), (p)-[:SENT]->(:Form {id: 9000})<-[:FOR]-(j)
        FOREACH (i IN range(1, 700) | CREATE (p)-[:SENT]->(:Form {id: 5000 + i}))\
        """);
    String last =
        "MATCH (t:Task {id: 1}) MATCH (:Job {id: 0})-[:FOR]-(f)-[:SENT]-(:Person {id: t.who})"
            + " SET t.last = f.id RETURN DISTINCT t.last";
    List<Object> first = store.run(last);
    store.run("MATCH (t:Task) SET t.who = 3");
    store.run(last);
    store.run("MATCH (t:Task) SET t.who = 2");

    assertThat(store.run(last)).isEqualTo(first);
  }
}
