package dev.abreast.cypher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Definition;
import dev.abreast.model.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which texts are fit for consoles. */
final class ObjectionTest {
  private static final Policies LOADS = new Policies(Map.of("Load", "this.c = $auth.c"), Map.of());

  @ParameterizedTest
  @ValueSource(strings = {"", "this.c = $c", "l.c = 1", "1 + 1", "(this)-[*]->()", "true RETURN 1"})
  void aFaultyPolicyIsRefused(String visible) {
    assertThatThrownBy(() -> Policies.check(new Definition.Policy(false, "Load", visible)))
        .isInstanceOf(AbreastException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CALL (d) { MATCH (d)<--(l:Load) RETURN count(l) AS n } WITH n WHERE n < 3",
        "CALL (d) { MATCH (d)<--(l:Load) RETURN l.end AS n ORDER BY n DESC LIMIT 1 } WITH n WHERE n < $x",
        "CALL (d) { MATCH (d)<--(l:Load) RETURN count(l) AS n UNION RETURN 7 AS n } WITH n WHERE n < 3",
        "CALL (d) { CALL (d) { MATCH (d)<--(l:Load) RETURN sum(l.kg) AS n } RETURN n } WITH n WHERE n < 3",
        "MATCH (d)<--(l:Load) WITH l.day AS day, count(*) AS n WITH DISTINCT n SKIP 1",
        "MATCH (n:Load {c: $auth.c}) WHERE NOT (n)<--(:User {id: $auth.sub}) OR 'open' IN n.tags",
        "MATCH (n:Load) WHERE CASE WHEN (n)<--(:User {id: $auth.sub}) THEN false ELSE true END",
        "MATCH (d)<--(l:Load) WITH count(l) AS loads WITH 1 / (3 - loads) AS n"
      })
  void aGuardThatTestsATotalOfHiddenRowsHasToSeeAll(String total) {
    assertThat(asSomeGuard(total)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CALL (d) { MATCH (d)<--(l:Load) RETURN l AS n LIMIT 1 }",
        "CALL (d) { MATCH (d)<--(l:Load) RETURN l.kg AS n } WITH n WHERE n < 3",
        "MATCH (d)<--(l:Load) WITH count(l) AS n",
        "MATCH (d)<--(l:Load) WHERE l.end > $x WITH sum(l.kg) AS n",
        "MATCH (d)<--(n:Load) WHERE n.kg / toInteger(n.km) > $x",
        "MATCH (d)<--(l:Load) WHERE l.kg / l.km > 1 WITH l.day AS day, count(*) AS n",
        "MATCH (d)<--(n:Load) WHERE n.kg / CASE n.km WHEN 0 THEN 1 ELSE n.km END > $x",
        "MATCH (n:Load {c: $auth.c}) WHERE (n)<--(:User {id: $auth.sub}) OR 'open' IN n.tags",
        "MATCH (n:Load) WHERE $auth.admin OR (((n)<--(:User {id: $auth.sub}) OR n.by = $auth.sub) AND n.k = 1)",
        "MATCH (n:Load {c: $auth.c}) WHERE n.due < $x AND ((n)<--(:User {id: $auth.sub}) OR n.kg / $x > 1)",
        "MATCH (n:Load {c: $auth.c}) WHERE n.by = $auth.sub OR (n.open AND n.kg / n.km > 1 AND (n)-->(:Load))",
        "MATCH (d)<--(l:Load) CALL (l, d) { MATCH (l)-[e]->(d) RETURN count(e) AS n } WITH n WHERE n < 3"
      })
  void aGuardThatHidingCanOnlyFailNeedNot(String test) {
    assertThat(asSomeGuard(test)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (d)<--(l:Load) CALL apoc.util.validate(l.end > $x, 'taken', []) WITH count(l) AS n",
        "MATCH (d)<--(n:Load) WHERE CASE WHEN n.end > $x THEN fail('taken') ELSE true END",
        "MATCH (d)<--(l:Load) WITH CASE WHEN l.end > $x THEN fail('taken') END AS n",
        "MATCH (d)<--(l:Load) WITH l.day AS day, sum(CASE WHEN l.end > $x THEN fail('taken') END) AS n",
        "MATCH (l:Load {id: $l}) WITH CASE WHEN l.held THEN fail('held') END AS x WITH count(*) AS n",
        "UNWIND $ids AS i MATCH (n:Load {id: i}) WHERE apoc.util.validatePredicate(n.held, 'held', [])",
        "CALL () { MATCH (l:Load {id: $l}) RETURN fail('held') AS n UNION RETURN 1 AS n }",
        "WITH d, 1 AS n WHERE EXISTS { (d)<--(l:Load) WHERE coalesce(l.ok, fail('bad')) }",
        "MATCH (d)<--(n:Load) WHERE CASE WHEN n.end > $x THEN 1 / 0 ELSE 1 END = 1",
        "MATCH (d)<--(l:Load) WITH 1 % CASE WHEN l.end > $x THEN 0 ELSE 1 END AS n",
        "MATCH (d)<--(l:Load) WITH 1 / toInteger(l.end <= $x OR l.start >= $y) AS n",
        "MATCH (d)<--(l:Load) WITH sum(1 / toInteger(l.end <= $x)) AS n",
        "MATCH (d)<--(l:Load) WHERE 1 / (l.day - $x) > 0 WITH count(*) AS n",
        "MATCH (d)<--(l:Load) WHERE l.end > $x WITH date(toString(l.end)) AS e WITH count(e) AS n",
        "MATCH (d)<--(l:Load) CALL (l) { RETURN 1 / (l.day - $x) AS e } WITH count(e) AS n",
        "CALL (d) { MATCH (d)<--(l:Load) RETURN max(1 / (l.day - $x)) AS n }",
        "OPTIONAL MATCH (d)<--(l:Load) WITH 1 / (l.day - $x) AS n"
      })
  void aGuardThatFailsOnPurposeForSomeRowsHasToSeeAll(String test) {
    assertThat(asSomeGuard(test)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (n:Load {id: $l}) CALL apoc.util.validate(n.held, 'held', [])",
        "MATCH (d)<--(n:Load) CALL apoc.util.validate(d.closed OR $x < 0, 'no', [])"
      })
  void oneThatFailsForAllRowsOrNoneNeedNot(String test) {
    assertThat(asSomeGuard(test)).isNull();
  }

