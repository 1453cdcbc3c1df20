package dev.abreast.graph;

import static dev.abreast.graph.Graphs.link;
import static dev.abreast.graph.Graphs.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits on a graph that has, or once had, tens of thousands of labels. */
final class ManyLabelsTest {
  private static final int LABELS = 60_000;
  private static final VertexId ITEM = new VertexId("Item", 0);

  private long nowMillis;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplaceIsChargedForTheLabelsThatItKeeps(boolean changesAnything) {
    try (Graph graph = new Graph()) {
      assertThat(replace(graph, changesAnything))
          .isInstanceOfSatisfying(
              Failure.class, refused -> assertThat(refused.code()).isEqualTo(ErrorCode.TOO_LARGE));
    }
  }

  @Test
  void anEarlierLevelDoesNotChargeForThem() {
    try (Graph graph = new Graph(GraphOptions.DEFAULT, FeatureLevel.FOUR)) {
      assertThat(replace(graph, true)).isInstanceOf(Committed.class);
    }
  }

  /** If each row went through all the labels, this would take several minutes. */
  @Test
  @Timeout(120)
  void aMatchOfAllVerticesPassesOverUnusedLabels() {
    try (Graph graph = new Graph()) {
      IntFunction<VertexId> batch = i -> new VertexId("Batch" + i, 0);
      commit(graph, LABELS, i -> put(batch.apply(i)));
      commit(graph, LABELS - 1, i -> new Change.Delete(batch.apply(i)));
      for (int i = 0; i < 100; i++) {
        Change search = cypher("UNWIND range(1, 20000) AS i MATCH (n) WHERE n.x = i DELETE n");
        assertThat(commit(graph, 1, _ -> search)).isInstanceOf(Committed.class);
      }
    }
  }

  @Test
  void aMatchOfAllVerticesFollowsRefusalsAndLabelsThatShareANumber() {
    try (Graph graph = new Graph()) {
      IntFunction<VertexId> batch = i -> new VertexId("Batch" + i, 0);
      Change dangling = link(ITEM, "AT", new VertexId("Dock", 1));
      commit(graph, 20_000, i -> put(batch.apply(i)));
      commit(graph, 19_999, i -> new Change.Delete(batch.apply(i)));
      List<Change> refused = List.of(new Change.Delete(batch.apply(19_999)), put(ITEM), dangling);
      assertThat(commit(graph, 3, refused::get)).isInstanceOf(Failure.class);

      List<Change> clearing = List.of(put(ITEM), cypher("MATCH (n) DELETE n"));
      assertThat(commit(graph, 2, clearing::get)).isInstanceOf(Committed.class);
      assertThat(graph.stats().vertices()).isZero();
    }
  }

  private Outcome replace(Graph graph, boolean changesAnything) {
    List<String> tags = IntStream.range(0, LABELS).mapToObj(i -> "Tag" + i).toList();
    assertThat(commit(graph, 1, _ -> new Change.Put(ITEM, Update.NONE.addingLabels(tags))))
        .isInstanceOf(Committed.class);
    return commit(
        graph,
        100,
        i ->
            new Change.Put(
                ITEM, new Update(Map.of("n", changesAnything ? i : 0L), Map.of(), true, false)));
  }

  private Outcome commit(Graph graph, int count, IntFunction<Change> change) {
    nowMillis += 60_000;
    return graph.apply(
        nowMillis, new Commit(List.of(), IntStream.range(0, count).mapToObj(change).toList()));
  }

  private static Change cypher(String statement) {
    return new Change.Cypher(new Member(statement));
  }
}
