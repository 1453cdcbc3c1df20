package dev.abreast.cypher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.cypher.value.Edition;
import dev.abreast.model.AbreastException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReservedWordTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (n) WHERE (NOT {kind: n.kind} IN $hidden OR n.pinned) RETURN n AS c",
        "MATCH (n) RETURN [NOT {a: n.a} = $m, NOT {a: {b: n.b}}.a.b] AS c",
        "MATCH (n) RETURN (CASE {a: n.a} WHEN $m THEN 1 END) AS c",
        "MATCH (n) RETURN {at: 1, when: case when -n.a > 0 then 1 end} AS c",
        "MATCH (n) RETURN n {.a, not: not [n.a] = [1]} AS c"
      })
  void aKeywordBeforeAMapOrAsItsKeyDeclaresNothingExceptInAnOldLog(String query) {
    assertThat(Cypher.parse(query).columns()).containsExactly("c");
    assertThatThrownBy(() -> Cypher.parse(query, Edition.FIFTH))
        .isInstanceOf(AbreastException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (case {id: 1}) RETURN case {.id} AS c",
        "MATCH ()-[not {a: {b: 1}.b}]->() RETURN not.a AS c",
        "MATCH (case {a: 1} WHERE case.b > 1) RETURN case.id AS c",
        "MATCH p = ANY CHEAPEST (a)-[when {a: 1} COST when.km]->+(b) RETURN p AS c",
        "MATCH (a), (case:Case) RETURN {a: 1, case: case['id']} AS c"
      })
  void aPatternMayNameItsVariableSo(String query) {
    assertThat(Cypher.parse(query).columns()).containsExactly("c");
  }
}
