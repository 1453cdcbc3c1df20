package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.RetryKey;
import dev.abreast.transaction.Program;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** FOREACH and randomUUID(), and what the levels that log queries make of newer forms. */
final class StatementFormsTest {
  @AutoClose private final Statements store = new Statements();

  @Test
  void aLoopMakesAllItsWritesForOneElementAndThenForTheNext() {
    assertThat(
            store.run(
                "CREATE (t:Text {s: ''}) FOREACH (a IN ['a', 'b'] | SET t.s = t.s + a FOREACH (n IN [1, 2] | SET t.s = t.s + n)) RETURN t.s"))
        .containsExactly("a12b12");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE (r:Route)",
        "MERGE (r:Route {id: 1})",
        "CREATE (r:Route), (t:Truck) MERGE (t)-[:ON]->(r)"
      })
  void groupsKeepTheOrderOfTheirFirstRowsAfterAWriteThatGivesOneRow(String write) {
    String stops = " WITH r UNWIND [3, 1, 2, 1] AS stop WITH r, stop, count(*) AS n";
    assertThat(store.run(write + stops + " RETURN collect(stop)"))
        .containsExactly(List.of(3L, 1L, 2L));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 100})
  void aMergeTakesItsMatchesInOneOrderOnALabelOfAnySize(int size) {
    store.run(
        "CREATE (:Bus:Cool {k: 1}) WITH 1 AS one UNWIND range(1, %d) AS i CREATE (:Cool {k: i})"
            .formatted(size));
    assertThat(
            store.run(
                "CREATE (t:Text {s: ''}) MERGE (c:Cool {k: 1}) ON MATCH SET t.s = t.s + labels(c)[0] RETURN DISTINCT t.s"))
        .containsExactly("BusCool");
  }

  @Test
  void aStepOfAPathFailsAStatementInARowThatItsLimitDrops() {
    store.run("UNWIND [1, 0] AS n CREATE (:A {id: -n})-[:R {n: n}]->(:B)");
    String choice =
        "MATCH (a:A) WHERE EXISTS { MATCH (a)-[r:R WHERE 1 / r.n > 0]->+() } WITH a LIMIT 1";
    assertThat(store.refusalOf(choice + " SET a.x = 1").code()).isEqualTo(ErrorCode.QUERY_FAILED);
  }

  @Test
  void aStatementAndAGuardSearchByWords() {
    store.run(
        "CREATE (:P {id: 1, name: 'Zoë Müller'}), (:P {id: 2, name: 'Zola'}), (:P {id: 3, name: 3})");
    String found = "MATCH (p:P) WHERE search(p.name, 'MUL zo') ";
    Commit guarded = new Commit(List.of(new Guard.Some(new Member(found + "RETURN p"))), List.of());

    assertThat(store.commit(guarded)).isInstanceOf(Committed.class);
    assertThat(store.run(found + "SET p.name = 'Zoë Ost' RETURN p.id")).containsExactly(1L);
    assertThat(((Failure) store.commit(guarded)).code()).isEqualTo(ErrorCode.GUARD_FAILED);
  }

  @Test
  void aLoopKeepsTheRowsThatItGets() {
    assertThat(
            store.run(
                "UNWIND [[], null, [1, 2, 1]] AS ids FOREACH (i IN ids | MERGE (t:Tag {id: i}) SET t.n = coalesce(t.n, 0) + 1) RETURN count(*)"))
        .containsExactly(3L);
    assertThat(store.run("MATCH (t:Tag) RETURN t.n ORDER BY t.id")).containsExactly(2L, 1L);
  }

  @Test
  void aLoopMayDeleteAVertexBeforeItsEdgesButMustLeaveNone() {
    store.run("CREATE (:A)-[:R]->(:A)");
    String vertices = "MATCH p = (:A)-->() FOREACH (v IN nodes(p) | DELETE v)";
    assertThat(store.refusalOf(vertices).message()).contains("still has edges");
    store.run(vertices + " FOREACH (e IN relationships(p) | DELETE e)");
    assertThat(store.run("MATCH (v) RETURN v")).isEmpty();
  }

  @Test
  void aMergeCreatesWhatItsSubqueriesGive() {
    store.run("CREATE (:A)-[:R]->(:B)");
    String merge = "MATCH (a:A) MERGE (t:Tally {edges: COUNT { (a)-->() }}) RETURN t.edges";
    assertThat(store.run(merge)).containsExactly(1L);
    assertThat(store.run(merge)).containsExactly(1L);
    assertThat(store.run("MATCH (t:Tally) RETURN t")).hasSize(1);
  }

  @Test
  void eachCallGivesAnotherUuidAndARetryGivesTheSame() {
    Commit commit =
        Statements.commitOf(
                "UNWIND [1, 2] AS i WITH randomUUID() AS a, randomUUID() AS b UNWIND [a, b] AS id CREATE (n:N {id: id}) RETURN n.id")
            .withRetryKey(new RetryKey("w", 1, 0));
    List<Object> ids = Statements.column(store.commit(commit));
    assertThat(ids).hasSize(4).allMatch(id -> UUID.fromString((String) id).version() == 4);
    assertThat(Statements.column(store.commit(commit))).isEqualTo(ids);
    assertThat(store.run("MATCH (n:N) RETURN n.id")).containsExactlyInAnyOrderElementsOf(ids);
  }

  /** A graph that decides by itself makes up the same UUIDs each time. */
  @Test
  void aRandomConditionIsTestedForEachRow() {
    try (Graph graph = new Graph()) {
      graph.apply(0, Statements.commitOf("UNWIND range(1, 60) AS i CREATE (:N)"));
      Commit half = Statements.commitOf("MATCH (n:N) WHERE randomUUID() < '8' DELETE n RETURN 1");
      assertThat(Statements.column(graph.apply(0, half))).hasSizeBetween(1, 59);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "FOREACH (i IN [1] | CREATE (n:N)) RETURN n; true; is not defined",
        "FOREACH (i IN [1] | MATCH (n) SET n.x = i); true; FOREACH only writes",
        "FOREACH (i IN [1] | CREATE p = (:N)); true; cannot have a name",
        "MATCH (n) FOREACH (i IN [1] | SET n.x = i) RETURN n; false; only read",
        "RETURN randomUUID(); false; pass a random value as a parameter"
      })
  void aMisplacedFormIsRefused(String text, boolean mayWrite, String reason) {
    assertThatThrownBy(() -> Program.check(new Member(text), mayWrite))
        .hasMessageContaining(reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "FOREACH (i IN [1] | CREATE (:N)) # FOREACH is not supported; use UNWIND",
        "CREATE (:N {id: randomUUID()}) # randomUUID() is not supported",
        "MATCH (a:A)-[*]->(b) SET b.seen = true # a commit cannot search",
        "MATCH p = ANY SHORTEST (a:A)-->+(b) DETACH DELETE p # a commit cannot search"
      })
  void levelSixRefusesWhatItsReleaseDid(String statement, String reason) {
    try (Graph graph = new Graph(GraphOptions.DEFAULT, FeatureLevel.SIX)) {
      Stamp stamp = new Stamp(FeatureLevel.SIX, 0, 0, Stamp.NO_LIMIT);
      byte[] commit = CommitCodec.encode(Statements.commitOf(statement));
      var refusal = (Failure) graph.apply(stamp, List.of(commit), () -> {}).outcomes().getFirst();
      assertThat(refusal.code()).isEqualTo(ErrorCode.UNSUPPORTED);
      assertThat(refusal.message()).contains(reason);
    }
  }
}
