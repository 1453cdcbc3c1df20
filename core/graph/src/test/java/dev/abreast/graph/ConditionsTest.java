package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.ConstraintStatement;
import dev.abreast.graph.constraint.ConstraintCodec;
import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.Author;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Constraint;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.Seeds;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.threeten.bp.zone.ZoneRulesProvider;

/** Constraints that require a condition. */
final class ConditionsTest {
  private static final Constraint ONE_TENANT =
      ConstrainedCommits.parse("(l)-[:ON]->(t) REQUIRE l.tenant = t.tenant");
  private static final VertexId TRUCK = new VertexId("Truck", 1L);

  @AutoClose private final Graph graph = new Graph();

  @Test
  void aConditionMeansWhatItDoesInAQueryThatDoesNotFailAndSurvivesItsTextAndItsBytes() {
    int[] outcomes = new int[2];
    for (long seed : Seeds.of(1500).toArray()) {
      var random = new SplittableRandom(seed);
      String condition = RandomConditions.next(random);
      Constraint constraint = RandomConditions.constraintOf(condition);
      assertThat(
              ConstraintStatement.parse(new ConstraintStatement("c", constraint, false).text())
                  .constraint())
          .isEqualTo(constraint);
      assertThat(ConstraintCodec.read(bytesOf(constraint).seek(0))).isEqualTo(constraint);
      long since = ((Committed) send(new ConstraintCommand.Try(constraint))).revision();
      send(new ConstraintCommand.Add("c", constraint, false, since, ""));
      for (int i = 0; i < 8; i++) {
        Map<String, Object> properties = RandomConditions.properties(random);
        String query = "WITH $x AS x RETURN coalesce(" + condition + ", false) = true";
        if (graph.apply(0, Commit.of(new Change.Cypher(new Member(query, Map.of("x", properties)))))
            instanceof Committed asked) {
          boolean holds = Statements.column(asked).equals(List.of(true));
          Outcome outcome =
              graph.apply(
                  0, Commit.of(new Change.Put(new VertexId("A", 1L), Update.setting(properties))));
          assertThat(outcome instanceof Committed)
              .as("seed %d: %s for %.300s", seed, condition, properties)
              .isEqualTo(holds);
          outcomes[holds ? 1 : 0]++;
        }
      }
      graph.apply(0, Commit.of(new Change.Delete(new VertexId("A", 1L))));
      send(new ConstraintCommand.Drop("c", false));
    }
    assertThat(Arrays.stream(outcomes).min().orElseThrow())
        .isGreaterThan(Seeds.of(1500).toArray().length);
  }

