package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.cypher.Policies.Use;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.transaction.Program;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A guard's own condition that fails refuses the commit, and a policy that fails only hides. */
class GuardsUnderPoliciesTest {
  private static final Policies READERS =
      new Policies(Map.of("Secret", "$auth.sub IN this.readers"), Map.of()).forAnyGraph();

  @ParameterizedTest
  @CsvSource({"['ann'],", "['bob'], GUARD_FAILED", "7, QUERY_FAILED"})
  void aClaimThatFailsAllowsNoStep(String editors, ErrorCode refusal) {
    Member notMine =
        asAnn(
            "MATCH (d:Doc) WHERE NOT EXISTS { (d)-[r:IN* WHERE $auth.sub IN r.editors]->(:Root) } RETURN d");

    assertThat(
            refusalOf(new Guard.None(notMine), "(:Doc)-[:IN {editors: " + editors + "}]->(:Root)"))
        .isEqualTo(refusal);
  }

  @Test
  void aClaimThatFailsInAStepRefusesAGuardThatWantsNoRow() {
    Member mine = asAnn("MATCH (d:Doc)-[r:IN* WHERE $auth.sub IN r.editors]->(:Root) RETURN d");

    assertThat(refusalOf(new Guard.None(mine), "(:Doc)-[:IN {editors: 'ann'}]->(:Root)"))
        .isEqualTo(ErrorCode.QUERY_FAILED);
  }

  @ParameterizedTest
  @CsvSource({"['ann'], false", "['bob'], true", "7, true"})
  void aPolicyThatFailsHidesAStep(String readers, boolean isHidden) {
    Member route = asAnn("MATCH p = shortestPath((:A)-[*]->(:Z)) RETURN p");
    var guard = new Guard.None(READERS.applyTo(route, Use.NAMED));

    assertThat(holds(guard, "(:A)-[:TO]->(:Secret {readers: " + readers + "})-[:TO]->(:Z)"))
        .isEqualTo(isHidden);
  }

  @ParameterizedTest
  @CsvSource({"['ann'], false", "['bob'], true", "7, true"})
  void aClaimThatFailsBesideAPolicyCountsOnlyForAVisibleRow(String readers, boolean isHidden) {
    for (String pattern : List.of("(s:Shift)", "()-[s:ON]->()")) {
      Member shifts = asAnn("MATCH " + pattern + " WHERE $auth.sub IN s.crew RETURN s");
      var guard = new Guard.None(READERS.applyTo(shifts, Use.NAMED));
      String shift = "(:Shift:Secret {crew: 'ann', readers: " + readers + "})";

      assertThat(refusalOf(guard, "(:Day)-[:ON {crew: 'ann'}]->" + shift))
          .isEqualTo(isHidden ? null : ErrorCode.QUERY_FAILED);
    }
  }

  @ParameterizedTest
  @CsvSource({"['ann'], true", "['bob'], false"})
  void aGuardGoesOnAfterATotalOnlyFromAVisibleVertex(String readers, boolean isVisible) {
    Member offers =
        asAnn(
            """
            MATCH (d:Doc) OPTIONAL MATCH (d)<-[:ON]-(b:Bid) WITH d, count(b) AS bids WHERE bids < 10
            MATCH (d)-[o:OFFERED]->(:Market) WHERE o.price < 9 RETURN d
            """);
    var guard = new Guard.Some(READERS.applyTo(offers, Use.SOME_GUARD));
    String doc = "(:Doc:Secret {readers: " + readers + "})";

    assertThat(holds(guard, doc + "-[:OFFERED {price: 5}]->(:Market)")).isEqualTo(isVisible);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          %s RETURN p                                                    | false
          %s MATCH (d:Doc {id: 1}) RETURN length(p)                      | false
          %s WHERE length(p) > 2 RETURN p                                | true
          %s WITH length(p) AS n WHERE n > 2 RETURN n                    | true
          %s WITH DISTINCT length(p) AS n WHERE n > 2 RETURN n           | true
          CALL () { %s RETURN p } WITH p WHERE length(p) > 2 RETURN p    | true
          """)
  void aGuardThatTestsAChosenPathCouldHoldByHiding(String form, boolean isRefused) {
    Member guard = asAnn(form.formatted("MATCH p = ANY SHORTEST (:A)-[:TO]->+(:Z)"));

    var objection = Program.parse(READERS.applyTo(guard, Use.SOME_GUARD), false).objection();

    assertThat(objection != null).isEqualTo(isRefused);
  }

  private static Member asAnn(String query) {
    return new Member(query, Map.of("auth.sub", "ann"));
  }

  private static boolean holds(Guard guard, String pattern) {
    ErrorCode refusal = refusalOf(guard, pattern);
    assertThat(refusal).isIn(null, ErrorCode.GUARD_FAILED);
    return refusal == null;
  }

  private static @Nullable ErrorCode refusalOf(Guard guard, String pattern) {
    try (Graph graph = new Graph()) {
      assertThat(graph.apply(0, Commit.of(new Change.Cypher(new Member("CREATE " + pattern)))))
          .isInstanceOf(Committed.class);
      return graph.apply(0, new Commit(List.of(guard), List.of())) instanceof Failure refusal
          ? refusal.code()
          : null;
    }
  }
}
