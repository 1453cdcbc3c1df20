package dev.abreast.graph;

import static dev.abreast.graph.Graphs.link;
import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.layout.Edges;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** What history keeps, and what it all costs in memory. */
class HistoryTest {
  private static final VertexId DEPOT = new VertexId("Depot", 0);
  private static final GraphOptions NO_HISTORY = new GraphOptions(0, 0);

  @Test
  void aRevisionStaysForAMinuteAfterItWasLastCurrent() {
    Graph graph = new Graph();
    graph.apply(1000, Commit.of(put(DEPOT, "open", true)));
    graph.apply(500_000, Commit.of(put(DEPOT, "open", false)));
    Snapshot first = graph.pin(1);
    graph.apply(560_000, Commit.of());
    assertThat(Graphs.property(first, DEPOT, "open")).isEqualTo(true);

    graph.apply(560_001, Commit.of());
    assertThat(graph.oldestRevision()).isEqualTo(2);
    assertThat(first.isReadable()).isFalse();
    assertCompacted(() -> Graphs.property(first, DEPOT, "open"));
    assertCompacted(() -> graph.pin(1));
    assertCompacted(() -> graph.pinNewest().changes(1, new TouchCheck.Masks()));
  }

  @Test
  void aRevisionThatWaitedOutAnOutageGetsItsMinuteToo() {
    var clock = new AtomicLong(-7_000);
    Graph graph = new Graph();
    graph.countAgeFromArrival(clock::get);
    graph.apply(1000, Commit.of(put(DEPOT, "open", true)));
    clock.addAndGet(90_000);
    graph.apply(1001, Commit.of(put(DEPOT, "open", false)));
    graph.apply(91_000, Commit.of());
    clock.addAndGet(59_000);
    graph.apply(150_000, Commit.of());
    assertThat(graph.oldestRevision()).isEqualTo(1);

    clock.addAndGet(2_000);
    graph.apply(152_000, Commit.of());
    assertThat(graph.oldestRevision()).isEqualTo(3);
  }

  @Test
  void theLimitOnBytesHoldsForRevisionsThatHaveJustArrived() {
    Graph graph = new Graph(new GraphOptions(60_000, 1 << 16));
    graph.countAgeFromArrival(() -> 0);
    for (int i = 0; i < 10_000; i++) {
      graph.apply(0, Commit.of(Graphs.add(DEPOT, "count", 1L)));
    }
    assertThat(graph.stats().historyBytes()).isLessThanOrEqualTo(1 << 16);
  }

  @Test
  void everyVersionOfAHotKeyCanBeReadAndOldOnesGoWhenBytesRunOut() {
    Graph graph = new Graph(new GraphOptions(60_000, 16 << 20));
    for (int i = 0; i < 400_000; i++) {
      graph.apply(0, Commit.of(Graphs.add(DEPOT, "count", 1L)));
    }
    assertThat(graph.stats().historyBytes()).isBetween(15L << 20, 16L << 20);
    assertThat(graph.stats().memoryBytes()).isLessThan(18 << 20);
    assertThat(graph.stats().historyRevisions()).isGreaterThan(120_000);
    // A walk along the versions would make this loop take hours.
    for (long revision = graph.oldestRevision(); revision <= graph.revision(); revision++) {
      assertThat(Graphs.property(graph.pin(revision), DEPOT, "count")).isEqualTo(revision);
    }
  }

  @Test
  void aFloodOfRefusedCommitsHoldsBoundedMemory() {
    Graph graph = new Graph(NO_HISTORY);
    graph.apply(0, Commit.of(put(DEPOT, "text", "x".repeat(1 << 20))));
    for (int i = 0; i < 300; i++) {
      graph.apply(0, Commit.of(put(DEPOT, "n", 1L), Graphs.add(DEPOT, "text", 1L)));
    }
    assertThat(graph.stats().memoryBytes()).isLessThan(80 << 20);
    assertThat(Graphs.contents(graph.pin(1)).vertices().get(DEPOT)).containsOnlyKeys("text");
  }

  @Test
  void changingOneEdgeOfAHubCopiesOneLeaf() {
    Graph graph = new Graph();
    graph.apply(0, Commit.of(put(DEPOT)));
    applyAll(graph, 0, 300_000, id -> put(truck(id)));
    applyAll(graph, 0, 300_000, id -> link(DEPOT, "HAS", truck(id * 7919 % 300_000)));
    long before = graph.stats().historyBytes();
    graph.apply(0, Commit.of(new Change.Unlink(new EdgePattern(DEPOT, "HAS", truck(1234)))));
    assertThat(graph.stats().historyBytes() - before).isLessThan(512);

    Snapshot snapshot = graph.pinNewest();
    int depot = Graphs.find(snapshot, DEPOT);
    assertThat(Graphs.edges(snapshot.edges(depot, null, Direction.OUT, new Cursor())))
        .hasSize(299_999);
    assertThat(snapshot.estimates().degree(depot, Name.of("HAS"), Direction.OUT))
        .isBetween(100_000L, 900_000L);
    assertThat(snapshot.estimates().degree(depot, null, Direction.IN)).isZero();
    assertThat(snapshot.estimates().degree(Graphs.find(snapshot, truck(1)), null, Direction.IN))
        .isOne();
  }

