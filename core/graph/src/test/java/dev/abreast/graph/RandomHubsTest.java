package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Outcome;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds commits to the naive evaluator on a graph with hubs, where rival plans win and edges are
 * counted unseen. Each statement follows plain changes of its own commit.
 */
final class RandomHubsTest {
  private static final int SPOKES = 240;

  /** Each binds h, e and s. A tilde stands for a random hop. */
  private static final List<String> PATTERNS =
      List.of(
          "MATCH (h:Hub {id: $h})<-[e:R]-(s)",
          "MATCH (h:Hub {id: $h})<-[e:R|S]-(s:A)",
          "MATCH (h:Hub)<-[e]-(s)",
          "MATCH (h:Hub {id: $h})-[e:R]-(s)",
          "MATCH (h:Hub) OPTIONAL MATCH (h)<-[e:R]-(s:A)",
          "MATCH (:A {id: $i})~(h:Hub)<-[e:R]-(s)",
          "MATCH (:A {n: $i})~(h:Hub {id: $h})<-[e:R]-(s)",
          "MATCH (h:Hub {id: $h})-[e]-(s:A {n: $i})",
          "MATCH (h:Hub {id: $h})<-[e:R]-(s)~(:A {n: $i})",
          "MATCH (h:Hub {id: $h})<-[e:R|S*1..2]-(s:A {id: $i})",
          "MATCH (h:Hub {id: $h})-[e]-(s:A) WHERE s.n IN [$i, $j] AND 6 / (s.id % 3) > 2",
          "MATCH (h:Hub {id: $h})-[e]-(s:A {n: $i}) WHERE NOT EXISTS { (h)~(:A {n: $j}) }",
          "MATCH shortestPath((h:Hub {id: $h})<-[e*..3]-(s:A {n: $i}))",
          "UNWIND [$i, $j] AS i MATCH (h:Hub {id: i % 3})-[e:R]-(s:A {n: i})",
          "MATCH (s:A)-[e:R]->(h) MATCH (s)~(:A {id: $i})",
          "MATCH (s:A) WHERE 6 / (s.n - 7) < 9 MATCH (s)-[e]->(h:A {id: $i})",
          "MATCH (s:A) WITH s WHERE s.id = $i MATCH (s)-[e]->(h)",
          "MATCH (h:Hub) MATCH (h)<-[e]-(s) WITH * WHERE s:A AND s.n = $i / $h",
          "MATCH (s)-[e]->(h) WHERE s:A AND (s.id = $i OR s.id = $j OR s.id = null)",
          "MATCH (s:A)-[e]->(h) WHERE s.n = $i OR s.n = h.id");

  private static final List<String> HOPS = List.of("-[:R]->", "-[:S]->", "<-[:S]-", "-[:S|R]-");

  private static final List<String> ENDINGS =
      List.of(
          "@ RETURN count(*)",
          "@ RETURN h.id, count(e), count(s)",
          "@ RETURN count(DISTINCT s), count(*)",
          "@ RETURN count(s.n)",
          "@ RETURN sum(h.id), count(*)",
          "@ RETURN s.id % 3, count(*)",
          "@ WITH h, COUNT { (h)<-[:R]-() } AS n, s AS t WHERE t.id = $i RETURN n",
          "@ WITH h, count(e) AS n WHERE n > 90 RETURN h.id",
          "@ RETURN h.id, s.id",
          "RETURN COUNT { @ RETURN s }",
          "RETURN EXISTS { @ RETURN s }");

  @AutoClose private final Statements store = new Statements();
  private final NaiveStore model = new NaiveStore();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void statementsAndGuardsSeeWhatTheNaiveEvaluatorDoes(long seed) {
    var random = new SplittableRandom(seed);
    int judged = 0;
    for (int round = 0; round < 300; round++) {
      if (round % 50 == 0) {
        Commit population = population(random);
        model.apply(0, population);
        assertThat(store.commit(population)).isInstanceOf(Committed.class);
      }
      Member query = query(random);
      List<Change> changes = changes(random, seed % 2 == 0);
      Commit plain = new Commit(List.of(), List.copyOf(changes));
      assertThat(model.apply(0, plain)).isInstanceOf(Committed.class);
      MemberResult expected = NaiveEvaluator.evaluate(query, model.newest());
      changes.add(new Change.Cypher(query));
      Outcome outcome = store.commit(new Commit(List.of(), changes));
      if (!(expected instanceof Rows rows)) {
        assertThat(outcome).as("%s", query).isInstanceOf(Failure.class);
        assertThat(((Failure) outcome).message()).isEqualTo(((Failure) expected).message());
        store.commit(plain);
        continue;
      }
      assertThat(outcome).as("%s", query).isInstanceOf(Committed.class);
      assertThat(((Committed) outcome).results()).as("%s", query).containsExactly(rows);
      Guard guard = rows.rows().isEmpty() ? new Guard.None(query) : new Guard.Some(query);
      Outcome verdict = store.commit(new Commit(List.of(guard), List.of()));
      if (!verdict.equals(Verdicts.NEEDED)) {
        assertThat(verdict).as("%s", guard).isInstanceOf(Committed.class);
        judged++;
      }
    }
    assertThat(judged).isGreaterThan(240);
  }

  private static Member query(SplittableRandom random) {
    String pattern = any(PATTERNS, random).replace("~", any(HOPS, random));
    return new Member(
        any(ENDINGS, random).replace("@", pattern),
        Map.of("h", random.nextLong(3), "i", random.nextLong(80), "j", random.nextLong(80)));
  }

  private static Commit population(SplittableRandom random) {
    List<Change> changes = new ArrayList<>();
    for (long i = 0; i < SPOKES; i++) {
      var spoke = new VertexId("A", i);
      changes.add(Graphs.put(spoke, "n", random.nextLong(80)));
      link(new EdgeId(spoke, "R", hub(random)), changes);
      link(new EdgeId(spoke, "S", i % 2 == 0 ? hub(random) : spoke(random)), changes);
    }
    return new Commit(List.of(), changes);
  }

  /** Unless it {@code linksHubs}, every edge comes from one label. */
  private static List<Change> changes(SplittableRandom random, boolean linksHubs) {
    List<Change> changes = new ArrayList<>();
    List<VertexId> spokes = List.of(spoke(random), spoke(random));
    for (int left = random.nextInt(8); left > 0; left--) {
      VertexId from = linksHubs && random.nextInt(20) == 0 ? hub(random) : any(spokes, random);
      VertexId hub = hub(random);
      switch (random.nextInt(7)) {
        case 0 -> changes.add(new Change.Delete(from));
        case 1 -> changes.add(new Change.Unlink(new EdgePattern(from, "R", hub)));
        case 2 -> changes.add(new Change.Unlink(new EdgePattern(from, "R", null)));
        case 3 -> changes.add(Graphs.put(from, "n", random.nextLong(80)));
        default -> link(new EdgeId(from, "R", hub, any(List.of("", "k"), random)), changes);
      }
    }
    return changes;
  }

  private static void link(EdgeId edge, List<Change> changes) {
    changes.add(Graphs.put(edge.from()));
    changes.add(Graphs.put(edge.to()));
    changes.add(new Change.Link(edge, Update.NONE));
  }

  private static VertexId hub(SplittableRandom random) {
    return new VertexId("Hub", random.nextLong(1 + random.nextLong(3)));
  }

  private static VertexId spoke(SplittableRandom random) {
    return new VertexId("A", random.nextLong(SPOKES));
  }

  private static <T> T any(List<T> some, SplittableRandom random) {
    return some.get(random.nextInt(some.size()));
  }
}
