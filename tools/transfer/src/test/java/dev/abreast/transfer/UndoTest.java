package dev.abreast.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class UndoTest {
  private static final String LOADS =
      "UNWIND [1, 2] AS n CREATE (:Load {id: n, status: 'open'})-[:ON {at: n}]->(:Truck {id: n})";
  private static final String CANCEL = "MATCH (l:Load)-[e:ON]->() SET l.status = 'off' DELETE e";

  @AutoClose private final Graph cluster = new Graph();
  @AutoClose private final Graph copy = new Graph();
  private final List<Diff> bad = new ArrayList<>();
  private final List<String> conflicts = new ArrayList<>();

  static IntStream seeds() {
    int first = Integer.getInteger("firstSeed", 0);
    return IntStream.range(first, first + Integer.getInteger("seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void withNoLaterCommitTheGraphIsAsBefore(int seed) {
    Random random = new Random(seed);
    IntStream.range(0, 30).forEach(_ -> good(draw(random)));
    Set<Object> before = facts(cluster);
    IntStream.range(0, 6).forEach(_ -> bad(draw(random)));

    undo();

    assertThat(conflicts).isEmpty();
    assertThat(facts(cluster)).isEqualTo(before);
  }

  /** With an odd seed, the later commits come after the copy was made. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noValueOfALaterCommitIsLost(int seed) {
    Random random = new Random(seed);
    IntStream.range(0, 30).forEach(_ -> good(draw(random)));
    IntStream.range(0, 4).forEach(_ -> bad(draw(random)));
    Set<Object> before = facts(cluster);
    for (int i = 0; i < 4; i++) {
      Commit later = draw(random);
      (seed % 2 == 0 ? Stream.of(cluster, copy) : Stream.of(cluster))
          .forEach(graph -> new LocalGraph(graph).apply(later));
    }
    List<Object> written =
        facts(cluster).stream()
            .filter(fact -> fact instanceof Property && !before.contains(fact))
            .toList();

    undo();

    assertThat(facts(cluster).containsAll(written)).isTrue();
  }

  @Test
  void aLoadStaysOffATruckThatHasTakenAnother() {
    good(cypher(LOADS));
    bad(cypher(CANCEL));
    good(cypher("MATCH (t:Truck {id: 1}) CREATE (:Load {id: 3})-[:ON]->(t)"));
    good(cypher("MATCH (l:Load {id: 2}) SET l.kg = 5"));

    undo();

    assertThat(conflicts).singleElement().asString().contains("[\"Truck\",1] has had its ON edge");
    assertThat(facts(cluster))
        .contains(
            new Property(load(1), "status", "off"),
            new Property(load(2), "status", "open"),
            new Property(load(2), "kg", 5L),
            new Property(on(2), "at", 2L))
        .doesNotContain(on(1));
  }

  @Test
  void aHubComesBackThoughOneNeighbourHasGone() {
    good(cypher("CREATE (t:Truck {id: 1, x: 0.0 / 0.0})"));
    for (int n = 1; n <= 12_000; n++) {
      EdgeId on = new EdgeId(load(n), "ON", new VertexId("Truck", 1));
      good(Commit.of(new Change.Put(load(n), Update.NONE), new Change.Link(on, Update.NONE)));
    }
    bad(Commit.of(new Change.Delete(new VertexId("Truck", 1))));
    good(Commit.of(new Change.Delete(load(7))));

    undo();

    assertThat(conflicts).singleElement().asString().contains("an end that was deleted");
    assertThat(cluster.stats().edges()).isEqualTo(11_999);
  }

  @Test
  void aValueThatEqualsNothingIsUndone() {
    good(cypher(LOADS));
    Set<Object> before = facts(cluster);
    bad(
        cypher(
            "MATCH (l:Load) SET l.status = 0.0 / 0.0, l.all = [0.0 / 0.0], l.day = date('2027-01-05')"));

    undo();

    assertThat(conflicts).isEmpty();
    assertThat(facts(cluster)).isEqualTo(before);
  }

  private void undo() {
    LocalGraph live = new LocalGraph(cluster);
    var _ =
        new Undo(
                copy,
                commit -> {
                  if (live.apply(commit) instanceof Failure failure) {
                    throw new AbreastException(failure);
                  }
                },
                conflicts::add)
            .run(bad, _ -> {});
  }

  private void good(Commit commit) {
    new LocalGraph(cluster).apply(commit);
    new LocalGraph(copy).apply(commit);
  }

  private void bad(Commit commit) {
    new LocalGraph(cluster).apply(commit);
    if (new LocalGraph(copy).apply(commit) instanceof Committed done) {
      bad.add(new Diff(copy, done.revision()));
    }
  }

  private static Commit cypher(String statement) {
    return Commit.of(new Change.Cypher(new Member(statement)));
  }

  private static VertexId load(int id) {
    return new VertexId("Load", id);
  }

  private static EdgeId on(int id) {
    return new EdgeId(load(id), "ON", new VertexId("Truck", id));
  }

  /** No value comes twice, so each tells which commit wrote it. */
  private static Commit draw(Random random) {
    List<Change> changes = new ArrayList<>();
    for (int i = random.nextInt(5); i >= 0; i--) {
      VertexId from = load(random.nextInt(8));
      VertexId to = load(random.nextInt(8));
      String key = random.nextBoolean() ? "" : "k";
      Long value = random.nextInt(4) == 0 ? null : random.nextLong();
      Map<String, Object> set = Collections.singletonMap("p" + random.nextInt(3), value);
      Map<String, Boolean> labels = Map.of("L" + random.nextInt(2), random.nextBoolean());
      switch (random.nextInt(7)) {
        case 0 -> changes.add(new Change.Delete(from));
        case 1 -> changes.add(new Change.Unlink(new EdgePattern(from, "ON", null)));
        case 2, 3 ->
            changes.add(new Change.Put(from, new Update(set, Map.of(), false, false, labels)));
        default -> {
          changes.add(new Change.Put(from, Update.NONE));
          changes.add(new Change.Put(to, Update.NONE));
          changes.add(new Change.Link(new EdgeId(from, "ON", to, key), Update.setting(set)));
        }
      }
    }
    return new Commit(List.of(), changes);
  }

  private record Property(Object element, String name, Object value) {}

  private static Set<Object> facts(Graph graph) {
    Snapshot now = graph.pinNewest();
    Set<Object> facts = new HashSet<>();
    for (Cursor all = now.vertices(null, new Cursor()); all.next(); ) {
      VertexId id = now.vertexId(all.vertex());
      facts.add(List.of(id, now.otherLabels(all.vertex())));
      now.vertexProperties(all.vertex())
          .forEach((name, value) -> facts.add(new Property(id, name, value)));
      for (Cursor out = now.edges(all.vertex(), null, Direction.OUT, new Cursor()); out.next(); ) {
        EdgeId edge = now.edgeId(out.edge());
        facts.add(edge);
        now.edgeProperties(out.edge())
            .forEach((name, value) -> facts.add(new Property(edge, name, value)));
      }
    }
    return facts;
  }
}
