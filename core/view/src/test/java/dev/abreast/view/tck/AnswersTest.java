package dev.abreast.view.tck;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.view.ThreeWays;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Answers that the checker alone decides, so that no comparison with the naive evaluator can tell
 * whether they are right. Each is worked out by running the clauses in turn on a list of rows.
 */
final class AnswersTest {
  private static final Setup GRAPH =
      new Setup(
          List.of(
              """
              CREATE (a:Crew {id: 1, score: 10, tags: ['z', 'a']}), (b:Crew {id: 2, score: 50, tags: ['m', 'z', 'b']}),
                (c:Crew {id: 3, score: 90}), (x:Boat {id: 1, knots: 4}), (y:Boat {id: 2, knots: 9}), (:`a:b` {id: "it's"}),
                (a)-[:SAILS]->(x), (b)-[:SAILS]->(x), (b)-[:SAILS]->(y), (c)-[:SAILS]->(y), (c)-[:SAILS]->(x)
              """));

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '~',
      textBlock =
          """
          MATCH (c:Crew)-->() WITH c ORDER BY c.score DESC WITH DISTINCT c LIMIT 2 RETURN c.id @ [3, 2]
          MATCH (c:Crew)-->(b) WITH c, b ORDER BY c.score DESC, b.knots DESC RETURN DISTINCT b.id @ [2, 1]
          MATCH (c:Crew)-->(b) WITH c, b ORDER BY c.score DESC RETURN c.id, count(b) LIMIT 2 @ [3, 2]
          MATCH (c:Crew) WITH c ORDER BY c.score DESC LIMIT 2 OPTIONAL MATCH (c)-->(b {id: 2}) RETURN c.id @ [3, 2]
          MATCH (c:Crew) WITH c ORDER BY c.score DESC MATCH (c)-->(b) RETURN c.id @ [3, 3, 2, 2, 1]
          MATCH (c:Crew) WITH c ORDER BY c.score DESC MATCH (c)-->(b) RETURN collect(DISTINCT c.id) @ [[3, 2, 1]]
          MATCH (c:Crew) WITH c ORDER BY c.score DESC WITH collect(c) AS cs UNWIND cs AS c RETURN c.id LIMIT 1 @ [3]
          MATCH (c:Crew) WITH c ORDER BY c.score DESC WITH c LIMIT 2 WITH c SKIP 1 RETURN collect(c.id) @ [[2]]
          MATCH (c:Crew) WITH c ORDER BY c.tags DESC RETURN DISTINCT c.id @ [3, 1, 2]
          MATCH p = (:Crew {id: 2})-->(b) WHERE EXISTS { MATCH (d:Crew) WITH p, count(d) AS n WITH p, n WHERE n > length(p) + b.id } RETURN b.id @ [1]
          MATCH p = (:Crew {id: 2})-->(b) WHERE EXISTS { CALL { WITH * WITH DISTINCT * RETURN last(nodes(p)).knots AS n } WITH n WHERE n = 9 } RETURN b.id @ [2]
          MATCH p = (:Crew {id: 2})-->(b) WHERE EXISTS { CALL { WITH * WITH * LIMIT 1 RETURN last(nodes(p)).knots AS n } WITH n WHERE n = 4 } RETURN b.id @ [1]
          UNWIND [3, 1, 2, 1] AS x RETURN collect(x) @ [[3, 1, 2, 1]]
          UNWIND [3, 1, 3, 2, 1] AS x RETURN DISTINCT x @ [3, 1, 2]
          UNWIND [2, 2] AS x UNWIND [9, 8] AS y RETURN y @ [9, 8, 9, 8]
          UNWIND [3, 1, 2] AS i MATCH (c:Crew {id: i})-->(b) RETURN i, count(b) @ [3, 1, 2]
          UNWIND [3, 1, 2] AS x WITH x WHERE x <> 1 RETURN x ORDER BY x % 1 @ [2, 3]
          MATCH (c:Crew) UNWIND c.tags AS t RETURN t @ ['z', 'a', 'm', 'z', 'b']
          MATCH (c:Crew) UNWIND c.tags AS t RETURN DISTINCT t @ ['z', 'a', 'm', 'b']
          MATCH (c:Crew) UNWIND c.tags AS t RETURN t, count(*) @ ['a', 'b', 'm', 'z']
          MATCH (c:Crew {id: 2}) UNWIND c.tags AS t RETURN t, count(*) @ ['m', 'z', 'b']
          MATCH (c:Crew) WITH c ORDER BY c.score DESC CALL (c) { RETURN c.id AS i } RETURN i @ [3, 2, 1]
          CALL () { MATCH (c:Crew) RETURN c ORDER BY c.score DESC } RETURN c.id LIMIT 2 @ [3, 2]
          MATCH (c:Crew) CALL (c) { MATCH (c)-->(b) RETURN b ORDER BY b.knots DESC } RETURN collect(b.id), c.id @ [[1], [2, 1], [2, 1]]
          CALL () { MATCH (c:Crew {id: 2}) RETURN c.tags AS tags } UNWIND tags AS t RETURN t, count(*) @ ['m', 'z', 'b']
          RETURN COLLECT { UNWIND [2, 1] AS x RETURN x } @ [[2, 1]]
          RETURN 2 AS x UNION ALL RETURN 1 AS x @ [2, 1]
          MATCH (b:Boat) RETURN b.id AS x ORDER BY x DESC UNION UNWIND [7, 2, 5] AS x RETURN x @ [2, 1, 7, 5]
          """)
  void rowsKeepTheirOrder(String query, String firstColumn) {
    check(query, firstColumn);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '~',
      textBlock =
          """
          MATCH (b:Boat {id: 1}) RETURN [properties(b), b {.*}, keys(b)] @ [[{id: 1, knots: 4}, {id: 1, knots: 4}, ['id', 'knots']]]
          MATCH (n) WHERE elementId(n) IN ['Boat:2', 'Crew:x', 7] RETURN n.knots @ [9]
          MATCH (n:`a:b`) WITH elementId(n) AS e MATCH (m) WHERE elementId(m) = e RETURN e @ ['`a:b`:\\'it\\'\\'s\\'']
          MATCH (:Crew {id: 1})-[r]->() RETURN left(elementId(r), 22) @ ['Crew:1-SAILS->Boat:1#\\'']
          MATCH (b:Boat {id: 1}) RETURN [x IN [b] WHERE x:Crew|Boat AND (x.id = 1) | x:Crew|Boat] @ [[true]]
          MATCH (b:Boat {id: 1}) RETURN id(b) @ [8942963052055364914]
          MATCH (n) OPTIONAL MATCH (n)-[r]->() RETURN [count(DISTINCT id(n)), count(DISTINCT id(r))] @ [[6, 5]]
          WITH timestamp() AS now MATCH (b:Boat) CALL (b, now) { MATCH (b)<--(c) WITH c, now LIMIT 9 RETURN [count(c), now] AS n } RETURN n @ [[2, 1000], [3, 1000]]
          """)
  void idsAndImportsReadAsExpected(String query, String firstColumn) {
    check(query, firstColumn);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '~',
      textBlock =
          """
          datetime('2027-03-27T12:00[Europe/Berlin]') + duration('P1D') @ '2027-03-28T12:00+02:00[Europe/Berlin]'
          datetime('2027-03-27T12:00[Europe/Berlin]') + duration('PT24H') @ '2027-03-28T13:00+02:00[Europe/Berlin]'
          datetime('2027-03-28T02:30[Europe/Berlin]') @ '2027-03-28T03:30+02:00[Europe/Berlin]'
          datetime('2027-10-31T02:30[Europe/Berlin]').offset @ '+02:00'
          datetime.truncate('hour', datetime('2027-10-31T02:30+01:00[Europe/Berlin]')).offset @ '+01:00'
          datetime.truncate('day', datetime('2027-10-31T12:00[Atlantic/Azores]')) @ '2027-10-31T00:00Z[Atlantic/Azores]'
          datetime.truncate('month', datetime('2026-11-20T12:00[America/Havana]')).offset @ '-04:00'
          datetime.truncate('millennium', datetime('1999-01-01T12:00[Europe/Berlin]')).year @ 1000
          time.truncate('day', datetime('2027-10-31T12:00[Atlantic/Azores]')) @ '00:00-01:00'
          datetime({epochMillis: -1, timezone: 'Asia/Kathmandu'}) @ '1970-01-01T05:29:59.999+05:30[Asia/Kathmandu]'
          [date(), datetime.statement('-01:00'), date.truncate('week')] @ ['1970-01-01', '1969-12-31T23:00:01-01:00', '1969-12-29']
          duration('P1D') / 3 @ 'PT8H'
          -duration('P1MT0.5S') @ 'P-1MT-0.5S'
          COLLECT { UNWIND [duration('P1D'), duration('PT1H')] AS d RETURN [sum(d), avg(d), min(d)] } @ [['P1DT1H', 'PT12H30M', 'PT1H']]
          point.distance(point({x: 0, y: 0}), point({x: 3, y: 4})) @ 5.0
          round(point.distance(point({latitude: 0, longitude: 179.5}), point({latitude: 0, longitude: -179.5}))) @ 111320.0
          round(point.distance(point({latitude: 89.5, longitude: 0}), point({latitude: 89.5, longitude: 180}))) @ 111320.0
          point.distance(point({x: 0, y: 0}), point({latitude: 0, longitude: 0})) @ null
          [x IN [179, -179, 0] | point.withinBBox(point({latitude: 1, longitude: x}), point({latitude: 0, longitude: 170}), point({latitude: 2, longitude: -170}))] @ [true, true, false]
          [p IN [point({x: 190, y: 2, z: 3, crs: 'WGS-84-3D'})] | [p.longitude, p.latitude, p.height, p.srid]] @ [[-170.0, 2.0, 3.0, 4979]]
          point({latitude: null, longitude: 1}) @ null
          """)
  void timesAndPointsAreComputedAsInCypher(String expression, String value) {
    check("RETURN " + expression, "[" + value + "]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '~',
      textBlock =
          """
          MATCH (a:Crew)-->(:Boat {id: 1})<--(b) WHERE a < b RETURN [a.id, b.id] @ [[1, 2], [1, 3], [2, 3]]
          MATCH ()-[x]->(:Boat {id: 1})<-[y]-() WHERE x >= y RETURN count(*) @ [3]
          MATCH p = (:Crew {id: 1})-[r]->(b) RETURN [p <= p, [b, 1] < [b, 2], [b] < [startNode(r)], b < r] @ [[true, true, true, null]]
          RETURN [{a: 1} >= {a: 1}, {a: 1} < {a: 2}, {a: 9} < {b: 1}, {a: null} <= {a: null}, {a: 1} < {a: 'x'}] @ [[true, true, true, null, null]]
          MATCH (c:Crew {id: 9}) RETURN [stDev(c.score), stDevP(c.score)] @ [[0.0, 0.0]]
          MATCH (c:Crew {id: 1}) RETURN [stDev(c.score), stDevP(c.score)] @ [[0.0, 0.0]]
          MATCH (c:Crew)-->(b) RETURN [b IN collect(b) WHERE (b)<--({id: 1}) | b.id], c @ [[1], [1], [1]]
          MATCH (c:Crew)-->(b) RETURN count(b) + COUNT { (c)-->() }, c @ [2, 4, 4]
          MATCH (c:Crew)-->(b) WITH c, count(b) AS n WHERE EXISTS { (c)-->(b {id: 2}) } RETURN n @ [2, 2]
          MATCH ANY SHORTEST (:Crew {id: 2})-[r]-+(c:Crew {id: 3} WHERE all(e IN r WHERE endNode(e).id = 2)) RETURN endNode(r[0]).id @ [2]
          MATCH p = ALL SHORTEST (:Crew {id: 2} WHERE none(n IN nodes(p) WHERE n.id = 1))-[r]-+(:Crew {id: 3}) RETURN endNode(r[0]).id @ [2]
          MATCH ANY CHEAPEST (:Crew {id: 2})-[r COST 1]-+(:Crew {id: 3} WHERE all(e IN r WHERE endNode(e).id = 2)) RETURN size(r) @ [2]
          MATCH ANY SHORTEST (:Crew {id: 2})-[r]-+(c:Crew {id: 3}) WHERE all(e IN r WHERE endNode(e).id = 2) RETURN c @ []
          """)
  void comparisonsGroupsAndSearchesMeanWhatTheyDoInNeo4j(String query, String firstColumn) {
    check(query, firstColumn);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "and",
        "as",
        "case",
        "distinct",
        "else",
        "in",
        "is",
        "match",
        "not",
        "or",
        "return",
        "then",
        "union",
        "unwind",
        "when",
        "where",
        "with",
        "xor",
        "order",
        "end",
        "limit",
        "count",
        "call"
      })
  void aKeywordCanNameAVariable(String word) {
    check("WITH [1, 2] AS # RETURN size(#)".replace("#", word), "[2]");
    check(
        "UNWIND [1, 2] AS # WITH # WHERE # > 1 AND # IN [2] RETURN 1 + # ORDER BY # DESC"
            .replace("#", word),
        "[3]");
    check("MATCH (#:Boat) WITH # MATCH (#)<--(c {id: 1}) RETURN #.knots".replace("#", word), "[4]");
    check("MATCH ()-[#:SAILS]->() RETURN count(DISTINCT #)".replace("#", word), "[5]");
    check(
        "RETURN [# IN [1, 2] WHERE NOT # = 1 | CASE WHEN # IS NULL THEN 0 ELSE # END]"
            .replace("#", word),
        "[[2]]");
    check("WITH 1 AS # RETURN # UNION RETURN 2 AS #".replace("#", word), "[1, 2]");
  }

  @Test
  void theRowsOfEachVertexThatASecondLabelAndAnIdFindStayTogether() {
    List<Commit> commits = new ArrayList<>(GRAPH.commits());
    for (String first : List.of("Crew", "Boat")) {
      Update insured = Update.NONE.addingLabels(List.of("Insured"));
      commits.add(Commit.of(new Change.Put(new VertexId(first, 2L), insured)));
    }
    String match = "MATCH (v:Insured {id: 2}) UNWIND [2, 1] AS i ";
    check(match + "RETURN coalesce(v.knots, v.score) + i", "[11, 10, 52, 51]", commits);
    check(match + "RETURN i LIMIT 2", "[2, 1]", commits);
    String tied = "MATCH (v:Insured {id: 2}) WITH -coalesce(v.knots, v.score) AS n ORDER BY n < 0";
    check(tied + " UNWIND [1, 2] AS k RETURN n LIMIT 1", "[-50]", commits);
    String lists = "MATCH (v:Insured {id: 2}) %s [coalesce(v.knots, v.score), 0] AS list LIMIT 2";
    String unwind = " UNWIND list AS i RETURN i";
    check(lists.formatted("WITH") + unwind, "[9, 0, 50, 0]", commits);
    check("CALL () { " + lists.formatted("RETURN") + " }" + unwind, "[9, 0, 50, 0]", commits);
  }

  private static void check(String query, String firstColumn) {
    check(query, firstColumn, GRAPH.commits());
  }

  private static void check(String query, String firstColumn, List<Commit> commits) {
    for (MemberResult result : ThreeWays.results(new Member(query), commits)) {
      assertThat(result).as(query).isInstanceOf(Rows.class);
      assertThat(((Rows) result).rows().stream().map(row -> Notation.of(row.getFirst())).toList())
          .as(query)
          .isEqualTo(Notation.parse(firstColumn));
    }
  }
}
