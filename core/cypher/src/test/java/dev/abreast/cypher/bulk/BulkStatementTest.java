package dev.abreast.cypher.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.cypher.Cypher;
import dev.abreast.model.AbreastException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class BulkStatementTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          MATCH (d:Depot {id: 1})<-[:AT]-(l:Load) SET l.depot = d.id                          ~ l ~ Load
          match (d:Depot)--(l:Load) call (d, l) { detach delete l } in transactions of 5 rows ~ l ~ Load
          MATCH (a)-[r:ON]->(t:Truck) SET r.a = 1                                             ~ t ~ Truck
          MATCH (:Load)-[r:ON]->() DELETE r                                                   ~ #1 ~ Load
          MATCH (n) WHERE NOT (n:Kept) AND n.set STARTS WITH "(x:Y) 🚚" SET n += {a: n.b}       ~ n ~
          MATCH (n:A|B)--(m:C) MERGE (n)-[:NEAR]->(m) ON MATCH SET n.seen = true              ~ n ~
          MATCH (p:Person) MATCH (m:Person {id: p.boss}) MERGE (p)-[:UNDER]->(m);             ~ p ~ Person
          MATCH (t:Truck) OPTIONAL MATCH (t)--(l:Load) SET l.n = COUNT { (l)--() }            ~ t ~ Truck
          MATCH (t:Old) SET t:New REMOVE t:Old                                                ~ t ~ Old
          """)
  void theVertexThatItChangesLeads(String text, String variable, String label) {
    BulkPlan plan =
        BulkStatement.firstRight(
            BulkStatement.parse(text).plans(), BulkStatementTest::asksAboutNoEdge);
    assertThat(plan.leaderName()).isEqualTo(variable);
    assertThat(plan.label()).isEqualTo(label);
    assertThat(Cypher.parse(plan.page("A", ">", 0L, 1, true, Map.of())).columns()).hasSize(3);
    assertThat(
            Cypher.parseWriting(plan.batch("A", "A", List.of(), List.of(), Map.of()).query())
                .writes())
        .isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          UNWIND [1] AS i CREATE (:A)                                        ~ start with MATCH
          MATCH (t:T) SET t.a = 1 RETURN t                                   ~ return nothing
          MATCH (t:T) WITH t LIMIT 5 SET t.a = 1                             ~ only one batch
          MATCH (t:T)--(u:U) WITH DISTINCT u.kind AS k CREATE (:K {id: k})   ~ only one batch
          MATCH (t:T)--(u:U) WITH u, count(t) AS n SET u.n = n               ~ only one batch
          MATCH (t:T)--(u:U) WITH t, u ORDER BY t.at SET t.a = u.a           ~ ORDER BY
          MATCH (t:T) CREATE (:T {copy: t.id})                               ~ a later batch
          MATCH (t:T)--(u) SET t.a = 1 FOREACH (i IN [1] | SET u:U:T)        ~ a later batch
          MATCH (t) CREATE (t)-[:HAS]->(:Note)                               ~ a later batch
          MATCH (t:T) CALL (t) { SET t.a = 1 }                               ~ end of the query
          MATCH (t:T) CALL { SET t.a = 1 } IN TRANSACTIONS                   ~ `t`
          MATCH (t:T) CALL (t) { DELETE t } IN TRANSACTIONS ON ERROR CONTINUE ~ unexpected `ON`
          MATCH (b:_Update) DELETE b                                         ~ abreast commit
          MATCH (t:T) CALL (t) { WITH 1 AS t CREATE (:U) } IN TRANSACTIONS   ~ `t`
          MATCH (t:T SET t.a = 1                                             ~ end of the query
          """)
  void whatBatchesWouldChangeIsRefused(String text, String message) {
    assertThatThrownBy(() -> BulkStatement.parse(text))
        .isInstanceOf(AbreastException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (o:Order)-[:HAS]->(i:Item) DETACH DELETE i, o",
        "MATCH (t:Truck), (d:Depot {id: t.depot}) SET t.city = d.city DELETE d",
        "MATCH (a:P)-[r:F]->(b:P) CALL (a, r, b) { CREATE (b)-[:F]->(a) DELETE r } IN TRANSACTIONS",
        "MATCH (a:P)-[:F]->()-[:F]->(c:P) MERGE (a)-[:F]->(c)",
        "MATCH (a:P)-[r:F]-(:P) SET a.n = a.n + 1 DELETE r",
        "MATCH (a:P)-[:AFTER]->(:P) DETACH DELETE a",
        "MATCH (:Drive {id: 1})<-[:IN*]-(f:Folder) DETACH DELETE f",
        "MATCH (f:Folder) WHERE NOT (f)<-[:IN]-() DETACH DELETE f",
        "MATCH (a:P)-[:MET]->(:P {ill: true}) SET a.ill = true, a.since = 1",
        "MATCH (a:P)-[:MET]->(:Ill) SET a:Ill",
        "MATCH (a:P {ill: true}) OPTIONAL MATCH (a)-->(b:P) WITH b AS c SET c += $all",
        "MATCH (a:P) WHERE a[$key] FOREACH (b IN [(a)-->(x:P) | x] | SET b.ill = true)",
        "MATCH p = (:A)-->(:B) DETACH DELETE p",
        "MATCH (s:Stop)-[legs:NEXT*1..5]->(:End) UNWIND legs AS leg DELETE leg",
        "MATCH (t:T)-[r]->(:D {open: true}) WITH t, endNode(r) AS d SET t.a = 1, d.open = false",
        "MATCH (t:T)-->(d:D) WHERE {it: d}.it.open SET t.a = 1, d.open = false",
        "MATCH (t:T)-->(d:D) WHERE d {.*}.open SET t.a = 1, d.open = false"
      })
  void writesThatAnotherBatchWouldMatchAreRefused(String text) {
    whatBatchesWouldChangeIsRefused(text, "what its MATCH finds");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (x:Order) OPTIONAL MATCH (x)-[:HAS]->(i:Item) DETACH DELETE i, x",
        "MATCH (:Order {old: true})-[:HAS]->(x:Item) DETACH DELETE x",
        "MATCH (x)-[r:OLD]->(b) CALL (*) { CREATE (x)-[n:NEW]->(b) SET n = r DELETE r } IN TRANSACTIONS",
        "MATCH (x:Load)-[r:AT]->(:Depot {id: 1}), (d:Depot {id: 2}) CREATE (x)-[:AT]->(d) DELETE r",
        "MATCH (a:Load)-[r:ON]->(x:Truck) CREATE (x)-[:ON]->(a) DELETE r",
        "MATCH (x:Load) WHERE NOT (x)-[:BY]->() MERGE (c:Carrier {id: x.by}) CREATE (x)-[:BY]->(c)",
        "MATCH (x) WHERE NOT (x)--() DELETE x",
        "MATCH (x)-[r:F]-() DELETE r",
        "MATCH (x)-[r:F]->() WHERE r.n IS NULL SET r.n = 0",
        "MATCH (x:Load)-->(d:Depot {name: 'a'}) WHERE x.at.year < $in.year SET x.name = d.name",
        "MATCH (x:P)-->(:P {id: 1}) WITH x AS y SET y = $all",
        "MATCH (x:P)-->(call:Call) WHERE call.long WITH x, call SET x.last = call.at"
      })
  void writesThatNoOtherBatchMatchesAreTaken(String text) {
    assertThat(
            BulkStatement.firstRight(
                    BulkStatement.parse(text).plans(), BulkStatementTest::asksAboutNoEdge)
                .leaderName())
        .isEqualTo("x");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (l:Load) MERGE (c:Carrier {id: l.by}) CREATE (l)-[:BY]->(c) REMOVE l.by",
        "MATCH (l:Load) MERGE (c:Carrier {id: l.by}) ON CREATE SET c.n = 1 ON MATCH SET c.n = c.n + 1",
        "MATCH (l:Load) MERGE (a:City {id: l.a}) MERGE (b:City {id: l.b}) MERGE (a)-[:TO]->(b)",
        "MATCH (l:Load) MERGE (c:Carrier {id: l.by}) ON CREATE SET c.n = 0 SET c.n = c.n + 1",
        "MATCH (n) OPTIONAL MATCH (n)-[r]-() DELETE n, r",
        "MATCH (t:Truck) SET t.loads = COUNT { (t)<-[:ON]-() } SET t.busy = t.loads > 0",
        "MATCH (t:Truck) CREATE (n:Note) SET n = t {.*, id: n.id} CREATE (n)-[:ON]->(t)",
        "MATCH (c:Client)<--(i:Bill) CALL (c, i) { SET c.n = c.n + 1 SET i.n = c.n } IN TRANSACTIONS",
        "MATCH (a:P) CALL (a) { MATCH (a)--(b:P) WHERE b.n < 3 SET b.n = a.n } IN TRANSACTIONS"
      })
  void someStatementsAreRightOnAnyGraph(String text) {
    BulkStatement statement = BulkStatement.parse(text);
    assertThat(BulkStatement.firstRight(statement.plans(), _ -> false))
        .isSameAs(statement.plans().getFirst());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (o:Order) OPTIONAL MATCH (o)-[:HAS]->(i:Item) DETACH DELETE i, o",
        "MATCH (u:User) MERGE (p:Profile {id: u.id}) SET p = u REMOVE p.password",
        "MATCH (l:Load) MERGE (c:Carrier {id: l.by}) SET c += l {.phone} SET c.seen = true"
      })
  void othersAreRightWhateverEdgesTheGraphHas(String text) {
    List<BulkPlan> plans = BulkStatement.parse(text).plans();
    assertThat(BulkStatement.firstRight(plans, question -> !question.value().contains("-[")))
        .isSameAs(plans.getFirst());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (t:T) FOREACH (r IN [(t)-[:BEHIND]->(u:T) | u.route] | SET t.route = r)",
        "MATCH (t:T) FOREACH (r IN COLLECT { MATCH (t)-->(u:T) RETURN u.route } | SET t.route = r)",
        "MATCH (o:O) UNWIND o.ns AS n CALL (o, n) { WITH o, n WHERE n > 0 FOREACH (p IN [(o)-->(x:P) WHERE x.n >= n | x] | SET p.n = p.n - n) } IN TRANSACTIONS"
      })
  void aListOfMatchesIsReadBeforeItsLoopWrites(String text) {
    assertThatThrownBy(() ->
            BulkStatement.firstRight(
                BulkStatement.parse(text).plans(), question -> question.mostValues() > 0))
        .hasMessageContaining("could affect");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE (a:C {id: t.a}) ON CREATE SET a.name = t.a MERGE (b:C {id: t.b}) ON CREATE SET b.name = t.b",
        "MERGE (a:C {id: t.a}) ON CREATE SET a.name = toUpper(t.a), a.n = 0 MERGE (b:C {id: t.b}) ON CREATE SET b.n = 0, b.name = toUpper(t.b)",
        "FOREACH (i IN t.a | MERGE (s:S {id: i}) MERGE (t)-[:IS]->(s)) FOREACH (i IN t.b | MERGE (s:S {id: i}))",
        "WITH t MATCH (t)-[:AT]->(d) MERGE (:C {name: d.name}) MERGE (:C {name: $alias[t.b]})",
        "MERGE (v:J {code: t.codes[0]}) SET v.code = t.codes[0]",
        "MERGE (v:J {code: t.code}) SET v += t {.code, .state}",
        "MERGE (v:J {code: t.old}) SET v.code = t.old REMOVE t.old",
        "MERGE (t)-[:LOG]->(l:Log) SET l.km = t.id SET l.miles = l.km / 1.609"
      })
  void mergesThatGiveOneGraphInAnyBatchesAreTaken(String writes) {
    assertThat(BulkStatement.parse("MATCH (t:Trip) " + writes).plans()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE (a:C {id: t.a}) ON CREATE SET a.name = t.a MERGE (b:C {id: t.b}) ON CREATE SET b.name = t.a",
        "MERGE (a:C {id: t.a}) ON CREATE SET a.n = 0 MERGE (b:C {id: t.b}) ON CREATE SET b.n = 1",
        "MERGE (a:C {id: t.a}) ON CREATE SET a.name = t.a MERGE (b:C {id: t.b})",
        "FOREACH (i IN t.a | MERGE (s:S {id: i}) ON MATCH SET s.n = 1) FOREACH (i IN t.b | MERGE (s:S {id: i}))",
        "MERGE (a:S {cm: t.a}) ON CREATE SET a.half = t.a / 2 MERGE (b:S {cm: t.b}) ON CREATE SET b.half = t.b / 2",
        "MERGE (a:S {id: t.a}) ON CREATE SET a.name = toString(t.a) MERGE (b:S {id: t.b}) ON CREATE SET b.name = toString(t.b)",
        "MERGE (v:J {code: t.code}) SET v.code = t.next",
        "MERGE (v:J {code: t.old}) SET t.old = t.next SET v.code = t.old",
        "UNWIND [1, 2] AS i MERGE (v:J {code: t.old}) SET v.code = t.old, t.old = t.next",
        "MERGE (t)-[:LOG]-(l:Log) SET l.km = t.id SET t.km = l.km",
        "MATCH (t)-[:NEAR]->(o) CREATE (t)-[:LOG]->(o) MERGE (t)-[:LOG]->(l:Log) SET l.km = t.id SET t.far = l.km"
      })
  void mergesThatBatchesWouldChangeAreRefused(String writes) {
    whatBatchesWouldChangeIsRefused("MATCH (t:Trip) " + writes, "another batch");
  }

  @ParameterizedTest
  @CsvSource({"(), true", "'', true", "(s), true", "(t), false", "(*), false"})
  void aNestedCallHidesBookmarksUnlessItImportsTheVertex(String imports, boolean hides) {
    String text =
        "MATCH (t:T)-->(s:S) WITH t, s MATCH (t) WHERE COUNT { CALL %s { MATCH (t) RETURN t AS x } RETURN x } = 2 SET t.n = 2"
            .formatted(imports);
    BulkPlan plan = BulkStatement.parse(text).plans().getFirst();
    String batch = plan.batch("T", null, List.of(), List.of(), Map.of()).query();
    assertThat(batch.contains(BulkStatement.BOOKMARK_LABEL)).as(batch).isEqualTo(hides);
  }

  /** These are the texts that release 0.9.0 named its bookmarks after. */
  @Test
  void aStatementKeepsItsIdentity() {
    assertThat(BulkStatement.parse("MATCH ( :A)-[r]->() /* all */ DELETE r;").identity())
        .isEqualTo("MATCH (`the vertex` :A)-[r]->()\nDELETE r");
    assertThat(
            BulkStatement.parse(
                    "MATCH (a:A) CALL (a) { MERGE (b:B {id: 1}) ON MATCH SET b.n = a.n } IN TRANSACTIONS")
                .identity())
        .isEqualTo("MATCH (a:A)\nWITH a\nMERGE (b:B {id: 1}) ON MATCH\nSET b.n = a.n");
  }

  /** The first row decides whether a new vertex gets 71 or 71.0. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          toLower(t.b)       ~ `a`
          t.id + 1           ~ `a`
          coalesce(t.b, 0)   ~ `b`
          size               ~ `sizes`
          r.width            ~ `width`
          $usual             ~ `usual`
          """)
  void twoMergesNeedKeysWithNumbersOfOneType(String key, String source) {
    List<BulkPlan> plans = BulkStatement.parse(twoMerges(key)).plans();
    assertThat(
            BulkStatement.firstRight(
                plans,
                question ->
                    Cypher.parse(question.page("T", 0L, 1, Map.of())).columns().size() == 3))
        .isIn(plans);
    assertThatThrownBy(
            () -> BulkStatement.firstRight(plans, question -> !question.value().contains(source)))
        .hasMessageContaining("another batch");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t.b * 1.0", "2 ^ t.b", "round(t.b)", "t[t.side]"})
  void aKeyThatMayBeEitherTypeIsRefused(String key) {
    whatBatchesWouldChangeIsRefused(twoMerges(key), "such as 71 and 71.0");
  }

  @Test
  void anIdThatIsCopiedNeedsNumbersOfOneTypeToo() {
    String text =
        "MATCH (t:Trip) MERGE (a:S {id: t.a}) ON CREATE SET a.code = %s MERGE (b:S {id: t.b}) ON CREATE SET b.code = %s";
    Predicate<Question> mixes = question -> !question.value().contains("`b`");
    List<BulkPlan> constant = BulkStatement.parse(text.formatted(0, 0)).plans();
    assertThat(BulkStatement.firstRight(constant, mixes)).isIn(constant);
    List<BulkPlan> copying = BulkStatement.parse(text.formatted("t.a", "t.b")).plans();
    assertThatThrownBy(() -> BulkStatement.firstRight(copying, mixes))
        .hasMessageContaining("such as 71 and 71.0");
  }

  private static String twoMerges(String key) {
    return "MATCH (t:Trip)-[r:ON]->() UNWIND t.sizes AS size MERGE (:S {cm: t.a}) MERGE (:S {cm: %s})"
        .formatted(key);
  }

  @Test
  void theTwoActionsOfAMergeOnAnotherVertexNeedTheRowsInOrder() {
    String merge =
        "MATCH (d:Driver)-[:NEAR]->(c:Customer) SET d.seen = true MERGE (d)-[s:SERVES]->(c) ";
    Predicate<Question> losesOrder =
        question -> question.mostValues() == 0 && !question.value().contains("COUNT");
    List<BulkPlan> ofOwn =
        BulkStatement.parse(merge + "ON CREATE SET s.n = 1 ON MATCH SET s.n = s.n + 1").plans();
    List<BulkPlan> ofOther =
        BulkStatement.parse(merge + "ON CREATE SET c.new = true ON MATCH SET c.new = false")
            .plans();

    assertThat(BulkStatement.firstRight(ofOwn, losesOrder)).isIn(ofOwn);
    assertThatThrownBy(() -> BulkStatement.firstRight(ofOther, losesOrder))
        .hasMessageContaining("the order of the rows");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE (i:Invoice {n: COUNT { (:Invoice {depot: d.id}) }}) SET i.depot = d.id",
        "CREATE (i:Invoice {n: COUNT { (:Invoice:Open) }}) SET i:Open",
        "CREATE (i:Invoice {id: a.id}) MERGE (i)-[r:FOR]->(d) ON CREATE SET r.n = COUNT { (d)<-[:FOR]-(j) WHERE j.sent } SET i.sent = true",
        "CREATE (a)-[r:Q {n: COUNT { (d)<-[:Q {ok: true}]-() }}]->(d) SET r.ok = true",
        "CREATE (a)-[r:Q]->(d), (:N {id: a.id, n: COUNT { (d)<-[:Q]-() }}) DELETE r"
      })
  void aNewElementThatAnotherRowCanFindMayNotChangeLater(String writes) {
    String text = "MATCH (a:A)-[:AT]->(d:D) " + writes;
    assertThatThrownBy(() ->
            BulkStatement.firstRight(
                BulkStatement.parse(text).plans(), question -> question.mostValues() > 0))
        .hasMessageContaining("another batch");
  }

  @Test
  void oneThatNoRowCanFindMay() {
    mergesThatGiveOneGraphInAnyBatchesAreTaken(
        "MATCH (t)-[:HAS]->(i:Item) WITH t, i.size AS size CREATE (j:Item) SET j.size = size");
    mergesThatGiveOneGraphInAnyBatchesAreTaken(
        "MATCH (t)-[:HAS]->(i:Item) WITH t, i.size AS size CREATE (j:Item) MERGE (j)-[:OF]->(t) SET j.size = size");
  }

  @Test
  void whatHoldsForTheFirstStepOfAReduceNeedNotForTheNext() {
    whatBatchesWouldChangeIsRefused(
        "MATCH (o:Order) WITH o, reduce(at = o, step IN [1, 2] | head([(at)-[:IN]->(up:Box) | up])) AS top SET top.n = top.n + 1 SET o.together = top.n",
        "another batch");
  }

  private static boolean asksAboutNoEdge(Question question) {
    return !question.value().contains("-[");
  }
}
