package dev.abreast.graph;

import static dev.abreast.graph.Graphs.add;
import static dev.abreast.graph.Graphs.link;
import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Stage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StagedTest {
  private static final String TEN_MIB = "x".repeat(10 << 20);

  private Graph graph = new Graph();
  private final Graph replica = new Graph();
  private long now = 1_000_000;
  private long limitBytes = Stamp.NO_LIMIT;
  private long heapBytes = Stamp.NO_LIMIT;

  private static Commit part(String name, int number, Change... changes) {
    return Commit.of(changes).asPart(new Stage(name, number, false));
  }

  private static Commit last(String name, int number, Change... changes) {
    return Commit.of(changes).asPart(new Stage(name, number, true));
  }

  /** Applies one log entry, which the replica follows, and returns the last outcome. */
  private Outcome apply(Commit... commits) {
    Applied applied =
        graph.apply(
            new Stamp(graph.level(), now, now, limitBytes, heapBytes),
            Stream.of(commits).map(CommitCodec::encode).toList(),
            () -> {});
    if (applied.block() != null) {
      replica.replay(applied.block());
    }
    assertThat(replica.head()).isEqualTo(graph.head());
    return commits.length == 0 ? null : applied.outcomes().getLast();
  }

  private ErrorCode refusal(Commit commit) {
    return ((Failure) apply(commit)).code();
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      now += 1000;
      apply();
    }
  }

  @Test
  void partsShowNothingUntilTheLastAndThenApplyInOrderAtOneRevision() {
    Commit first = part("s", 0, put(truck(1), "km", 1L)).withRetryKey(new RetryKey("w", 1));
    apply(first, first, part("s", 1, put(truck(2)), add(truck(1), "km", 2L)));
    assertThat(graph.stats().vertices()).isZero();

    apply(
        Commit.of(put(truck(3))),
        last("s", 2, link(truck(1), "TOWS", truck(3))),
        Commit.of(add(truck(1), "km", 4L)));
    for (Graph copy : List.of(graph, replica)) {
      assertThat(Graphs.find(copy.pin(3), truck(1))).isEqualTo(Snapshot.NONE);
      assertThat(copy.effectsOf(4)).hasSize(3);
      assertThat(Graphs.property(copy.pin(4), truck(1), "km")).isEqualTo(3L);
      assertThat(Graphs.property(copy.pin(5), truck(1), "km")).isEqualTo(7L);
    }
    assertThat(graph.stats().sizeBytes() - graph.logicalBytes()).isLessThan(512);
  }

  @Test
  void aRefusalAppliesNothingAndEndsTheStage() {
    apply(part("s", 0, put(truck(1)), put(truck(2))));
    var failure = (Failure) apply(last("s", 1, link(truck(1), "TOWS", truck(9))));
    assertThat(failure.code()).isEqualTo(ErrorCode.MISSING_VERTEX);
    assertThat(failure.index()).isEqualTo(2);
    assertThat(refusal(last("s", 1))).isEqualTo(ErrorCode.EXPIRED);

    apply(part("t", 0, put(truck(1))));
    Commit guarded = new Commit(List.of(new Guard.Exists(truck(1), Map.of())), List.of());
    assertThat(refusal(guarded.asPart(new Stage("t", 1, true)))).isEqualTo(ErrorCode.GUARD_FAILED);
    assertThat(graph.stats().sizeBytes()).isZero();

    apply(part("u", 0, put(truck(1))));
    assertThat(refusal(last("u", 2))).isEqualTo(ErrorCode.EXPIRED);
    assertThat(apply(Commit.of(put(truck(5))))).isInstanceOf(Committed.class);
    assertThat(replica.stats().vertices()).isEqualTo(1);
  }

  @Test
  void aStageSurvivesACheckpointAndExpiresAMinuteAfterItsLastPart() throws IOException {
    apply(part("kept", 0, put(truck(1))), part("left", 0, put(truck(2))));
    pass(40);
    apply(part("kept", 1, put(truck(3))));
    Graph backup = Graphs.load(Graphs.bytes(graph.checkpoint(false)), GraphOptions.DEFAULT);
    assertThat(backup.stats().sizeBytes()).isZero();
    long size = graph.stats().sizeBytes();
    graph = Graphs.load(Graphs.bytes(graph.checkpoint(true)), GraphOptions.DEFAULT);
    assertThat(graph.stats().sizeBytes()).isEqualTo(size);

    pass(40);
    assertThat(refusal(last("left", 1))).isEqualTo(ErrorCode.EXPIRED);
    assertThat(apply(last("kept", 2))).isInstanceOf(Committed.class);
    assertThat(replica.stats().vertices()).isEqualTo(2);
  }

  @Test
  void aFormerVoterThatReplaysBlocksForgetsItsStages() throws IOException {
    apply(part("s", 0, put(truck(1), "km", 1L)));
    Graph former = Graphs.load(Graphs.bytes(graph.checkpoint(true)), GraphOptions.DEFAULT);

    former.replay(graph.apply(now, List.of(CommitCodec.encode(last("s", 1)))).block());

    Graph recovered = Graphs.load(Graphs.bytes(former.checkpoint(true)), GraphOptions.DEFAULT);
    assertThat(recovered.apply(now, last("s", 1)))
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.EXPIRED));
  }

  @Test
  void aStageExpiresOnAQuietClusterToo() throws IOException {
    apply(part("s", 0, put(truck(1))).withRetryKey(new RetryKey("w", 1)));
    now += 40_000;
    apply(Commit.of());
    graph = Graphs.load(Graphs.bytes(graph.checkpoint(true)), GraphOptions.DEFAULT);
    now += 21_000;
    assertThat(refusal(last("s", 1))).isEqualTo(ErrorCode.EXPIRED);
  }

  @Test
  void partsCountUnderTheLimitAndShareOneRoom() {
    limitBytes = 25 << 20;
    for (int i = 0; i < 3; i++) {
      assertThat(apply(part("s", i, put(truck(i), "log", TEN_MIB)))).isInstanceOf(Committed.class);
    }
    assertThat(refusal(Commit.of(put(truck(7))))).isEqualTo(ErrorCode.GRAPH_FULL);
    assertThat(refusal(part("t", 0, put(truck(8), "log", TEN_MIB))))
        .isEqualTo(ErrorCode.OVERLOADED);
    assertThat(refusal(last("s", 3))).isEqualTo(ErrorCode.GRAPH_FULL);
    assertThat(graph.stats().sizeBytes()).isZero();

    for (int i = 0; i < 3; i++) {
      apply(part("t", i, put(truck(1), "log", TEN_MIB)));
    }
    assertThat(refusal(part("t", 3, put(truck(1), "log", TEN_MIB)))).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(graph.stats().sizeBytes()).isZero();
  }

  @Test
  void theRoomFitsTheSmallestHeapWhateverTheLimit() {
    heapBytes = 256 << 20;
    for (int i = 0; i < 2; i++) {
      assertThat(apply(part("s", i, put(truck(i), "log", TEN_MIB)))).isInstanceOf(Committed.class);
    }
    assertThat(refusal(part("s", 2, put(truck(2), "log", TEN_MIB)))).isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void aStageMayHaveMoreChangesThanOneCommit() {
    apply(Commit.of(put(truck(1)), link(truck(1), "TOWS", truck(1))));
    Change[] many =
        LongStream.range(0, 600_000).mapToObj(_ -> add(truck(2), "n", 1L)).toArray(Change[]::new);
    apply(part("s", 0, many), part("s", 1, many), last("s", 2, new Change.Delete(truck(1))));
    assertThat(Graphs.property(replica.pinNewest(), truck(2), "n")).isEqualTo(1_200_000L);
  }

  @Test
  void itNeedsTheSecondLevelAndPlainChanges() {
    Graph old = new Graph(GraphOptions.DEFAULT, FeatureLevel.ONE);
    assertThat(old.apply(now, part("s", 0, put(truck(1))))).isEqualTo(OutcomeCodec.LEVEL_TOO_LOW);
    assertThatThrownBy(() -> apply(part("s", 0, new Change.Cypher(new Member("CREATE (:T)")))))
        .hasMessageContaining("Cypher");
  }
}
