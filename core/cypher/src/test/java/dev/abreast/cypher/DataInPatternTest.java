package dev.abreast.cypher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.cypher.value.Edition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An id in a vertex's place would match nothing, and so let a guard that wants no row hold. */
final class DataInPatternTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UNWIND $trucks AS t MATCH (t)<-[:ON]-(c:Shift)",
        "WITH $truck AS t MATCH (t:Truck)<-[:ON]-(c:Shift)",
        "UNWIND $rows AS row WITH row.truck AS t MATCH (t)--(c)",
        "MATCH (s:Shift) WITH s.truck AS t MATCH (t)--(c)",
        "MATCH (c:Shift) WHERE any(t IN c.trucks WHERE (t)--(c))",
        "UNWIND range(1, 3) AS t MATCH (c)-[t]->()",
        "WITH $trucks[0] AS t OPTIONAL MATCH (t)--(c)"
      })
  void whatCanNeverBeAnElementIsRefusedExceptInAnOldLog(String clauses) {
    String query = clauses + " RETURN c";
    assertThatThrownBy(() -> Cypher.parse(query)).hasMessageContaining("`t` holds a plain value");
    assertThat(Cypher.parse(query, Edition.FIFTH).columns()).containsExactly("c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (n) WITH collect(n) AS all UNWIND all AS t MATCH (t)--(c)",
        "MATCH (n) WITH {truck: n} AS row WITH row.truck AS t MATCH (t)--(c)",
        "MATCH (n) WITH [n][$i] AS t MATCH (t)--(c)",
        "MATCH (n) UNWIND $none + n AS t MATCH (t)--(c)",
        "MATCH (n) WITH {a: n} AS m WITH properties(m).a AS t MATCH (t)--(c)",
        "WITH null AS t OPTIONAL MATCH (t)--(c)",
        "UNWIND [] AS t MATCH (t)--(c)",
        "UNWIND [null] AS t MATCH (t)--(c)"
      })
  void whatMayBeOneOrIsNullIsAccepted(String clauses) {
    assertThat(Cypher.parse(clauses + " RETURN c").columns()).containsExactly("c");
  }
}
