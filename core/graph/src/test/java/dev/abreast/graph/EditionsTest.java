package dev.abreast.graph;

import static dev.abreast.graph.FeatureLevel.THREE;
import static dev.abreast.graph.FeatureLevel.TWO;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.DateTime;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What Cypher in a commit gives at level 3, and what it must go on giving at level 2. */
final class EditionsTest {
  private static final String SETUP =
      """
      CREATE (t:Truck:Cooled {id: 1, a: 'Ada', b: 'Bo', due: $due})-[:ON {a: 1, b: 2}]->(:Van:Cooled {id: 1})
      WITH t UNWIND range(1, 70) AS i CREATE (:Load {id: i, tags: ['cold']})
      """;

  /** In July, Berlin's offset is +02:00. */
  private static final DateTime DUE =
      new DateTime(LocalDateTime.of(2027, 7, 5, 23, 30), ZoneOffset.UTC, "Europe/Berlin");

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '~',
      textBlock =
          """
          MATCH (t:Truck) SET t.a = t.b, t.b = t.a RETURN t.a, t.b @ [[Bo, Bo]] @ [[Bo, Ada]]
          MATCH ()-[r]->() SET r.a = r.b, r.b = r.a, r.c = r.a RETURN r.a, r.b, r.c @ [[2, 2, 2]] @ [[2, 1, 1]]
          MERGE (t:Truck {id: 1}) ON MATCH SET t.a = null, t.b = t.a RETURN t.a, t.b @ [[null, null]] @ [[null, Ada]]
          MERGE (t:Truck {id: 1}) ON MATCH SET t.a = 1 ON MATCH SET t.b = t.a SET t.c = t.b RETURN t.c @ [[1]] @ [[1]]
          MATCH (t:Truck)-->(v) SET t.a = 1, v.a = t.a, t.b = t.a RETURN v.a, t.b @ [[1, 1]] @ [[1, 1]]
          MATCH (t:Truck)-[r]->() SET r = t RETURN r.id, r.a @ [[null, Ada]] @ [[1, Ada]]
          MATCH (t:Truck) CREATE (x:Old {id: 1}) SET x = t RETURN x.a @ [[Ada]] @ [[Ada]]
          MATCH (t:Truck) CREATE (x:Old) SET x = t RETURN x.a @ [[Ada]] @ QUERY_FAILED
          MATCH (t:Truck)-->(v) RETURN t < v, v < t, {a: 1} <= {a: 1} @ [[null, null, null]] @ [[true, false, true]]
          MATCH (t:Truck) SET t['a'] = t['b'], t['c d'] = 1, t.b = t.a RETURN t.a, t.b @ [[Bo, Bo]] @ [[Bo, Ada]]
          MATCH (t:Truck) WITH t, t AS u SET t.a = 7, u.b = t.a RETURN t.b @ [[7]] @ [[7]]
          MATCH (t:Truck) SET t.a = 1 / 0, t.a = 1 RETURN t.a @ QUERY_FAILED @ QUERY_FAILED
          MATCH (t:Truck) SET t.a = 1, t.b = 2, t.a = null RETURN t.a @ [[null]] @ [[null]]
          MATCH (t)-[old]->(v) DELETE old CREATE (t)-[new:ON]->(v) RETURN COUNT { UNWIND [old, new] AS e RETURN DISTINCT e } @ [[2]] @ [[2]]
          CALL () { MATCH (t:Truck {id: 1}) RETURN range(1, 3000) AS ids } UNWIND ids AS i WITH i LIMIT 2 RETURN i @ [[1], [2]] @ [[1], [2]]
          MATCH (t:Truck {id: 1}) WITH coalesce(range(1, 3000)) AS ids, t LIMIT 1 UNWIND ids AS i RETURN i LIMIT 2 @ [[1], [2]] @ [[1], [2]]
          MATCH (c:Cooled {id: 1}) UNWIND [1, 2] AS i RETURN i @ [[1], [1], [2], [2]] @ [[1], [2], [1], [2]]
          MATCH (t:Truck) RETURN datetime({datetime: t.due, timezone: 'Z'}).epochSeconds - t.due.epochSeconds @ [[-7200]] @ [[0]]
          MATCH (t:Truck) RETURN datetime.truncate('minute', t.due).epochSeconds - t.due.epochSeconds @ [[-7200]] @ [[0]]
          MATCH (t:Truck) RETURN (duration('P1D') + t.due).epochSeconds - t.due.epochSeconds @ [[79200]] @ [[86400]]
          MATCH (t:Truck) RETURN t.due.day, date(t.due).day, duration.between(date('2027-07-01'), t.due).days @ [[5, 5, 5]] @ [[6, 6, 5]]
          RETURN datetime.truncate('day', datetime('2027-10-31T12:00[Atlantic/Azores]')).offset @ [[-01:00]] @ [[Z]]
          MATCH (l:Load {tags: ['cold', null]}) RETURN count(l) @ INTERNAL @ [[0]]
          MATCH (t)-[old]->(v) DELETE old CREATE (t)-[new:ON]->(v) RETURN elementId(new) ENDS WITH ':1', keys(new) @ [[false, []]] @ [[true, []]]
          MATCH (t)-[old]->(v) DELETE old CREATE (t)-[:ON {a: 7}]->(v) DELETE old WITH t MATCH (t)-[r]->() RETURN r.a @ [[7]] @ [[7]]
          MATCH (t)-[old]->(v) DELETE old CREATE (t)-[new:ON {a: 7}]->(v) RETURN old.a @ QUERY_FAILED @ QUERY_FAILED
          MATCH (t)-[old]->(v) DELETE old MERGE (t)-[new:ON]->(v) DELETE new WITH t OPTIONAL MATCH (t)-[r]->() RETURN r @ [[null]] @ [[null]]
          """)
  void aStatementMeansWhatItsLevelSays(String statement, String atTwo, String atThree) {
    byte[] commit = encode(new Member(statement));
    assertThat(List.of(answer(commit, TWO), answer(commit, THREE), answer(commit, TWO)))
        .containsExactly(atTwo, atThree, atTwo);
  }

  /** The node that takes it leaves the refusal to the log, as it may be a retry. */
  @ParameterizedTest
  @CsvSource({"TWO, [[1]]", "THREE, BAD_QUERY"})
  void aStatementThatIsNowRefusedStillReplays(FeatureLevel level, String expected) {
    byte[] commit = encode(new Member("MATCH (c:Van) RETURN count(*) * COUNT { (c)-->() }"));
    assertThat(answer(commit, level)).isEqualTo(expected);
  }

  private static String answer(byte[] commit, FeatureLevel level) {
    try (Graph graph = new Graph(GraphOptions.DEFAULT, level);
        Graph replica = new Graph()) {
      Outcome outcome = null;
      for (byte[] each : List.of(encode(new Member(SETUP, Map.of("due", DUE))), commit)) {
        Applied applied = graph.apply(1000, List.of(each));
        if (applied.block() != null) {
          replica.replay(applied.block());
        }
        outcome = applied.outcomes().getFirst();
      }
      return outcome instanceof Failure failure
          ? failure.code().name()
          : ((Committed) outcome).results().getFirst().rows().toString();
    }
  }

  private static byte[] encode(Member statement) {
    return CommitCodec.encode(Commit.of(new Change.Cypher(statement)));
  }
}
