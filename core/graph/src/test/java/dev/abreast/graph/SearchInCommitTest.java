package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Member;
import dev.abreast.transaction.Program;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchInCommitTest {
  @ParameterizedTest
  @CsvSource({
    "MATCH (a:A)-[*]->(b) RETURN DISTINCT b, false",
    "MATCH (a:A) WHERE (a)-[*]->(:B) RETURN a, false",
    "MATCH (a:A)-->(b) RETURN shortestPath((a)-[*..3]-(b)), false",
    "MATCH (a:A)-[*]->(b) SET b.seen = true, true",
    "MATCH p = ANY SHORTEST (a:A)-->+(b) DETACH DELETE p, true"
  })
  void aGuardOrAWriteThatSearchesIsRefused(String query, boolean mayWrite) {
    assertThatThrownBy(() -> Program.check(new Member(query), mayWrite))
        .isInstanceOf(AbreastException.class)
        .hasMessageContaining("a commit cannot search");
  }
}
