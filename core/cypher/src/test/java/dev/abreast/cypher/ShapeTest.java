package dev.abreast.cypher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr.Variable;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ShapeTest {
  @Test
  void queriesThatDifferOnlyInLiteralsAndLayoutShareAShape() {
    Query a =
        Cypher.parse("MATCH (t:Truck {id: 7}) WHERE t.s IN ['a', 'b'] RETURN t.n + 7 LIMIT 7");
    Query b =
        Cypher.parse("match (t:Truck{id:$id}) /* x */ where t.s in [] return t.n+-1.5 limit 2;");

    assertThat(a.shape()).isEqualTo(b.shape());
    assertThat(a.arguments(Map.of())).containsExactly(7L, List.of("a", "b"), 7L, 7L);
    assertThat(b.arguments(Map.of("id", 3))).containsExactly(3L, List.of(), -1.5, 2L);
  }

  @Test
  void aColumnKeepsTheTextThatItWasWrittenWith() {
    Query query =
        Cypher.parse("WITH 1 AS `a b` RETURN `a b`, '🚚' +  'x', 1 AS `x``y`, 2 AS order");
    assertThat(query.columns()).containsExactly("a b", "'🚚' +  'x'", "x`y", "order");
  }

  @Test
  void aLongInlineListIsOneParameter() {
    String ids =
        IntStream.range(0, 30_000).mapToObj(Integer::toString).collect(Collectors.joining(","));
    assertThat(Cypher.parse("MATCH (t) WHERE t.id IN [" + ids + "] RETURN t").arguments(Map.of()))
        .hasSize(1);
  }

  @Test
  void aLongListOfConstantsReadsLikeAShortOne() {
    String element = "{a: -1, match: ['x', null, -2.5], c: {}}, true";
    List<?> one = (List<?>) Cypher.parse("RETURN [" + element + "]").arguments(Map.of()).getFirst();
    Query many = Cypher.parse("RETURN [" + (element + ", ").repeat(4999) + element + "]");

    assertThat(many.arguments(Map.of()))
        .containsExactly(Collections.nCopies(5000, one).stream().flatMap(List::stream).toList());
  }

  @Test
  void theConjunctsOfAMatchAreSeparateConditions() {
    Block shape =
        Cypher.parse("MATCH (a {x: 1}) WHERE (a.y AND 0 < a.z < 9) AND a.w RETURN a").shape();
    assertThat(((Clause.Match) shape.clauses().getFirst()).conditions()).hasSize(5);
  }

  @Test
  void aSubqueryImportsOnlyWhatItReads() {
    Block shape =
        Cypher.parse("MATCH (a), (b), (c) CALL (*) { RETURN EXISTS { (b)-->() } AS x } RETURN x")
            .shape();
    assertThat(((Clause.Apply) shape.clauses().get(1)).body().imports())
        .extracting(Variable::name)
        .containsExactly("b");
  }
}
