package dev.abreast.graph;

import static dev.abreast.graph.Graphs.adopt;
import static dev.abreast.graph.Graphs.commitOf;
import static dev.abreast.graph.Graphs.truck;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Constraint;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.model.Update;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits that set more unique keys than a voter has memory or time for. */
final class ManyKeysTest {
  private static final GraphOptions SMALL = new GraphOptions(0, 0, 1);

  @ParameterizedTest
  @ValueSource(classes = {SmallVoter.class, ManyFirstLabelsTest.SmallVoter.class})
  void aCommitOfLevelEightAppliesWhateverTheHeap(Class<?> program) throws Exception {
    Process voter =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx40m",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                program.getName())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(voter.getInputStream().readAllBytes(), UTF_8)).contains("Committed");
    assertThat(voter.waitFor()).isZero();
  }

  static final class SmallVoter {
    static void main() {
      System.out.println(sellTrucks(FeatureLevel.EIGHT, 20_000));
    }
  }

  @Test
  void fromLevelNineACommitHasALimitOnItsKeys() {
    Failure refusal = (Failure) sellTrucks(FeatureLevel.NINE, 28_000);
    assertThat(refusal.code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(refusal.message()).contains("at most 5000000 keys");
  }

  /** Gives each truck a second label, under which it has 200 keys that need no index. */
  private static Outcome sellTrucks(FeatureLevel level, int count) {
    try (Graph graph = new Graph(GraphOptions.DEFAULT, level)) {
      for (int key = 0; key < 200; key++) {
        adopt(graph, "(t:Sold) REQUIRE (t.id, t.p" + key + ") IS UNIQUE");
      }
      return sellTrucks(graph, count);
    }
  }

  private static Outcome sellTrucks(Graph graph, int count) {
    Update values = keys(200, 1);
    IntStream.range(0, count)
        .forEach(i -> graph.apply(0, Commit.of(new Change.Put(truck(i), values))));
    Update sale = Update.NONE.addingLabels(List.of("Sold"));
    return graph.apply(0, commitOf(count, i -> new Change.Put(truck(i), sale)));
  }

  @Test
  void andItsKeysMustFitTheGraphsLimitUnlessItDeletes() {
    try (Graph graph = withUniqueKeys(100, new Graph())) {
      Commit trucks = commitOf(2100, i -> new Change.Put(truck(i), keys(100, i)));
      assertThat(((Failure) applyWithin(2 << 20, graph, trucks)).code())
          .isEqualTo(ErrorCode.GRAPH_FULL);
      assertThat(applyWithin(4 << 20, graph, trucks)).isInstanceOf(Committed.class);
      assertThat(applyWithin(1, graph, commitOf(2100, i -> new Change.Delete(truck(i)))))
          .isInstanceOf(Committed.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"NINE, false", "TEN, true"})
  void trialsGiveWayToACommitThatOnlyTheirKeysTakePastTheGraphsLimit(
      FeatureLevel level, boolean applies) {
    try (Graph graph = withUniqueKeys(1, new Graph(GraphOptions.DEFAULT, level))) {
      Constraint last = tryAll(graph, 100, "(t:Truck) REQUIRE t.p%d IS UNIQUE");
      long since = graph.revision();
      Commit trucks = commitOf(2100, i -> new Change.Put(truck(i), keys(100, i)));
      assertThat(applyWithin(2 << 20, graph, trucks) instanceof Committed).isEqualTo(applies);
      byte[] add = new ConstraintCommand.Add("last", last, false, since, "").asCommit(Commit.of());
      assertThat(graph.apply(0, List.of(add)).outcomes().contains(ConstraintCommand.UNTRIED))
          .isEqualTo(applies);
      assertThat(graph.apply(0, commitOf(2, i -> Graphs.put(truck(i), "p0", -1L))).toString())
          .contains("as another Truck does");
    }
  }

  @Test
  void andToOneThatTheyTakePastTheLimitOnKeys() {
    try (Graph graph = new Graph()) {
      tryAll(graph, 200, "(t:Sold) REQUIRE (t.id, t.p%d) IS UNIQUE");
      assertThat(sellTrucks(graph, 28_000)).isInstanceOf(Committed.class);
    }
  }

  /** Puts so many numbered constraints on trial, and returns the last. */
  private static Constraint tryAll(Graph graph, int count, String form) {
    List<Constraint> all =
        IntStream.range(0, count)
            .mapToObj(i -> ConstrainedCommits.parse(form.formatted(i)))
            .toList();
    graph.apply(
        0,
        all.stream().map(each -> new ConstraintCommand.Try(each).asCommit(Commit.of())).toList());
    return all.getLast();
  }

  @Test
  void onlyTheKeysThatItSetsCount() {
    try (Graph graph = new Graph()) {
      for (int key = 0; key < 60; key++) {
        adopt(graph, "(t:Sold) REQUIRE (t.tenant, t.p" + key + ") IS UNIQUE");
      }
      List<String> sold = List.of("Sold");
      graph.apply(0, Commit.of(new Change.Put(truck(-1), Update.NONE.addingLabels(sold))));
      // Some of these share their bit of a mask with a property of the keys.
      Update others =
          Update.setting(IntStream.range(0, 64).boxed().collect(toMap(i -> "q" + i, _ -> true)));
      Update tenant = Update.setting(Map.of("tenant", 1L));

      assertThat(updateAll(1 << 20, graph, _ -> tenant))
          .as("no label")
          .isInstanceOf(Committed.class);
      assertThat(updateAll(1 << 20, graph, _ -> tenant.addingLabels(sold)))
          .as("half a key")
          .isInstanceOf(Committed.class);
      assertThat(updateAll(1 << 20, graph, i -> keys(60, i))).isInstanceOf(Failure.class);
      assertThat(updateAll(4 << 20, graph, i -> keys(60, i))).isInstanceOf(Committed.class);
      assertThat(updateAll(1 << 20, graph, _ -> others))
          .as("other names")
          .isInstanceOf(Committed.class);
    }
  }

  private static Outcome updateAll(long limitBytes, Graph graph, IntFunction<Update> update) {
    return applyWithin(
        limitBytes, graph, commitOf(2100, i -> new Change.Put(truck(i), update.apply(i))));
  }

  @Test
  void aVoterWithNoMemoryForItsIndexesDecidesAsTheOthersDo() throws IOException {
    try (Graph large = withUniqueKeys(50, new Graph());
        Graph small = withUniqueKeys(50, new Graph(SMALL))) {
      for (int i = 0; i < 13; i++) {
        applyToBoth(large, small, Commit.of(Graphs.put(truck(-i), "manual", "x".repeat(10 << 20))));
      }
      applyToBoth(large, small, commitOf(45_000, i -> new Change.Put(truck(i), keys(50, i))));
      assertThat(small.stats().indexes()).isLessThan(50);
      for (int key = 0; key < 50; key++) {
        assertThat(applyToBoth(large, small, Commit.of(Graphs.put(truck(7), "p" + key, 8L))))
            .isInstanceOf(Failure.class);
      }

      try (Graph restarted = Graphs.load(Graphs.bytes(small.checkpoint(true)), SMALL)) {
        restarted.buildQueryIndexes();
        for (int id = 45_000; id < 50_000; id += 1000) {
          int first = id;
          applyToBoth(
              large,
              restarted,
              commitOf(1000, i -> new Change.Put(truck(first + i), keys(50, first + i))));
        }
        long indexes = restarted.stats().indexes();
        for (ConstrainedCommits.Case each : ConstrainedCommits.CASES) {
          if (each.constraint().demand() instanceof Constraint.Unique) {
            adopt(large, each.constraint());
            adopt(restarted, each.constraint());
          }
        }
        ConstrainedCommits commits = new ConstrainedCommits(1);
        for (int step = 0; step < 3000; step++) {
          applyToBoth(large, restarted, commits.plain());
        }
        assertThat(restarted.stats().indexes()).isEqualTo(indexes).isLessThan(50);
      }
    }
  }

  private static Graph withUniqueKeys(int count, Graph graph) {
    for (int key = 0; key < count; key++) {
      adopt(graph, "(t:Truck) REQUIRE t.p" + key + " IS UNIQUE");
    }
    return graph;
  }

  private static Update keys(int count, long value) {
    return Update.setting(
        IntStream.range(0, count).boxed().collect(toMap(key -> "p" + key, _ -> value)));
  }

  private static Outcome applyWithin(long limitBytes, Graph graph, Commit commit) {
    Stamp stamp = new Stamp(graph.level(), 0, 0, limitBytes);
    return graph.apply(stamp, List.of(CommitCodec.encode(commit)), () -> {}).outcomes().getFirst();
  }

  private static Outcome applyToBoth(Graph one, Graph other, Commit commit) {
    Outcome outcome = one.apply(0, commit);
    assertThat(other.apply(0, commit)).isEqualTo(outcome);
    return outcome;
  }
}
