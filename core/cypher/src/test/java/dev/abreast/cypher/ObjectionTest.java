package dev.abreast.cypher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.cypher.value.Edition;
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
  @ValueSource(
      strings = {
        "MATCH (l:Load {c: $auth.c}) WHERE l.due < $x RETURN l",
        "MATCH (:User {id: $auth.sub})-->()<--(l:Load) WHERE l.due < $x RETURN l",
        "MATCH (l:Load) WHERE l.open OR l.c IN $auth.cs WITH l WHERE l.due < $x RETURN l",
        "MATCH (l:Load {id: $auth.sub + $id}) WHERE l.due < $x RETURN l",
        "MATCH (l:Load) WHERE l.due < $x RETURN l.price * $rate + $auth.fee",
        "MATCH (l:Load) WHERE l.due < $x OPTIONAL MATCH (l)<-[k]-(:User {id: $auth.sub}) RETURN k",
        "MATCH (l:Load) WHERE l.due < $x MATCH (u:User {id: $auth.sub}) MERGE (u)-[:SAW]->(l)"
      })
  void plainFormsAndClaimsAsValuesAreFit(String text) {
    assertThat(Cypher.parseWriting(text).reads().objection()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (l:Load) WHERE (l.due < $x AND l.c = $auth.c) OR $auth.admin RETURN l",
        "MATCH (l:Load) WHERE NOT (l.due < $x OR l.c <> $auth.c) RETURN l;",
        "MATCH (l:Load) WHERE any(c IN $auth.cs WHERE l.note = '🚚' + $x AND c = l.c) RETURN l",
        "MATCH (k:Load) WITH collect(k) AS ks RETURN [l IN ks WHERE l.due < $x AND l.c = $auth.c] AS ls"
      })
  void aMixedFormHasARewriteThatTheLastReleaseTakesToo(String text) {
    String rewrite = Cypher.parse(text).objection().rewrite();

    assertThat(Cypher.parse(rewrite).objection()).isNull();
    assertThat(Cypher.parse(rewrite, Edition.FIFTH).columns())
        .isEqualTo(Cypher.parse(text).columns());
    assertThat(underPolicy(text)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (l:Load) WHERE l.due < $x MATCH (l)<--(:User {id: $auth.sub}) RETURN l",
        "MATCH (l:Load)-->(d) WITH d, l.price / $x AS n WHERE d.c = $auth.c RETURN n"
      })
  void aPermissionThatComesTooLateNeedsAPolicy(String text) {
    assertThat(Cypher.parse(text).objection().message()).contains("before the clause");
    assertThat(underPolicy(text)).isNull();
  }

  /** See {@link #spelled} for the words in capitals. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "OWN WHERE FAILS WITH l WHERE OPEN",
        "OWN WHERE FAILS WITH DISTINCT l WHERE OPEN",
        "OWN WHERE FAILS WITH l LIMIT 9 WHERE l.dept = $auth.dept",
        "OWN WHERE FAILS WITH l WHERE $auth.admin",
        "OWN WHERE FAILS MATCH (:User {id: $auth.sub, admin: true})",
        "OWN WHERE FAILS MATCH p = ANY SHORTEST (l)<-[:MAY*1..3]-(:User {id: $auth.sub})",
        "OWN WHERE FAILS MATCH (l)-->(d) WHERE d.id IN $auth.depots WITH l, d ORDER BY d.name",
        "OWN WHERE FAILS CALL (l) { MATCH (l)<--(u:User {id: $auth.sub}) RETURN u }",
        "OWN WHERE l.by = $auth.sub OR FAILS WITH l WHERE NOT (l)<-[:SEALS]-()",
        "OWN WHERE EXISTS { (l)<--({id: $auth.sub}) WHERE FAILS } WITH l WHERE NOT (l)<-[:SEALS]-()",
        "OWN WHERE l.by = $auth.sub OR FAILS WITH l, EXISTS { (l)<-[:SEALS]-() } AS sealed WHERE NOT sealed",
        "OWN, (u:User {id: $auth.sub}) WHERE FAILS WITH l, u.dept AS dept WHERE l.dept = dept",
        "OWN WHERE l.owner = $auth.sub OR FAILS WITH l WHERE l.dept = $auth.dept",
        "OWN WHERE l.price = $guess AND l.kind IN $kinds WITH l WHERE OPEN",
        "OWN WHERE l.price = $guess AND $all WITH l WHERE OPEN",
        "OWN WHERE l.price = $guess WITH l, 1 / $zero AS n WHERE OPEN",
        "CREATE (:Log) WITH 1 AS one OWN WHERE FAILS WITH l WHERE OPEN SET l.seen = true",
        "OWN WHERE EXISTS { (l)-[:AT]->() WHERE FAILS } WITH l WHERE OPEN",
        "OWN WITH l ORDER BY FAILS WHERE OPEN",
        "OWN WHERE any(r IN $ranges WHERE l.price > r.least) WITH l WHERE l.dept = $auth.dept",
        "OWN WITH l, l.owner AS o, FAILS AS e WHERE o = $auth.sub AND e",
        "OWN WITH l AS m, FAILS AS e WHERE m.dept = $auth.dept AND e WITH m AS l",
        "OWN WITH collect(l) AS ls UNWIND ls AS l WITH l WHERE FAILS WITH l WHERE OPEN",
        "OPTIONAL OWN WHERE FAILS WITH l WHERE OPEN",
        "CALL () { OWN WHERE FAILS RETURN l UNION OWN RETURN l } WITH l WHERE OPEN",
        "MATCH (u:User {id: $auth.sub})-->(l:Load) WHERE FAILS MATCH (u)-[:MAY_SEE]->()<--(l)",
        "OWN-[r*1..2]->() WHERE all(e IN r WHERE 1 / (l.w - $guess) > 5) WITH l WHERE OPEN"
      })
  void anErrorThatTellsOfRowsWhichALaterClauseHidesNeedsAPolicy(String clauses) {
    assertThat(objectionTo(clauses).message()).contains("before a later clause", "`l`");
    assertThat(underPolicy(spelled(clauses))).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "OWN WHERE l.price = $guess WITH l WHERE SECRET",
        "OWN WHERE l.price = $guess SET l.seen = true WITH l WHERE SECRET",
        "OWN WHERE l.price > $x WITH l WHERE CASE WHEN $auth.admin THEN true ELSE l.code IN $codes END",
        "OWN WHERE l.price > $x WITH l WHERE l.owner = $auth.sub OR l.since < timestamp() - $age",
        "OWN WHERE l.price > $x MATCH (l)-->(d) WHERE d.owner = $auth.sub OR d.code IN $codes",
        "OWN WHERE l.owner = $auth.sub OR any(k IN $keys WHERE l.price > k.least AND l.code = toLower(k.code))",
        "OWN WHERE (SECRET) AND (l.agent = $auth.sub OR l.price = $guess)",
        "OWN WHERE l.owner = $auth.sub OR (l.price = $guess AND l.code = toLower($code))",
        "OWN-[r*1..2]->() WHERE (SECRET) AND all(e IN r WHERE e.w = l.w + $guess)",
        "OWN WHERE l.price = $guess AND EXISTS { (l)<--({c: $auth.c}) WHERE SECRET }"
      })
  void aPermissionThatFailsAtWillBehindAFilterNeedsAPolicy(String clauses) {
    assertThat(objectionTo(clauses).message()).contains("make a permission fail");
  }

  @Test
  void anErrorOnAChainsEdgesTellsOfItsEnd() {
    assertThat(
            objectionTo(
                "MATCH (:User {id: $auth.sub})-[r*1..2]->(l) WHERE all(e IN r WHERE 1 / (e.w - $guess) > 5)"
                    + " WITH l WHERE OPEN"))
        .isNotNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "OWN WHERE OPEN AND FAILS",
        "OWN WITH l WHERE OPEN WITH l WHERE FAILS",
        "OWN WHERE l.due < $x AND l.kind = $kind WITH l WHERE OPEN AND l.dept = $auth.dept",
        "OWN WHERE l.due < timestamp() + $x WITH l WHERE OPEN",
        "OWN WHERE l.kind IN $kinds WITH l WHERE OPEN",
        "OWN WHERE l.a = toLower($q) OR l.b = toLower($q) WITH l WHERE OPEN",
        "OWN WHERE search(l.note, $q) WITH l WHERE OPEN",
        "OWN WHERE l.km > $least WITH l, l.price / l.km AS rate WHERE OPEN AND rate < $most",
        "OWN WHERE l.km > $least WITH l WHERE l.owner = $auth.sub OR l.price * $rate / l.km > 1",
        "OWN WHERE FAILS WITH l WHERE l.km > 0 AND l.due < $x",
        "OWN WHERE FAILS MATCH (l)-[:ON]->(t:Truck {c: $auth.c}) WITH l, t.plate AS plate",
        "OWN WHERE FAILS MATCH (l)-[:ON]->(t) WHERE NOT (t)<-[:DRIVES]-()",
        "OWN WHERE FAILS OPTIONAL MATCH (l)<-[k:LIKES]-(:User {id: $auth.sub})",
        "OWN WHERE FAILS MATCH (u:User {id: $auth.sub}) MERGE (u)-[:SAW]->(l)",
        "OWN WHERE FAILS WITH l.day AS day, count(l) AS n WHERE n > $auth.least",
        "OWN WHERE FAILS CALL (l) { MATCH (l)-->(x {dept: $auth.dept}) RETURN count(x) AS n }",
        "CALL () { OWN WHERE FAILS RETURN l UNION OWN WHERE $auth.admin RETURN l }",
        "OWN WHERE l.ref = $ref WITH l WHERE OPEN SET l.price = l.price * $rate",
        "OWN WHERE l.ref = $ref SET l.kg = l.kg - $kg WITH l WHERE NOT (l)-[:ON]->() DELETE l",
        "OWN, (u:User {id: $auth.sub}) WHERE FAILS WITH l, u WHERE l.price > u.budget",
        "OWN WHERE FAILS MATCH (l)-[:AT]->()<-[:AT]-(:Truck {c: $auth.c}) WITH l, count(*) AS n",
        "OWN WHERE l.price = $guess AND (SECRET)",
        "OWN WHERE l.due < $x AND l.status IN $statuses WITH l WHERE NOT (l)-[:ON]->()",
        "OWN-->(d {c: $auth.c}) WHERE l.km < $x WITH l, d WHERE l.zone = d.zone OR l.kind IN $kinds",
        "OWN WHERE l.owner = $auth.sub OR l.status IN $statuses OR l.kind = $kind",
        "OWN WHERE FAILS WITH l WHERE NOT $onlyMine OR l.owner = $auth.sub",
        "MATCH (u:User {id: $auth.sub})-->()-->(l) WHERE FAILS WITH DISTINCT u, l WHERE l <> u",
        "OWN WHERE (l.owner = $auth.sub OR FAILS) AND (l.agent = $auth.sub OR l.due < $x)",
        "MATCH (l:Load) WHERE EXISTS { (:User {id: $auth.sub})-->(l)-->(x) WHERE x.k IN $ks AND x.due < $x }",
        "UNWIND $pairs AS p OWN, (m:Load {c: $auth.c, ref: p.b}) WHERE l.ref = p.a"
            + " WITH l, m WHERE NOT (l)-[:LINK]->(m) AND OPEN",
        "WITH toLower($code) AS code, [k IN $kinds | k] AS kinds OWN WHERE l.price = $guess"
            + " WITH * WHERE l.owner = $auth.sub OR l.code = code OR l.kind IN kinds WITH l WHERE OPEN"
      })
  void aLaterClauseIsFitIfNoErrorTellsWhatItHides(String clauses) {
    assertThat(objectionTo(clauses)).isNull();
  }

  private static Objection objectionTo(String clauses) {
    return Cypher.parseWriting(spelled(clauses)).reads().objection();
  }

  private static String spelled(String clauses) {
    return clauses
            .replace("OWN", "MATCH (l:Load {c: $auth.c})")
            .replace("FAILS", "1 / (l.price - $guess) > 5")
            .replace("OPEN", "NOT (l)<-[:BARRED]-(:User {id: $auth.sub})")
            .replace("SECRET", "l.owner = $auth.sub OR l.code = toLower($code)")
        + " RETURN 1 AS one";
  }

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
        "MATCH (n:Load {c: $auth.c}) WHERE (n)<--(:User {id: $auth.sub}) OR 'open' IN n.tags",
        "MATCH (n:Load) WHERE $auth.admin OR (((n)<--(:User {id: $auth.sub}) OR n.by = $auth.sub) AND n.k = 1)",
        "MATCH (n:Load {c: $auth.c}) WHERE n.due < $x AND ((n)<--(:User {id: $auth.sub}) OR n.kg / $x > 1)",
        "MATCH (n:Load {c: $auth.c}) WHERE n.by = $auth.sub OR (n.open AND n.kg / n.km > 1 AND (n)-->(:Load))",
        "MATCH (d)<--(l:Load) CALL (l, d) { MATCH (l)-[e]->(d) RETURN count(e) AS n } WITH n WHERE n < 3"
      })
  void aGuardThatHidingCanOnlyFailNeedNot(String test) {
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

  private static Objection underPolicy(String text) {
    Member confined = LOADS.applyTo(new Member(text), Policies.Use.NAMED);
    return new Cypher.Source(confined, true, Edition.NEWEST).check().reads().objection();
  }
}
