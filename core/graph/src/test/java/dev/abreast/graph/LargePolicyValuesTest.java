package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A policy that builds too large or deep a value refuses a commit. Any other failure hides its row.
 */
final class LargePolicyValuesTest {
  private static final Policies POLICIES =
      new Policies(
          Map.of(
              "Doc",
                  "$auth.sub IN reduce(team = ['ann'], i IN range(1, this.depth) | ['ann', team])",
              "Odd", "1 / this.n > 0"),
          Map.of());

  @AutoClose private final Statements store = new Statements();

  @BeforeEach
  void share() {
    store.run(
        "CREATE (:Box {id: 1})-[:HOLDS]->(:Doc {id: 1, depth: 70})-[:SHARED]->(:Reader {id: 0}), (:Odd {n: 0})");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (d:Doc {id: 1}) SET d.n = 1",
        "MATCH (d:Doc) RETURN count(d)",
        "MATCH (b:Box) WHERE NOT (b)-->(:Doc) SET b.empty = true",
        "MATCH (:Box)-[*2]->(r:Reader) RETURN r.id",
        "MATCH p = shortestPath((:Box {id: 1})-[*]->(:Reader {id: 0})) RETURN length(p)",
        "MERGE (d:Doc {id: 1})",
        "MATCH (b:Box) DETACH DELETE b"
      })
  void aStatementIsRefused(String text) {
    assertTooLarge(store.commit(Commit.of(new Change.Cypher(asAnn(text, Policies.Use.NAMED)))));
  }

  @Test
  void soIsAGuard() {
    var guard = new Guard.Some(asAnn("MATCH (d:Doc {id: 1}) RETURN 1", Policies.Use.SOME_GUARD));

    assertTooLarge(store.commit(new Commit(List.of(guard), List.of())));
  }

  @Test
  void anotherFailureHidesItsRow() {
    var count = new Change.Cypher(asAnn("MATCH (o:Odd) RETURN count(o)", Policies.Use.NAMED));

    assertThat(Statements.column(store.commit(Commit.of(count)))).containsExactly(0L);
  }

  private static void assertTooLarge(Outcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Failure.class,
            failure -> {
              assertThat(failure.code()).as(failure.message()).isEqualTo(ErrorCode.TOO_EXPENSIVE);
              assertThat(failure.message()).contains("a value is too large");
            });
  }

  private static Member asAnn(String text, Policies.Use use) {
    return POLICIES.applyTo(new Member(text, Map.of("auth.sub", "ann")), use);
  }
}
