package dev.abreast.graph;

import static dev.abreast.graph.Graphs.link;
import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.AbreastException;
import dev.abreast.model.BrokenInvariant;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Limits;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class CommitTest {
  private static final VertexId LOAD = new VertexId("Load", 8);

  private final Graph graph = new Graph();

  @Test
  void aFailedGuardSaysWhatItFound() {
    graph.apply(0, Commit.of(put(LOAD), put(truck(17)), link(LOAD, "ON", truck(17))));
    List<Guard> guards =
        List.of(
            new Guard.Exists(LOAD, Map.of("id", 8.0)),
            new Guard.Absent(new EdgePattern(null, "ON", truck(17))));
    assertThat(graph.apply(0, new Commit(guards, List.of())))
        .isEqualTo(
            new Failure(ErrorCode.GUARD_FAILED, "[\"Load\",8] is ON [\"Truck\",17]", 1, 1, -1));
  }

  @Test
  void whatCannotBeStoredIsRefusedBeforeTheLog() {
    assertRefused(put(LOAD, "id", 1L), ErrorCode.BAD_REQUEST, "cannot be set");
    assertRefused(put(LOAD, "a", Map.of()), ErrorCode.BAD_REQUEST, "\"a\" must be");
    assertRefused(put(LOAD, "a", List.of(List.of())), ErrorCode.BAD_REQUEST, "\"a\" must be");
    assertRefused(put(LOAD, "a", "\uD83D"), ErrorCode.BAD_REQUEST, "surrogate");
    assertRefused(put(LOAD, "é".repeat(129), 1L), ErrorCode.TOO_LARGE, "258 bytes");
    assertRefused(put(new VertexId("A", "x".repeat(1025))), ErrorCode.TOO_LARGE, "vertex id");
  }

  @Test
  void removedEdgesCountAsChanges() {
    graph.apply(0, Commit.of(put(LOAD), put(truck(1)), link(LOAD, "ON", truck(1))));
    List<Change> changes =
        new ArrayList<>(Collections.nCopies(Limits.CHANGES_IN_COMMIT - 1, put(truck(2))));
    changes.add(new Change.Delete(LOAD));
    Failure failure = (Failure) graph.apply(0, new Commit(List.of(), changes));
    assertThat(failure.code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(graph.stats().vertices()).isEqualTo(2);
    changes.removeFirst();
    assertThat(graph.apply(0, new Commit(List.of(), changes))).isEqualTo(new Committed(2, 0));
  }

  @Test
  void propertiesCannotGrowPastTheirLimit() {
    String large = "x".repeat(9 << 20);
    graph.apply(0, Commit.of(put(LOAD, "a", large)));
    assertThat(((Failure) graph.apply(0, Commit.of(put(LOAD, "b", large)))).code())
        .isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(Graphs.contents(graph.pinNewest()).vertices().get(LOAD)).containsOnlyKeys("a");
  }

  @Test
  void aKeyedEdgeCanBeLookedForAfterItsWholeLifeInOneCommit() {
    Change make = new Change.Link(new EdgeId(LOAD, "ON", truck(1), "k"), Update.NONE);
    Change remove = new Change.Unlink(new EdgePattern(LOAD, "ON", truck(1), "k"));
    assertThat(graph.apply(0, Commit.of(put(LOAD), put(truck(1)), make, remove, remove)))
        .isEqualTo(new Committed(1, 0));
    assertThat(graph.effectsOf(1)).containsExactly(put(LOAD), put(truck(1)));
  }

  /** Among this many, some vertices' hashes are those of edges. */
  @Test
  void aVertexMayShareItsHashWithAKeyedEdge() {
    graph.apply(0, Commit.of(put(LOAD)));
    for (int first = 0; first < 400_000; first += 1000) {
      List<Change> changes = new ArrayList<>();
      for (int id = first; id < first + 1000; id++) {
        changes.add(put(truck(id)));
        changes.add(new Change.Link(new EdgeId(truck(id), "ON", LOAD, "k" + id), Update.NONE));
      }
      graph.apply(0, new Commit(List.of(), changes));
    }
    assertThat(graph.stats().edges()).isEqualTo(400_000);
    graph.close();
  }

  @Test
  void timeNeverGoesBackwards() {
    graph.apply(2000, Commit.of());
    assertThat(graph.apply(1000, Commit.of())).isEqualTo(new Committed(2, 2000));
  }

  @Test
  void aWriteTouchesOnlyThePropertiesThatItChanges() {
    graph.apply(0, Commit.of(put(LOAD, "a", 1L), put(LOAD, "b", 1L)));
    graph.apply(0, Commit.of(put(LOAD, "a", 1L), put(LOAD, "b", 1.0), put(LOAD, "c", null)));
    graph.apply(0, Commit.of(put(LOAD), Graphs.add(LOAD, "a", 0L)));
    List<Long> masks = new ArrayList<>();
    var reported = new TouchCheck.Masks();
    graph.pin(3).changes(1, reported);
    masks.addAll(reported.masks.values());
    assertThat(masks).containsOnly(graph.pinNewest().mask(Name.of("b"))).hasSize(1);
    assertThat(graph.pinNewest().mask(Name.of("c"))).isEqualTo(Keys.ALL_PROPERTIES);
  }

  @Test
  void aReplicaThatStoppedInABlockGivesNoCheckpoint() {
    List<byte[]> commits =
        List.of(
            CommitCodec.encode(Commit.of(put(LOAD, "a", 1L))),
            CommitCodec.encode(Commit.of(put(LOAD, "a", 2L))));
    Block both = graph.apply(0, commits).block();
    var checks = new AtomicInteger();
    try (Graph replica = new Graph()) {
      LongConsumer stopAtSecond =
          _ -> {
            if (checks.incrementAndGet() == 2) {
              throw new CancellationException();
            }
          };
      assertThatThrownBy(() -> replica.replay(both, stopAtSecond))
          .isInstanceOf(CancellationException.class);
      assertThatThrownBy(() -> replica.checkpoint(false).close())
          .hasMessageContaining("middle of a commit");
    }
  }

  @Test
  void aReplicaTakesOnlyTheNextBlockOfItsOwnHistory() {
    Block first = block(graph, put(LOAD, "a", 1L));
    Block second = block(graph, put(LOAD, "a", 2L));
    Graph other = new Graph();
    assertThatThrownBy(() -> other.replay(second)).isInstanceOf(BrokenInvariant.class);
    block(other, put(LOAD, "a", 3L));
    assertThatThrownBy(() -> other.replay(second)).isInstanceOf(BrokenInvariant.class);
    assertThat(other.revision()).isEqualTo(1);

    byte[] damaged = first.bytes().clone();
    damaged[damaged.length - 1]++;
    assertThatThrownBy(() -> Block.of(damaged)).hasMessageContaining("damaged");
  }

  @Test
  void aBlockThatHasAnotherEffectHereIsNotPublished() {
    block(graph, put(LOAD, "a", 1L));
    Block second = block(graph, Graphs.add(LOAD, "a", 1L));
    Graph diverged = new Graph();
    block(diverged, put(LOAD, "a", 5L));
    Block following =
        Block.seal(second.bytes().clone(), FeatureLevel.NEWEST, diverged.head(), second.head());
    assertThatThrownBy(() -> diverged.replay(following)).hasMessageContaining("led to");
    assertThat(Graphs.property(diverged.pinNewest(), LOAD, "a")).isEqualTo(5L);
  }

  private static Block block(Graph graph, Change change) {
    return graph.apply(0, List.of(CommitCodec.encode(Commit.of(change)))).block();
  }

  private static void assertRefused(Change change, ErrorCode code, String words) {
    assertThatThrownBy(() -> CommitCodec.encode(Commit.of(change)))
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(AbreastException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