  @Test
  void theSpaceOfDeletedThingsIsUsedAgain() {
    Graph graph = new Graph(NO_HISTORY);
    graph.apply(0, Commit.of(put(DEPOT)));
    long[] bytes = new long[6];
    for (int round = 0; round < bytes.length; round++) {
      long first = round * 100_000L;
      applyAll(graph, first, 100_000, id -> put(truck(id), "plate", "T" + id));
      applyAll(graph, first, 100_000, id -> link(truck(id), "AT", DEPOT));
      bytes[round] = graph.stats().memoryBytes();
      applyAll(graph, first, 100_000, id -> new Change.Delete(truck(id)));
    }
    assertThat(bytes[5]).isLessThan(bytes[1] * 11 / 10);
  }

  @Test
  void deletionsDoNotPileUpHoweverManyACommitMakes() {
    for (int stride : List.of(0, 20_000)) {
      Graph graph = new Graph(NO_HISTORY);
      long[] bytes = new long[30];
      for (int round = 0; round < bytes.length; round++) {
        List<Change> changes = new ArrayList<>();
        for (long id = round * (long) stride; changes.size() < 40_000; id++) {
          changes.addAll(List.of(put(truck(id)), new Change.Delete(truck(id - stride))));
        }
        graph.apply(0, new Commit(List.of(), changes));
        bytes[round] = graph.stats().memoryBytes();
      }
      assertThat(bytes[29]).isLessThan(bytes[5] + (1 << 20));
      graph.close();
    }
  }

  @Test
  void memoryComesBackAfterMostOfEachPageIsDeleted() {
    Graph graph = new Graph(NO_HISTORY);
    applyAll(graph, 0, 300_000, id -> put(truck(id), "note", "x".repeat(400) + id));
    long full = graph.bytesHeld();
    applyAll(graph, 0, 300_000, id -> id % 10 == 0 ? put(truck(id)) : new Change.Delete(truck(id)));
    assertThat(graph.hasMemoryToReclaim()).isTrue();
    Snapshot snapshot = graph.pinNewest();
    while (graph.reclaimMemory()) {
      assertThat(Graphs.property(snapshot, truck(70), "note")).isEqualTo("x".repeat(400) + 70);
    }
    assertThat(graph.hasMemoryToReclaim()).isFalse();
    assertThat(graph.bytesHeld()).isLessThan(full / 3);
    assertThat(Graphs.contents(snapshot).vertices())
        .hasSize(30_000)
        .allSatisfy((id, values) -> assertThat(values).containsValue("x".repeat(400) + id.id()));
  }

  @Test
  void aVertexsHandleThatAnEdgeHasTakenOverReadsAsNoVertex() {
    Graph graph = new Graph(NO_HISTORY);
    graph.apply(0, Commit.of(put(DEPOT), put(truck(1), "plate", "T1")));
    int old = Graphs.find(graph.pinNewest(), truck(1));
    graph.apply(0, Commit.of(new Change.Delete(truck(1))));
    graph.apply(0, Commit.of(new Change.Link(new EdgeId(DEPOT, "AT", DEPOT, "k"), Update.NONE)));
    Snapshot snapshot = graph.pinNewest();
    Cursor cursor = snapshot.edges(Graphs.find(snapshot, DEPOT), null, Direction.OUT, new Cursor());
    assertThat(Graphs.edges(cursor)).containsExactly(Edges.ofCell(old));
    assertThat(snapshot.hasVertex(old)).isFalse();
    assertThat(snapshot.vertexProperties(old)).isEmpty();
    assertThat(snapshot.estimates().degree(old, null, Direction.OUT)).isZero();
  }

  @Test
  void theLogicalSizeFallsWithDeletesAtOnce() {
    Graph graph = new Graph();
    graph.apply(0, Commit.of(put(DEPOT), put(truck(0), "plate", ""), link(DEPOT, "AT", DEPOT)));
    long before = graph.logicalBytes();
    applyAll(graph, 1, 1000, id -> put(truck(id), "plate", "x".repeat(500)));
    applyAll(graph, 1, 1000, id -> link(truck(id), "AT", DEPOT));
    assertThat(graph.logicalBytes() - before).isBetween(500_000L, 600_000L);
    applyAll(graph, 1, 1000, id -> new Change.Delete(truck(id)));
    assertThat(graph.logicalBytes()).isEqualTo(before);
  }

  @Test
  void recordsThatAllGrowLeaveNoTrailOfFreeBlocks() {
    Graph graph = new Graph(NO_HISTORY);
    graph.apply(0, Commit.of(put(DEPOT)));
    applyAll(graph, 0, 100_000, id -> put(truck(id)));
    for (String type : List.of("A", "B", "C", "D", "E", "F", "G", "H")) {
      applyAll(graph, 0, 100_000, id -> link(truck(id), type, DEPOT));
    }
    assertThat(graph.stats().memoryBytes() / graph.stats().edges()).isLessThan(22);
  }

  @Test
  void anEmptyGraphIsSmall() {
    assertThat(new Graph().stats().memoryBytes()).isLessThan(512 << 10);
  }

  @Test
  void aClosedGraphCancelsItsReaders() {
    Graph graph = new Graph();
    graph.apply(0, Commit.of(put(DEPOT)));
    Snapshot snapshot = graph.pinNewest();
    int depot = Graphs.find(snapshot, DEPOT);
    graph.close();
    assertCompacted(() -> Graphs.find(snapshot, DEPOT));
    assertCompacted(() -> snapshot.hasVertex(depot));
  }

  private static void applyAll(Graph graph, long first, int count, LongFunction<Change> change) {
    for (long from = first; from < first + count; from += 1000) {
      graph.apply(
          0, new Commit(List.of(), LongStream.range(from, from + 1000).mapToObj(change).toList()));
    }
  }

  private static void assertCompacted(ThrowingCallable read) {
    assertThatThrownBy(read)
        .isInstanceOfSatisfying(
            AbreastException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.COMPACTED));
  }
}