  /** A bay has no policy, but it may be a load too. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (b:Bay {id: $b}) WHERE b.kg > $x",
        "MATCH (b:Bay {id: $bay.key})",
        "MATCH (:Yard {id: $auth.yard})<-[:IN]-(b:Bay) WHERE b.id IN $bays",
        "MATCH (b:Bay {open: true})",
        "MATCH (b:Bay {id: $b}) WITH collect(b) AS bs WHERE bs[0].kg > $x",
        "MATCH (b:Bay {id: $b}) WHERE b[$name] > $x",
        "MATCH (b:Bay {id: $b}) WHERE properties(b) = $x",
        "MATCH (b:Bay {id: $b}) WHERE b {.*} = $x",
        "MATCH (b:Bay {id: $b}) WHERE $x IN keys(b)",
        "MATCH (:Bay {id: $b})-[e:IN]->(:Yard) WHERE e.rent > $x",
        "WITH 1 AS one WHERE head(COLLECT { MATCH (b:Bay) RETURN b }).kg > $x"
      })
  void aGuardThatFindsWhatAFurtherLabelMayHideHasToSeeAll(String rows) {
    assertThat(asNoneGuard(rows + " RETURN 1").message()).contains("Load", "\"sees\": \"all\"");
    assertThat(asSomeGuard("CALL () { " + rows + " RETURN count(*) AS n } WITH n WHERE n = 0"))
        .isNotNull();
  }

  @Test
  void oneThatLooksOnlyBetweenVisibleVerticesNeedNot() {
    assertThat(
            asSomeGuard(
                "MATCH (b:Bay {id: $b}) WHERE NOT (b)-[:IN {open: true}]->(d) WITH d.kg AS n"))
        .isNull();
  }

  @Test
  void aQueryThatFitsPoliciesOnAnyGraphFitsThemOnEach() {
    Map<String, String> labels = new HashMap<>();
    for (int i = 0; i < 40; i++) {
      labels.put(
          "L" + i, "(this)-[:OF]->()-[:CHILD_OF*0..8]->()<-[:MEMBER]-(:User {id: $auth.sub})");
    }
    var policies = new Policies(labels, Map.of());
    var query = new Member("MATCH p = shortestPath((:L0 {id: $from})-[:REF*]->(b)) RETURN p");
    for (Policies each : List.of(policies, policies.whereMixed(Set.of()))) {
      assertThat(Cypher.parse(each.applyTo(query, Policies.Use.NAMED)).parameterNames())
          .contains("from", "auth.sub");
    }
  }

  private static Objection asNoneGuard(String text) {
    return Cypher.parse(LOADS.applyTo(new Member(text), Policies.Use.OTHER_GUARD)).objection();
  }

  private static Objection asSomeGuard(String middle) {
    var guard = new Member("MATCH (d:Depot {id: $d}) " + middle + " RETURN n");
    return Cypher.parse(LOADS.applyTo(guard, Policies.Use.SOME_GUARD)).objection();
  }
}
