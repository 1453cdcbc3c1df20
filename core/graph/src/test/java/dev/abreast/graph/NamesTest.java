package dev.abreast.graph;

import static dev.abreast.graph.Graphs.link;
import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.store.Store;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.VertexId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;

@DisabledIfSystemProperty(named = "abreast.shrunk", matches = "true")
class NamesTest {
  private static final int BATCH = 1000;
  private static final int LIMIT = Store.MAX_LABELS_OR_TYPES;

  private Graph graph = new Graph();

  @Test
  void namesThatComeAndGoNeverRunOutAndEveryNodeNumbersThemAlike() throws IOException {
    Graph replica = new Graph();
    Graph restarted = new Graph();
    for (int first = 0; first < 2 * LIMIT; first += BATCH) {
      List<Change> refused = new ArrayList<>(useNames(-first - BATCH));
      refused.add(link(truck(-1), "AT", truck(-2)));
      long timeMillis = 10L * first;
      assertThat(graph.apply(timeMillis, new Commit(List.of(), refused)))
          .isInstanceOf(Failure.class);
      List<byte[]> entry = List.of(encode(useNames(first)), encode(dropNames(first - BATCH)));
      Applied applied = graph.apply(timeMillis, entry);
      assertThat(applied.outcomes()).hasOnlyElementsOfType(Committed.class);
      replica.replay(applied.block());
      restarted.apply(timeMillis, entry);
      if (first % (20 * BATCH) == 0) {
        restarted = Graphs.load(Graphs.bytes(restarted.checkpoint(true)), GraphOptions.DEFAULT);
      }
      assertThat(restarted.head()).isEqualTo(graph.head());
      assertThat(restarted.logicalBytes()).isEqualTo(graph.logicalBytes());
    }
    assertThat(graph.pinNewest().labels()).hasSizeLessThan(LIMIT / 3);
    // What is still in history reads under its own names.
    long revision = graph.oldestRevision() + 1;
    assertThat(graph.revision() - revision).isGreaterThan(10);
    assertThat(Graphs.contents(graph.pin(revision)).vertices())
        .isNotEmpty()
        .allSatisfy((id, properties) -> assertThat(properties).containsOnlyKeys("p" + id.label()));
  }

  @Test
  void aLabelOrTypeKeepsItsNumberForAMinuteAfterItsLastUse() {
    graph.apply(0, Commit.of());
    graph.apply(600_000, Commit.of());
    for (int first = 0; first < 20 * BATCH; first += BATCH) {
      apply(useNames(first));
    }
    long revision = graph.revision();
    graph.apply(659_000, Commit.of());
    for (int first = 0; first < 20 * BATCH; first += BATCH) {
      apply(dropNames(first));
    }
    graph.apply(661_000, Commit.of());
    graph.apply(718_000, Commit.of());
    apply(useNames(-BATCH));
    assertThat(Graphs.contents(graph.pin(revision)).vertices()).hasSize(20 * BATCH);
  }

  @Test
  void aReaderOfAFreedNameIsCancelledAndItsMaskOutlivesIt() {
    graph = new Graph(new GraphOptions(3_600_000, 1L << 30));
    apply(useNames(-BATCH));
    apply(useNames(-2 * BATCH));
    apply(useNames(0));
    Snapshot old = graph.pinNewest();
    long mask = old.mask(Name.of("p7"));
    apply(dropNames(0));
    for (int first = BATCH; first < 20 * BATCH; first += BATCH) {
      graph.apply(10L * first, Commit.of());
      apply(useNames(first));
      apply(dropNames(first));
    }
    assertThatThrownBy(() -> Graphs.find(old, vertex(7))).hasMessageContaining("history");
    apply(List.of(put(vertex(7), "p7", 1L)));
    assertThat(graph.pinNewest().mask(Name.of("p7"))).isEqualTo(mask);
    assertThat(Graphs.contents(graph.pinNewest()).vertices().get(vertex(7)))
        .isEqualTo(Map.of("p7", 1L));
  }

