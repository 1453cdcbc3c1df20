package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Edge;
import dev.abreast.model.Member;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A MERGE finds what its own statement has created, though a policy still hides that. */
final class MergeUnderPolicyTest {
  private static final Policies POLICIES =
      new Policies(
          Map.of(
              "Load", "this.owner = $auth.sub",
              "File", "this.owner STARTS WITH $auth.sub",
              "Depot", "EXISTS { (:User {id: $auth.sub})-[:SEES]->(this) }"),
          Map.of("VOTED", "this.owner = $auth.sub"));

  @AutoClose private final Statements store = new Statements();

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          MERGE (x:Load {ref: ref}) @ 2
          MERGE (x:Load {id: -ref}) @ 2
          MERGE (x:File {ref: ref}) @ 2
          MERGE (x:Depot {ref: ref}) MERGE (u)-[:SEES]->(x) @ 2
          MERGE (u)-[x:VOTED {ref: ref}]->(u) @ 2
          MERGE (u)-[:VOTED]->(x:Load {ref: ref}) @ 2
          MERGE (x:Load {ref: ref})-[:AT]->(:Depot {ref: 1}) @ 2
          MERGE (a:Load {ref: ref}) MERGE (b:Load {ref: ref + 1.0}) WITH * UNWIND [a, b] AS x @ 3
          MERGE (a:Load {ref: 0}) ON CREATE SET a.k = 1 MERGE (b:Load {k: 1}) WITH * UNWIND [a, b] AS x @ 1
          MERGE (a:Other:Load {ref: 0}) MERGE (b:Load {ref: 0}) WITH * UNWIND [a, b] AS x @ 1
          MERGE (a:Load {ref: 0}) DELETE a MERGE (x:Load {ref: 0}) @ 1
          """)
  void itMakesNoTwinsAndFindsNothingElseThatIsHidden(String merge, long count) {
    store.run(
        """
        CREATE (u:User {id: 'ann'})-[:VOTED {ref: 1, old: true}]->(u) WITH u UNWIND range(0, 99) AS i
        CREATE (:Load {ref: i, owner: 'bo', old: true})-[:AT]->(:Depot {ref: i, old: true}),
          (:File {ref: i, owner: 'bo', old: true})
        """);
    String statement =
        "MATCH (u:User {id: $auth.sub}) UNWIND [1, 2, 1, 1] AS ref "
            + merge
            + " SET x.owner = $auth.sub RETURN [count(DISTINCT x), count(x.old)]";
    assertThat(runAsAnn(statement)).containsExactly(List.of(count, 0L));
  }

  @Test
  void aVertexThatIsBothNewAndVisibleIsFoundOnce() {
    store.run("UNWIND range(0, 99) AS i CREATE (:Load), (:File)");
    for (String label : List.of("Load", "File")) {
      String merge = "UNWIND [1, 1] AS i MERGE (x:" + label + " {ref: i})";
      assertThat(runAsAnn(merge + " ON CREATE SET x.owner = $auth.sub RETURN count(*)"))
          .containsExactly(2L);
    }
  }

  @Test
  void aLargeBatchFitsTheBudget() {
    store.run("UNWIND range(1, 2000) AS i CREATE (:Load {ref: i, owner: 'bo'})");
    String merge = "UNWIND range(1, 2000) AS i MERGE (x:Load {ref: i / 2}) SET x.owner = $auth.sub";
    assertThat(runAsAnn(merge + " RETURN count(DISTINCT x.ref)")).containsExactly(1001L);
    assertThat(store.run("MATCH (x:Load {owner: 'ann'}) RETURN count(x)")).containsExactly(1001L);
  }

  @Test
  void aPatternThatRepeatsThePolicyStillUsesAnIndexOnBoth() {
    store.run("UNWIND range(1, 2000) AS i CREATE (:Load {ref: i, owner: 'ann'})");
    store.run("CREATE (:Load {ref: 2001, owner: 'bo'})");
    String merge = "UNWIND range(3002, 4003) AS i MERGE (x:Load {owner: $auth.sub, ref: i / 2})";
    var onlyLoads = new Policies(Map.of("Load", "this.owner = $auth.sub"), Map.of());
    Commit commit = asAnn(merge + " RETURN [count(x), count(DISTINCT x)]", onlyLoads);
    assertThat(Statements.column(store.commit(commit))).containsExactly(List.of(1002L, 501L));
    assertThat(store.run("MATCH (x:Load {owner: 'ann'}) RETURN count(x)")).containsExactly(2001L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE", "MERGE"})
  void aNewEdgesKeyDoesNotTellOfAHiddenEdge(String verb) {
    store.run(
        "CREATE (u:User {id: 'ann'})-[:VOTED {owner: 'bo'}]->(:Poll {id: 1}), (:Poll {id: 2})");
    String make =
        "MATCH (u:User), (p:Poll) " + verb + " (u)-[e:%s {owner: $auth.sub}]->(p) RETURN e";
    assertThat(runAsAnn(make.formatted("VOTED")))
        .hasSize(2)
        .noneMatch(MergeUnderPolicyTest::hasNoKey);
    assertThat(runAsAnn(make.formatted("SAW"))).hasSize(2).allMatch(MergeUnderPolicyTest::hasNoKey);
  }

  /** Up to level 6 the log holds statements, which must replay as they first ran. */
  @ParameterizedTest
  @CsvSource({"SIX, true", "SEVEN, false"})
  void onlyALevelThatLogsItsEffectsGivesSuchAnEdgeAKey(FeatureLevel level, boolean hasNoKey) {
    String make = "CREATE (:User {id: 'ann'})-[e:VOTED {owner: $auth.sub}]->(:Poll) RETURN e";
    try (Graph graph = new Graph(GraphOptions.DEFAULT, level)) {
      Applied applied = graph.apply(1000, List.of(CommitCodec.encode(asAnn(make))));

      assertThat(Statements.column(applied.outcomes().getFirst()))
          .map(MergeUnderPolicyTest::hasNoKey)
          .containsExactly(hasNoKey);
    }
  }

  private static boolean hasNoKey(Object edge) {
    return ((Edge) edge).id().key().isEmpty();
  }

  private List<Object> runAsAnn(String statement) {
    return Statements.column(store.commit(asAnn(statement)));
  }

  private static Commit asAnn(String statement) {
    return asAnn(statement, POLICIES);
  }

  private static Commit asAnn(String statement, Policies policies) {
    Member member = new Member(statement, Map.of("auth.sub", "ann"));
    return Commit.of(new Change.Cypher(policies.applyTo(member, Policies.Use.NAMED)));
  }
}
