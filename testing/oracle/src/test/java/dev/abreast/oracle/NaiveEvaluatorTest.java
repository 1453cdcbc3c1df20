package dev.abreast.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules that the TCK leaves open, and the Cypher that is newer than it. */
final class NaiveEvaluatorTest {
  private static final VertexId A = new VertexId("T", "a");
  private static final VertexId B = new VertexId("T", "b");
  private static final VertexId C = new VertexId("U", "c");

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '"',
      textBlock =
          """
          UNWIND [1.0, 2.0, 1] AS x RETURN x, count(*)                         @ [[1, 2], [2.0, 1]]
          RETURN 1.0 AS x UNION RETURN 1 AS x UNION RETURN 'a' AS x            @ [[1], [a]]
          UNWIND [[1.0, 'a'], [1, 'b']] AS p RETURN p[0], p[1] ORDER BY 0      @ [[1, b], [1.0, a]]
          UNWIND [[1.0, 'a'], [1, 'b']] AS p RETURN p[1] ORDER BY p[0], p[1]   @ [[a], [b]]
          UNWIND [3, 1, 2] AS x WITH x LIMIT 2 RETURN x                        @ [[3], [1]]
          UNWIND [3, 1, 2] AS x WITH x ORDER BY x DESC RETURN x % 3 LIMIT 2    @ [[0], [2]]
          UNWIND [3, 1, 2] AS x WITH x ORDER BY x DESC UNWIND [0] AS y RETURN x @ [[3], [2], [1]]
          MATCH (n) RETURN collect(-n.v), collect(n.v)                         @ [[[-2, -1, 0], [2, 1, 0]]]
          MATCH (n) RETURN percentileDisc(-n.v, 1.0), collect(n.v)             @ [[0, [0, 1, 2]]]
          UNWIND [3, 1, 2] AS x WITH x ORDER BY x % 2 DESC RETURN collect(x)   @ [[[1, 3, 2]]]
          UNWIND [1e16, 1.0, -1e16] AS x RETURN sum(x), sum(DISTINCT abs(x))   @ [[1.0, 1.0E16]]
          UNWIND [2, 4, 4, 6] AS x RETURN stDevP(x) > 1.41, percentileCont(x, 0.5) @ [[true, 4.0]]
          UNWIND [1, 1, 2] AS x RETURN x + 1 AS y, COUNT(*) ORDER BY count(*), x + 1 @ [[3, 1], [2, 2]]
          UNWIND [1, 2, 3] AS x WITH DISTINCT x + 1 AS x WHERE x + 1 = 3 RETURN x @ [[2]]
          UNWIND [1, 2, 3] AS x WITH x * 2 AS x, count(*) AS c WHERE x * 2 = 4 RETURN x @ [[2]]
          MATCH (a)-->(b) WITH DISTINCT a.v AS k, b AS a WHERE a.v = 1 RETURN k, a.v @ [[0, 1]]
          UNWIND [1, 2, 3] AS x RETURN DISTINCT -x AS x ORDER BY -x            @ [[-1], [-2], [-3]]
          UNWIND [1, 2, 2] AS x RETURN x AS k, sum(x) AS x ORDER BY sum(x) DESC @ [[2, 4], [1, 1]]
          RETURN toInteger('9007199254740993.9'), toInteger('-9223372036854775809') @ [[9007199254740993, null]]
          MATCH (n) WHERE 1 / n.v = 1 AND n.v <> 0 RETURN n.id                 @ [[b]]
          MATCH (n) WHERE 1 / n.v = 1 AND n.none = 1 RETURN n.id               @ []
          MATCH (n)<--() WHERE 1 / n.v = 1 RETURN n.id                         @ [[b]]
          MATCH (n) WHERE 1 / n.v = 1 RETURN n.id                              @ division by zero
          MATCH (n) RETURN 1 / n.v ORDER BY n.v DESC LIMIT 1                   @ division by zero
          UNWIND [0, 'x'] AS v RETURN 1 / v                                    @ cannot apply / to an integer and a string
          UNWIND [0, 'x'] AS v WITH v, 1 / 0 AS w RETURN 1 / v                 @ division by zero
          RETURN 1 / 0 = 1 OR true, false AND 1 / 0 = 1, coalesce(1, 1 / 0)    @ [[true, false, 1]]
          MATCH (n:T) CALL (n) { MATCH (n)-->(m) RETURN m ORDER BY m.v DESC LIMIT 1 } RETURN n.id, m.id @ [[a, c], [b, c]]
          MATCH (n) CALL { WITH n MATCH (n)-->(m) RETURN count(m) AS c } RETURN n.id, c @ [[a, 2], [b, 1], [c, 0]]
          MATCH (n:U) OPTIONAL CALL (n) { MATCH (n)-->() RETURN n AS m } RETURN m @ [[null]]
          MATCH (n:U) OPTIONAL MATCH p = (n) WHERE false RETURN p              @ [[null]]
          MATCH (n) RETURN COUNT { (n)--() }, COLLECT { MATCH (n)-->(m) RETURN m.v ORDER BY m.v DESC } LIMIT 1 @ [[2, []]]
          MATCH p = ({id: 'a'})-[:R]->{1,2}(m WHERE m:U) WHERE length(p) = 2 RETURN [x IN nodes(p) WHERE x:T|V | x.id] @ [[[a, b]]]
          MATCH (n:!T) WITH n, 1 AS one RETURN n {.id, .*, one}, properties(n) @ [[{id=c, one=1, v=2}, {id=c, v=2}]]
          WITH 5 AS a, 2 AS b RETURN (a)-(b), (a)<-(b), [a IN [5], b]          @ [[3, false, [true, 2]]]
          WITH 1 AS end, 2 AS count, 3 AS load RETURN CASE end WHEN 0, 1 THEN count + load END @ [[5]]
          RETURN size('a🚚'), substring('🚚ab', 1, 1), reverse('a🚚'), split('a,,', ',') @ [[2, a, 🚚a, [a, , ]]]
          RETURN round(-2.5), round(2.345, 2), toInteger('1e3'), toFloat('1f'), nullIf(1, 1) @ [[-2.0, 2.35, 1000, null, null]]
          RETURN 'a1' =~ '(?i)A\\d', 'x' || 1, timestamp()                     @ [[true, x1, 77]]
          RETURN -9223372036854775808 / -1                                     @ integer overflow
          """)
  void answers(String query, String expected) {
    MemberResult result = evaluate(query);
    assertThat(result instanceof Rows rows ? rows.rows().toString() : ((Failure) result).message())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "range(0, 9223372036854775807)",
        "reduce(s = 'ab', i IN range(1, 60) | s + s)",
        "reduce(s = 'aa', i IN range(1, 9) | replace(s, 'a', s))",
        "reduce(l = [1], i IN range(1, 60) | l + l)",
        "reduce(l = [], i IN range(1, 60) | [l, l])",
        "reduce(m = {}, i IN range(1, 100000) | {m: m})",
        "'a' =~ '((a{1000}){1000}){1000}'",
        "'a' =~ '((a{1000})?{1000})*{1000}'",
        "'a' =~ reduce(s = '(', i IN range(1, 16) | s + s)"
      })
  void valuesCannotGrowWithoutBound(String expression) {
    assertThat(((Failure) evaluate("RETURN " + expression)).message())
        .containsPattern("too large|bad regular");
  }

  @Test
  void searchesThatWouldBacktrackStillEnd() {
    String query =
        """
        WITH reduce(s = 'a', i IN range(1, 20) | s + s) AS s
        RETURN s =~ '(a|aa)+b', s + s CONTAINS s + 'b'
        """;
    assertThat(((Rows) evaluate(query)).rows()).containsExactly(List.of(false, false));
  }

  private static MemberResult evaluate(String query) {
    NaiveStore store = new NaiveStore();
    store.apply(77, Commit.of(put(A, 0), put(B, 1), put(C, 2), link(A, B), link(A, C), link(B, C)));
    return NaiveEvaluator.evaluate(new Member(query), store.newest());
  }

  private static Change put(VertexId vertex, long value) {
    return new Change.Put(vertex, Update.setting(Map.of("v", value)));
  }

  private static Change link(VertexId from, VertexId to) {
    return new Change.Link(new EdgeId(from, "R", to), Update.NONE);
  }
}
