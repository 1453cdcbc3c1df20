package dev.abreast.cypher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.check.Reachability;
import dev.abreast.cypher.syntax.QueryLimits;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.time.LocalDate;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a user reads when a query is refused. */
final class RefusalTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '~',
      textBlock =
          """
          MATCH (n RETURN n                        @ column 10: unexpected `RETURN`
          MATCH (n) RETRUN n                       @ column 11: unexpected `RETRUN`
          MATCH (n) WHERE RETURN n                 @ column 17: unexpected `RETURN`; expected an expression
          MATCH (n)                                @ column 1: a RETURN must follow
          MATCH (a)-[:R]>(b) RETURN a              @ column 15: unexpected `>`; expected '-'
          SELECT * FROM trucks                     @ column 1: unexpected `SELECT`; expected MATCH
          RETURN 1; RETURN 2                       @ column 11: unexpected `RETURN`
          RETURN 'open                             @ column 8: this quote is never closed
          RETURN 1 /* open                         @ column 10: this comment is never closed
          RETURN “x”                               @ column 8: a curly quote
          RETURN 1 ? 2                             @ column 10: unexpected character '?'
          RETURN 12ab                              @ column 8: `12ab` is not a number
          RETURN 9223372036854775808               @ does not fit a 64-bit integer
          MATCH (a) RETURN shortestPath((a)-[*]->(:B)) @ needs both ends known
          RETURN 017                               @ an octal one starts with 0o
          RETURN '\\u12'                           @ a Unicode escape needs
          MATCH (n) RETURN m                       @ column 18: `m` is not defined
          MATCH (n) WITH n.x AS x RETURN n         @ column 32: `n` is not defined
          MATCH (n) WITH n.x RETURN 1              @ column 16: this expression needs a name
          MATCH (n) RETURN n.x + count(*)          @ `n` is not defined here: only what is projected
          MATCH (n) WHERE count(*) > 1 RETURN n    @ column 17: `count()` cannot be used here
          RETURN 1 AS a, 2 AS a                    @ two columns are named `a`
          RETURN size(1)                           @ size() needs a list or a string, but gets an integer
          RETURN left('a')                         @ `left()` takes 2 arguments
          RETURN nope(1)                           @ there is no function `nope()`
          MATCH ()-[r]->() MATCH (r) RETURN r      @ needs a vertex, but gets an edge
          MATCH (a) WHERE (a)-->(b) RETURN a       @ write EXISTS { pattern }
          RETURN normalize('a', 'NFC')             @ without quotes
          MATCH (a) CALL { RETURN a AS b } RETURN b @ `a` is not defined
          MATCH (a) CALL (a) { RETURN a } RETURN a @ `a` is already defined
          RETURN 1 AS a UNION RETURN 1 AS b        @ must return the same columns
          RETURN date() = '2027-01-05'             @ cannot compare a date with a string
          WITH date() AS d RETURN 5 > d            @ cannot compare a date with an integer
          RETURN date() < datetime()               @ cannot compare a date with a datetime
          RETURN datetime() > timestamp() - 5      @ cannot compare a datetime with an integer
          RETURN date() IN ['2027-01-05']          @ cannot compare a date with a string
          RETURN date() STARTS WITH '2027'         @ STARTS WITH needs a string, but gets a date
          RETURN date().year = date()              @ cannot compare a date with
          RETURN $d > duration('P1D')              @ > cannot compare a duration; add it to a time
          RETURN date() + 1                        @ use a duration
          RETURN date() - date()                   @ use duration.between()
          RETURN date('2027-02-30')                @ column 8: date(): the day must be from 1 to 28
          RETURN date('5/1/2027')                  @ '5/1/2027' is no date, which looks like '2027-01-05'
          RETURN date({timezone: 'Berlin'})        @ there is no time zone 'Berlin'
          RETURN date({year: 2027, mnth: 1})       @ the field 'mnth' is unknown
          RETURN point({latitude: 91, longitude: 0}) @ a latitude is from -90 to 90
          RETURN 1 LIMIT -1                        @ LIMIT needs an integer that is not negative, but got -1
          """)
  void aFaultIsNamedWithItsPlace(String query, String message) {
    assertRefused(query, ErrorCode.BAD_QUERY, message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '~',
      textBlock =
          """
          CREATE (n)                                          @ write with a commit
          MATCH (n) set n.x = 1                               @ SET is not supported
          MATCH (n) WITH n DETACH DELETE n                    @ DETACH is not supported
          LOAD CSV FROM 'f' AS l RETURN l                     @ abreast import
          MATCH (a)-[*]->(b)-[:R*]->(c) RETURN DISTINCT c     @ a MATCH of its own
          MATCH (a)-[*33..]->(b) RETURN DISTINCT b            @ more than 32 edges
          MATCH p = SHORTEST 1 (a)-->+(b)-->(c) RETURN p      @ repeats one edge
          MATCH p = SHORTEST 2 GROUPS (a)-->+(b) RETURN p     @ use ANY SHORTEST
          MATCH p = shortestPath((a)-[*]-(b)) WHERE length(p) > 1 RETURN p @ hold for each step
          MATCH ((a)-->(b)){1,3} RETURN a                     @ quantified path patterns
          MATCH (x) ((a)-->()-->(b)){1,3} (y) RETURN a        @ quantified path patterns
          MATCH (x) ((a)--(b) WHERE a.n < b.n)+ (y) RETURN a  @ its edge has a direction
          RETURN rand()                                       @ as a parameter
          CALL db.labels()                                    @ procedures
          RETURN apoc.coll.sum([1])                           @ column 8: functions in a namespace
          RETURN 1 IS :: LIST<INTEGER>                        @ one plain type
          RETURN 1 IS :: INTEGER | FLOAT                      @ one plain type
          RETURN 1 IS :: NUMBER                               @ one plain type
          RETURN CASE 4 WHEN > 3 THEN 1 END                   @ both its sides
          MATCH (n:%) RETURN n                                @ leave it out
          MATCH (n IS Truck) RETURN n                         @ use a colon
          MATCH ANY (a)-->+(b) RETURN b                       @ SHORTEST or CHEAPEST
          MATCH (n) ORDER BY n.id RETURN n                    @ WITH *
          EXPLAIN RETURN 1                                    @ abreast explain
          """)
  void whatIsLeftOutIsRefusedWithAWayOut(String query, String message) {
    assertRefused(query, ErrorCode.UNSUPPORTED, message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[(c)-->(m) | m.id]",
        "COUNT { (c)-->() }",
        "CASE WHEN (c)-->() THEN 1 END",
        "COUNT { MATCH (x) WITH x MATCH (x)-[r]->() }",
        "COUNT { CALL (*) { MATCH (c) RETURN 1 AS one } }",
        "COUNT { MATCH (x) CALL { WITH * MATCH (c) RETURN 1 AS one } }",
        "COUNT { MATCH (x) RETURN count(*) + COUNT { (c)-->() } }"
      })
  void besideAnAggregateNoPatternTakesAnUngroupedVariableForANewOne(String subquery) {
    assertRefused(
        "MATCH (c)-[r]->(o) RETURN c.id, [count(o), " + subquery + "]",
        ErrorCode.BAD_QUERY,
        "only what is projected outlives an aggregate");
  }

  @Test
  void aConditionInAnEndThatCannotSteerTheSearchIsRefused() {
    assertRefused(
        "MATCH ANY SHORTEST (a)-[r]->+(b WHERE size(r) > 2) RETURN b",
        ErrorCode.UNSUPPORTED,
        "must hold for each step");
  }

  @Test
  void linesAreCountedWhateverEndsThem() {
    assertRefused(
        "\uFEFFMATCH (n)\r\n// 🚚\r\nRETURN '🚚', m", ErrorCode.BAD_QUERY, "line 3, column 13");
  }

  @Test
  void parametersAreCheckedWhenBound() {
    Query query = Cypher.parse("RETURN $a LIMIT $n");
    assertThatThrownBy(() -> query.arguments(Map.of("n", 1L)))
        .hasMessage("line 1, column 8: no value is given for the parameter `$a`");
    assertThatThrownBy(() -> query.arguments(Map.of("a", 1L, "n", "3")))
        .hasMessageContaining("LIMIT needs an integer that is not negative, but got a string");
  }

  @Test
  void aParameterThatIsComparedWithADateMustBeOne() {
    Query query = Cypher.parse("RETURN $day < date()");
    assertThat(query.arguments(Map.of("day", LocalDate.EPOCH))).hasSize(1);
    assertThatThrownBy(() -> query.arguments(Map.of("day", "2027-01-05")))
        .hasMessageContaining("cannot compare a date with a string");
  }

  static Stream<String> oversized() {
    int n = 10_000;
    return Stream.of(
        "RETURN " + " ".repeat(QueryLimits.TEXT_CHARS) + "1",
        "RETURN " + "(".repeat(n) + "1" + ")".repeat(n),
        "RETURN " + "[".repeat(n),
        "RETURN " + "{a:".repeat(n),
        "RETURN " + "CASE ".repeat(n),
        "RETURN " + "NOT ".repeat(n) + "true",
        "RETURN " + "-".repeat(n) + "1",
        "RETURN 1" + "+1".repeat(n),
        "RETURN true" + " XOR true".repeat(n),
        "RETURN $a" + ".b".repeat(n),
        "RETURN $a" + " IS NULL".repeat(n),
        "RETURN $a" + " OR $a".repeat(n),
        "RETURN coalesce(1" + ",1".repeat(3 * n) + ")",
        "RETURN [1, " + "[".repeat(60) + "]".repeat(61),
        "RETURN " + "1 < (".repeat(45) + "1" + ") < 2".repeat(45),
        "RETURN " + "nullIf(".repeat(45) + "1" + ", 2)".repeat(45),
        "RETURN " + "1 < (".repeat(45) + "'" + "x".repeat(n) + "'" + ") < 2".repeat(45),
        "RETURN " + "CASE 1 WHEN 1, 2 THEN ".repeat(45) + "1" + " END".repeat(45),
        "CALL {".repeat(n),
        "MATCH (n:" + "(".repeat(n),
        "MATCH ()" + "--()".repeat(n) + " RETURN 1",
        "MATCH ()" + ",()".repeat(n) + " RETURN 1",
        "WITH 1 AS a ".repeat(n) + "RETURN a",
        "RETURN 1" + " UNION RETURN 1".repeat(n));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("oversized")
  void hugeOrDeepTextIsRefused(String query) {
    assertRefused(query, ErrorCode.TOO_LARGE, "the query has more than");
  }

  /** A test of a path's vertices is made of its start and of each step, so each level doubles. */
  @ParameterizedTest
  @ValueSource(strings = {"shortestPath((n)-[:R*]->(:Stop))", "(n)-[:R*]->(:Stop)"})
  void testsOfPathsInsideOneAnotherAreRefusedOnceTheyGrowTooLarge(String path) {
    assertThat(Cypher.parse(nestedPathTests(path, 6) + " RETURN n").columns()).hasSize(1);

    String match = nestedPathTests(path, 13);
    assertRefused(match + " RETURN n", ErrorCode.TOO_LARGE, "tests of nodes()");
    assertThatThrownBy(() -> Cypher.parseWriting(match + " SET n.seen = true"))
        .hasMessageContaining("tests of nodes()");
    // A node tries the older editions on a commit that the newest refuses.
    for (Edition edition : Edition.values()) {
      assertThatThrownBy(() -> Cypher.parse(match + " RETURN n", edition))
          .hasMessageContaining("tests of nodes()");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE p = (:A), (p:B)", "CREATE p = (:A), (:B)-[p:R]->(:C)"})
  void aNewPathsNameIsTakenExceptInOldLogs(String statement) {
    assertThatThrownBy(() -> Cypher.parseWriting(statement))
        .hasMessageContaining("`p` is already defined");
    assertThat(Cypher.parseWriting(statement, Edition.FIFTH).reads().columns()).isEmpty();
  }

  @Test
  void aChainThatNeedsNoSearchGetsNoneThatWouldGrowTooLarge() {
    Block query = Cypher.parse(nestedPathTests("(n)-[:R*1..9]->()", 15) + " RETURN n").shape();

    Block searched = Reachability.rewrite(query, (_, _) -> true);

    assertThat(Parts.of(searched).count()).isLessThan(100_000);
  }

  private static String nestedPathTests(String path, int levels) {
    String test = "n.open";
    for (int i = 0; i < levels; i++) {
      test =
          "EXISTS { MATCH p%d = %s WHERE all(v%d IN nodes(p%d) WHERE v%d.open AND %s) }"
              .formatted(i, path, i, i, i, test);
    }
    return "MATCH (n:Stop) WHERE " + test;
  }

  @Test
  void aRowCountCannotTakeUnboundedWork() {
    String list = "range(1, 2000000)";
    Query query =
        Cypher.parse("RETURN 1 LIMIT size(" + (list + " + (").repeat(40) + list + ")".repeat(41));

    assertThat(catchThrowableOfType(AbreastException.class, () -> query.arguments(Map.of())))
        .hasMessageContaining("LIMIT: this takes too much work");
  }

  private static void assertRefused(String query, ErrorCode code, String message) {
    AbreastException refusal =
        catchThrowableOfType(AbreastException.class, () -> Cypher.parse(query));
    assertThat(refusal).hasMessageStartingWith("line ").hasMessageContaining(message);
    assertThat(refusal.code()).isEqualTo(code);
  }
}
