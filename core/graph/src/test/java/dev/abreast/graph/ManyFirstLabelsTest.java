package dev.abreast.graph;

import static dev.abreast.graph.Graphs.adopt;
import static dev.abreast.graph.Graphs.commitOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.graph.constraint.ConstraintScan;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Constraint;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commits that give a constraint's label to vertices of very many first labels. */
final class ManyFirstLabelsTest {
  @Test
  void thePairsOfConstraintAndFirstLabelHaveALimit() {
    try (Graph graph = withTypes(FeatureLevel.NINE)) {
      assertTooLarge(graph.apply(0, label(101, "Asset")));
      assertThat(graph.apply(0, label(100, "Asset"))).isInstanceOf(Committed.class);
      assertTooLarge(graph.apply(0, label(101, "Asset")));
      assertTooLarge(send(graph, new ConstraintCommand.Try(onAssets("x.more IS :: INTEGER"))));
    }
  }

  @Test
  void aGraphThatPassedItAtLevelEightTakesCommitsThatAddNoPair() {
    try (Graph graph = withTypes(FeatureLevel.EIGHT)) {
      assertThat(graph.apply(0, label(110, "Asset"))).isInstanceOf(Committed.class);
      graph.apply(new Stamp(FeatureLevel.NINE, 0, 0, Stamp.NO_LIMIT), List.of(), () -> {});
      assertThat(graph.apply(0, label(120, "Other"))).isInstanceOf(Committed.class);
      assertTooLarge(graph.apply(0, label(111, "Asset")));
      adopt(graph, "(t:Truck) REQUIRE t.plate IS UNIQUE");
    }
  }

  @ParameterizedTest
  @CsvSource({"x.tag IS UNIQUE, 128", "x.tag IS :: INTEGER, 10001"})
  void aTrialThatOutgrowsALimitEndsAndRefusesNothing(String demand, int firstLabels) {
    try (Graph graph = new Graph()) {
      Constraint tried = onAssets(demand);
      assertThat(send(graph, new ConstraintCommand.Try(tried))).isInstanceOf(Committed.class);
      assertThat(graph.apply(0, label(firstLabels, "Asset"))).isInstanceOf(Committed.class);
      assertThat(send(graph, new ConstraintCommand.Add("tag", tried, false, 1, "")))
          .isEqualTo(ConstraintCommand.UNTRIED);
      assertThat(graph.stats().indexes()).isLessThan(2);
      assertTooLarge(send(graph, new ConstraintCommand.Try(tried)));
    }
  }

  @Test
  void theCommitThatEndsATrialIsStillHeldToTheAdoptedConstraints() {
    try (Graph graph = new Graph()) {
      adopt(graph, "(x:Kind3) REQUIRE x.name IS NOT NULL");
      assertThat(send(graph, new ConstraintCommand.Try(onAssets("x.id IS UNIQUE"))))
          .isInstanceOf(Committed.class);
      assertThat(graph.apply(0, label(10_100, "Asset")).toString()).contains("has no name");
    }
  }

  @Test
  void atLevelEightASmallVoterGivesUpIndexesWhoseMovesOutgrowIt() {
    int count = 5000;
    try (Graph graph = new Graph(new GraphOptions(0, 0, 1), FeatureLevel.EIGHT)) {
      assertThat(send(graph, new ConstraintCommand.Try(onAssets("x.tag IS UNIQUE"))))
          .isInstanceOf(Committed.class);
      graph.apply(0, label(count, "Asset"));
      Commit tags = commitOf(count, i -> Graphs.put(ofKind(i), "tag", (long) i));
      assertThat(graph.apply(0, tags)).isInstanceOf(Committed.class);
      assertThat(graph.stats().indexes()).isLessThan(count);
    }
  }

  /** {@link ManyKeysTest} runs this on a small heap. */
  static final class SmallVoter {
    static void main() {
      try (Graph graph = withTypes(FeatureLevel.EIGHT)) {
        Outcome first = graph.apply(0, label(5000, "Asset"));
        graph.apply(0, Commit.of(Graphs.put(ofKind(1), "p1", 1L)));
        System.out.println(first);
      }
    }
  }

  @Test
  void aFirstLabelWithNoVertexLeftCountsTowardsNoLimit() throws IOException {
    try (Graph graph = withTypes(FeatureLevel.NINE)) {
      adopt(graph, onAssets("x.tag IS UNIQUE"));
      for (int day = 0; day < 400; day++) {
        if (day == 99) {
          assertTooLarge(graph.apply(0, Commit.of(tagged(day))));
          graph.raiseLevel(FeatureLevel.TEN);
        }
        assertThat(graph.apply(0, Commit.of(tagged(day)))).isInstanceOf(Committed.class);
        graph.apply(0, Commit.of(new Change.Delete(ofKind(day))));
      }
      assertThat(graph.stats().indexes()).isLessThan(300);
      Constraint serial = onAssets("(x.tag, x.p1) IS UNIQUE");
      for (var scan = new ConstraintScan(graph, serial); !scan.proceed(); ) {
        assertThat(scan.offences()).isEmpty();
      }
      adopt(graph, serial);

      try (Graph restarted =
          Graphs.load(Graphs.bytes(graph.checkpoint(true)), GraphOptions.DEFAULT)) {
        for (Graph voter : List.of(graph, restarted)) {
          assertThat(voter.apply(0, Commit.of(tagged(1), tagged(2))).toString())
              .contains("as another");
          assertThat(voter.apply(0, Commit.of(tagged(1)))).isInstanceOf(Committed.class);
          assertThat(voter.apply(0, Commit.of(tagged(399))).toString()).contains("as another");
          assertTooLarge(voter.apply(0, label(101, "Asset")));
        }
        assertThat(restarted.head()).isEqualTo(graph.head());
      }
    }
  }

  private static Change tagged(int kind) {
    Update update = Update.setting(Map.of("tag", "a", "p1", 1L));
    return new Change.Put(ofKind(kind), update.addingLabels(List.of("Asset")));
  }

  private static VertexId ofKind(int kind) {
    return new VertexId("Kind" + kind, (long) kind);
  }

  private static Graph withTypes(FeatureLevel level) {
    Graph graph = new Graph(GraphOptions.DEFAULT, level);
    for (int i = 0; i < 100; i++) {
      adopt(graph, onAssets("x.p" + i + " IS :: INTEGER"));
    }
    return graph;
  }

  private static Constraint onAssets(String demand) {
    return ConstrainedCommits.parse("(x:Asset) REQUIRE " + demand);
  }

  private static Commit label(int firstLabels, String label) {
    Update update = Update.NONE.addingLabels(List.of(label));
    return commitOf(firstLabels, i -> new Change.Put(ofKind(i), update));
  }

  private static Outcome send(Graph graph, ConstraintCommand command) {
    return graph.apply(0, List.of(command.asCommit(Commit.of()))).outcomes().getFirst();
  }

  private static void assertTooLarge(Outcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.TOO_LARGE));
  }
}
