package dev.abreast.cypher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.value.Edition;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PermissionTest {
  /**
   * The last two conditions of the last MATCH, and whether the second is tested before the first.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          ME-->(d) MATCH (d)<--(l) WHERE NOT (d)-[*1..3]->(l) AND l.price > $least @ true
          ME-->(d)<--(l) WHERE COUNT { (d)<--(k) WHERE k.n < l.n } > 10 AND l.late @ true
          (l {carrier: $auth.carrier})-->(d) WHERE (l)-[*1..3]->(d) AND d.open @ true
          ME-->(d)<--(l) WHERE EXISTS { (:User {id: $auth.sub})-->(l) } AND l.late @ false
          (l) WHERE EXISTS { ME-->(l) } AND l.late @ true
          (l) WHERE EXISTS { ME-->(l) } AND l.paid IS NULL @ true
          (l) WHERE EXISTS { ME-->(l) } AND l.late = $late @ false
          (l {id: $id}) WHERE EXISTS { ME-->(l) } AND l.late @ false
          ME, (l) WHERE (u)-->(l) AND l.price > $least @ false
          ME WITH u, coalesce($least, u.least) AS least MATCH (l) WHERE l.price > least AND (u)-->(l) @ true
          """)
  void aSubqueryGoesFirstOnlyWhereItMayBeThePermission(String text, boolean isSecondFirst) {
    String query = "MATCH " + text.replace("ME", "(u:User {id: $auth.sub})") + " RETURN l";
    Clause.Match match =
        Cypher.parse(query, Edition.FIFTH).shape().clauses().stream()
            .filter(Clause.Match.class::isInstance)
            .map(Clause.Match.class::cast)
            .toList()
            .getLast();
    List<Expr> conditions = match.conditions();
    Permission permission = Permission.of(match, Edition.FIFTH);
    int first = permission.rank(conditions.get(conditions.size() - 2));
    assertThat(permission.rank(conditions.getLast()) < first).isEqualTo(isSecondFirst);
  }
}