  @Test
  void theRulesOfTimeZonesAreThoseThatLogsReplayBy() {
    assertThat(ZoneRulesProvider.getVersions("Europe/Berlin").lastKey())
        .as("conditions of level 13 must keep these rules, so new ones need a new level")
        .isEqualTo("2026egtz");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "coalesce(t.n * t.n > 0, true)",
        "(t.n - t.n) IS NULL",
        "((t.n / 2) IS :: INTEGER)",
        "CASE WHEN t.n THEN false ELSE true END",
        "coalesce(t.n OR false, true)",
        "coalesce(NOT t.n, true)",
        "coalesce(t.absent IN t.n, true)",
        "coalesce(size(t.n) / 0 > 1, true)"
      })
  void nothingTurnsWhatCannotBeComputedIntoAValue(String condition) {
    Graphs.adopt(graph, ConstrainedCommits.parse("(t:Truck) REQUIRE " + condition));
    assertThat(((Failure) commit(put(TRUCK, "n", "12"))).message()).contains(", since ");
  }

  @Test
  void anOffenderOfLevelTwelveStaysUntilACommitTouchesIt() {
    try (Graph older = new Graph(GraphOptions.DEFAULT, FeatureLevel.TWELVE)) {
      Graphs.adopt(
          older, ConstrainedCommits.parse("(t:Truck) REQUIRE coalesce(t.a + t.a = 'xx', true)"));
      assertThat(older.apply(0, Commit.of(put(TRUCK, "a", "y")))).isInstanceOf(Committed.class);
      older.raiseLevel(FeatureLevel.THIRTEEN);
      assertThat(older.apply(0, Commit.of(put(new VertexId("Truck", 2L), "a", "x"))))
          .isInstanceOf(Committed.class);
      assertThat(older.apply(0, Commit.of(put(TRUCK, "a", "z")))).isInstanceOf(Failure.class);
      assertThat(older.apply(0, Commit.of(put(TRUCK, "a", "x")))).isInstanceOf(Committed.class);
    }
  }

  @Test
  void whatWouldFailAQueryIsNotTrue() {
    Graphs.adopt(graph, ConstrainedCommits.parse("(t:Truck) REQUIRE NOT 10 / t.n < 0"));
    for (Object wrong : List.of(0L, "12", List.of(1L))) {
      assertThat(commit(put(TRUCK, "n", wrong))).isInstanceOf(Failure.class);
    }
    assertThat(commit(put(TRUCK, "n", 2L))).isInstanceOf(Committed.class);
  }

  @Test
  void bothEndsOfAnEdgeMayChangeTogetherButNotAlone() {
    Graphs.adopt(graph, ONE_TENANT);
    commit(
        put(TRUCK, "tenant", "a"),
        put(load(1), "tenant", "a"),
        link(1),
        put(load(2), "tenant", "b"));

    assertThat(((Failure) commit(link(2))).message())
        .endsWith(
            "[[\"Load\",2],\"ON\",[\"Truck\",1]] fails its condition with its start's tenant = \"b\", its end's tenant = \"a\"");
    Failure moved = (Failure) commit(put(load(2), "n", 1L), put(TRUCK, "tenant", "b"));
    assertThat(moved.message())
        .endsWith("[\"Truck\",1] has an incoming ON edge that fails its condition");
    assertThat(moved.index()).isEqualTo(1);
    assertThat(commit(put(TRUCK, "tenant", "b"), put(load(1), "tenant", "b")))
        .isInstanceOf(Committed.class);
  }

  @Test
  void aHubsEdgesAreCheckedAgainOnlyForWhatTheConditionReadsAndUpToALimit() {
    commit(put(TRUCK, "room", 1L));
    for (long from = 0; from <= 1_000_000; from += 50_000) {
      commit(
          LongStream.range(from, from + 50_000)
              .mapToObj(i -> new Change.Link(new EdgeId(TRUCK, "ON", TRUCK, "k" + i), Update.NONE))
              .toArray(Change[]::new));
    }
    Graphs.adopt(graph, ConstrainedCommits.parse("()-[:ON]->(t) REQUIRE t.room > 0"));
    for (int other = 0; other < 100; other++) {
      assertThat(commit(put(TRUCK, "p" + other, 1L), put(TRUCK, "room", 1L)))
          .isInstanceOf(Committed.class);
    }
    assertThat(((Failure) commit(put(TRUCK, "room", 2L))).message()).contains("too many ON edges");
  }

  @Test
  void itWaitsForItsFeatureLevelWhoeverSendsIt() {
    byte[] bare = new ConstraintCommand.Try(ONE_TENANT).asCommit(Commit.of());
    try (Graph older = new Graph(GraphOptions.DEFAULT, FeatureLevel.ELEVEN)) {
      byte[] signed = Envelope.withAuthor(bare, new Author("ann", ""), FeatureLevel.ELEVEN);
      assertThat(older.apply(0, List.of(bare, signed)).outcomes())
          .containsOnly(OutcomeCodec.LEVEL_TOO_LOW);
    }
  }

  private static Bytes bytesOf(Constraint constraint) {
    Bytes out = new Bytes();
    ConstraintCodec.write(constraint, out);
    return out;
  }

  private static VertexId load(long id) {
    return new VertexId("Load", id);
  }

  private static Change link(long load) {
    return new Change.Link(new EdgeId(load(load), "ON", TRUCK), Update.NONE);
  }

  private static Change put(VertexId vertex, String name, Object value) {
    return new Change.Put(vertex, Update.setting(Map.of(name, value)));
  }

  private Outcome commit(Change... changes) {
    return graph.apply(0, Commit.of(changes));
  }

  private Outcome send(ConstraintCommand command) {
    return graph.apply(0, List.of(command.asCommit(Commit.of()))).outcomes().getFirst();
  }
}
