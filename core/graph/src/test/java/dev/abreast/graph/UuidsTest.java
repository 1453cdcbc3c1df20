package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Outcome;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each call of randomUUID() draws once for each row. */
final class UuidsTest {
  /** A graph that decides by itself makes up the same UUIDs each time. */
  @AutoClose private final Graph graph = new Graph();

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '~',
      textBlock =
          """
          MATCH (n:N) WITH n, collect(randomUUID()) AS a, collect(randomUUID()) AS b WHERE a = b RETURN count(*) @ 0 @ 0
          MATCH (n:N) WITH randomUUID() AS a, {b: randomUUID(), n: count(n)} AS m WHERE a = m.b RETURN count(*) @ 0 @ 0
          MATCH (n:N) WITH DISTINCT randomUUID() AS a WHERE a = randomUUID() RETURN count(*) @ 0 @ 0
          MATCH (n:N) WHERE nullIf(left(randomUUID(), 1), '0') = '0' RETURN count(*) @ 0 @ 0
          MATCH (n:N) WHERE '8' < randomUUID() < '8' RETURN count(*) @ 0 @ 0
          MATCH (n:N) WHERE '4' < randomUUID() < 'c' <= 'c' RETURN count(*) @ 440 @ 560
          UNWIND range(1, 6) AS i MATCH (n:N) WHERE n.t > randomUUID() RETURN count(DISTINCT i) @ 6 @ 6
          MATCH (n:N {t: left(randomUUID(), 1)}) RETURN count(*) @ 30 @ 100
          MATCH (:S)-[*]->(n) RETURN count(DISTINCT randomUUID()) @ 6 @ 6
          CREATE (c:C {n: 0}) FOREACH (i IN range(1, 1000) | SET c.n = c.n + toInteger(randomUUID() < '8')) RETURN c.n @ 440 @ 560
          UNWIND range(1, 300) AS i MERGE (b:B {k: left(randomUUID(), 1)}) RETURN count(b) @ 300 @ 300
          FOREACH (i IN range(1, 300) | MERGE (b:B {id: left(randomUUID(), 1)}) SET b.i = i) RETURN COUNT { (b:B WHERE b.i > 0) } @ 16 @ 16
          """)
  void aCountIsWhatSuchDrawsGive(String statement, long least, long most) {
    run("UNWIND range(1, 1000) AS i CREATE (:N {id: i, t: '8'})");
    run("CREATE (s:S)-[:R]->(m:M)-[:R]->(e:M), (s)-[:R]->(m)-[:R]->(e)");
    assertThat((Long) Statements.column(run(statement)).getFirst()).isBetween(least, most);
  }

  private Outcome run(String statement) {
    return graph.apply(0, Statements.commitOf(statement));
  }
}