  @Test
  void aGraphThatRanOutAtTheFirstLevelGetsItsNamesBack() throws IOException {
    Graph full = new Graph(GraphOptions.DEFAULT, FeatureLevel.ONE);
    for (int number = 0; number < LIMIT; number++) {
      full.apply(0, Commit.of(put(vertex(number)), new Change.Delete(vertex(number))));
    }
    Commit more = Commit.of(put(vertex(LIMIT)));
    assertThat(((Failure) full.apply(0, more)).message()).contains("at most 65536 labels");
    Graph loaded = Graphs.load(Graphs.bytes(full.checkpoint(true)), GraphOptions.DEFAULT);
    for (Graph copy : List.of(full, loaded)) {
      copy.raiseLevel(FeatureLevel.TWO);
      assertThat(copy.apply(0, more)).isInstanceOf(Committed.class);
    }
    assertThat(loaded.pinNewest().labels()).isEqualTo(full.pinNewest().labels());
  }

  @Test
  void namesFitTheSmallestHeapOnEveryVoterAndDeletingMakesRoom() throws IOException {
    Stamp small = new Stamp(FeatureLevel.NEWEST, 0, 0, Stamp.NO_LIMIT, 64 << 20);
    Graph replica = new Graph();
    int first = -BATCH;
    Applied applied;
    do {
      first += BATCH;
      applied = graph.apply(small, List.of(encode(useNames(first))), () -> {});
      Optional.ofNullable(applied.block()).ifPresent(replica::replay);
    } while (applied.block() != null && first < 20 * BATCH);
    assertThat(first).isEqualTo(14 * BATCH);
    assertThat(((Failure) applied.outcomes().getFirst()).code()).isEqualTo(ErrorCode.GRAPH_FULL);

    Graph restarted = Graphs.load(Graphs.bytes(graph.checkpoint(true)), GraphOptions.DEFAULT);
    List<byte[]> entry =
        Stream.of(useNames(first), useNames(0), dropNames(5 * BATCH), useNames(first))
            .map(NamesTest::encode)
            .toList();
    for (Graph voter : List.of(graph, restarted)) {
      assertThat(voter.apply(small, entry, () -> {}).outcomes())
          .map(Committed.class::isInstance)
          .containsExactly(false, true, true, true);
    }
  }

  @Test
  void deletedNamesThatOutgrowASmallerHeapDoNotBlockOrdinaryNewOnes() {
    for (int first = 0; first < 20 * BATCH; first += BATCH) {
      apply(useNames(first));
    }
    for (int first = 0; first < 20 * BATCH; first += BATCH) {
      apply(dropNames(first));
    }
    Stamp small = new Stamp(FeatureLevel.NEWEST, 0, 0, Stamp.NO_LIMIT, 32 << 20);
    List<byte[]> entry =
        Stream.of("licence_plate", "x".repeat(200))
            .map(name -> encode(List.of(put(vertex(0), name, 1L))))
            .toList();
    assertThat(graph.apply(small, entry, () -> {}).outcomes())
        .map(Committed.class::isInstance)
        .containsExactly(true, false);
  }

  private void apply(List<Change> changes) {
    graph.apply(0, new Commit(List.of(), changes));
  }

  private static byte[] encode(List<Change> changes) {
    return CommitCodec.encode(new Commit(List.of(), changes));
  }

  private static VertexId vertex(int number) {
    return new VertexId(Integer.toString(number), 1);
  }

  private static List<Change> useNames(int first) {
    List<Change> changes = new ArrayList<>();
    for (int number = first; number < first + BATCH; number++) {
      changes.add(put(vertex(number), "p" + number, 1L));
      changes.add(link(vertex(number), "T" + number, vertex(number)));
    }
    return changes;
  }

  private static List<Change> dropNames(int first) {
    List<Change> changes = new ArrayList<>();
    for (int number = first; number < first + BATCH; number++) {
      changes.add(new Change.Delete(vertex(number)));
    }
    return changes;
  }
}
