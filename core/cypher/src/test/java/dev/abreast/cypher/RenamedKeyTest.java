package dev.abreast.cypher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.cypher.value.Edition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the old name of a grouping key may stand. */
final class RenamedKeyTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH DISTINCT n AS c WHERE EXISTS { (c)<--(n:Invoice) } RETURN c",
        "WITH DISTINCT n AS c WHERE EXISTS { MATCH (c)--(x) WITH x MATCH (x)--(n) } RETURN c",
        "WITH DISTINCT n AS c WHERE EXISTS { CALL (*) { MATCH (n) RETURN 1 AS x } } RETURN c",
        "WITH DISTINCT n AS c WHERE EXISTS { CALL { WITH * MATCH (n) RETURN 1 AS x } } RETURN c",
        "WITH n AS c, count(*) AS k ORDER BY COUNT { (c)<--(n) } RETURN c",
        "RETURN DISTINCT n AS c ORDER BY [(c)<--(n) | n.id]"
      })
  void aPatternThatCouldMeanANewVariableIsRefusedExceptInAnOldLog(String rest) {
    String query = "MATCH (n) " + rest;
    assertThatThrownBy(() -> Cypher.parse(query)).hasMessageContaining("`n` has been renamed");
    assertThat(Cypher.parse(query, Edition.FIFTH).columns()).containsExactly("c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RETURN DISTINCT n AS c ORDER BY n.name",
        "WITH DISTINCT n AS c WHERE (n)-->() RETURN c",
        "WITH DISTINCT n AS c WHERE EXISTS { (:Invoice {to: n.id}) } RETURN c",
        "WITH DISTINCT n AS c, n WHERE EXISTS { (n)-->() } RETURN c",
        "WITH DISTINCT n AS c WHERE any(n IN [c] WHERE EXISTS { MATCH (n)-->() }) RETURN c",
        "WITH DISTINCT n AS c MATCH (c)--(n) RETURN c",
        "WITH n AS c WHERE EXISTS { (n)-->() } RETURN c",
        "CALL (n) { WITH DISTINCT n AS c WHERE EXISTS { (n)-->() } RETURN c } RETURN c"
      })
  void aUseWithOneMeaningIsAccepted(String rest) {
    assertThat(Cypher.parse("MATCH (n) " + rest).columns()).containsExactly("c");
  }
}
