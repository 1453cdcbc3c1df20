package dev.abreast.cypher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.AbreastException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BulkStatementTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          MATCH (d:Depot {id: 1})<-[:AT]-(l:Load) SET l.depot = d.id                          ~ l ~ Load
          match (d:Depot)--(l:Load) call (d, l) { detach delete l } in transactions of 5 rows ~ l ~ Load
          MATCH (a)-[r:ON]->(t:Truck) SET r.a = 1                                             ~ t ~ Truck
          MATCH (:Load)-[r:ON]->() DELETE r                                                   ~ the vertex ~ Load
          MATCH (n) WHERE NOT (n:Kept) AND n.set STARTS WITH "(x:Y) 🚚" SET n += {a: n.b}       ~ n ~
          MATCH (n:A|B)--(m:C) MERGE (n)-[:NEAR]->(m) ON MATCH SET n.seen = true              ~ n ~
          MATCH (p:Person) MATCH (m:Person {id: p.boss}) MERGE (p)-[:UNDER]->(m);             ~ p ~ Person
          MATCH (t:Truck) OPTIONAL MATCH (t)--(l:Load) SET l.n = COUNT { (l)--() }            ~ t ~ Truck
          MATCH (t:Old) SET t:New REMOVE t:Old                                                ~ t ~ Old
          """)
  void theVertexThatItChangesLeads(String text, String variable, String label) {
    BulkStatement statement = BulkStatement.parse(text);
    assertThat(statement.variable()).isEqualTo("`" + variable + "`");
    assertThat(statement.label()).isEqualTo(label);
    assertThat(Cypher.parse(statement.match() + " RETURN " + statement.variable()).columns())
        .hasSize(1);
    assertThat(Cypher.parseWriting(statement.text()).writes()).isNotEmpty();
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
          MATCH (t:T SET t.a = 1                                             ~ end of the query
          """)
  void whatBatchesWouldChangeIsRefused(String text, String message) {
    assertThatThrownBy(() -> BulkStatement.parse(text))
        .isInstanceOf(AbreastException.class)
        .hasMessageContaining(message);
  }
}
