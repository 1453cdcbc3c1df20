package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DefinitionsTest {
  private final Graph graph = new Graph();

  @AfterEach
  void close() {
    graph.close();
  }

  @Test
  void eachRevisionOfABlockHasItsOwnOnVotersAndReplicas() {
    Applied applied =
        graph.apply(
            1, List.of(define("a", "1"), define("b", "2"), define("a", "1"), define("b", "3")));
    try (Graph replica = new Graph()) {
      replica.replay(applied.block());
      for (Graph node : List.of(graph, replica)) {
        assertThat(node.definitionsAt(1).all()).containsOnlyKeys("a");
        assertThat(node.definitionsAt(3).find("b")).isEqualTo(query("2"));
        assertThat(node.definitions().revisionOf("a")).isEqualTo(1);
        assertThat(node.definitions().revisionOf("b")).isEqualTo(4);
      }
    }
  }

  @Test
  void aCommitMadeFromOldDefinitionsWaitsForItsRetry() {
    apply(define("a", "1"));
    byte[] stale = expandedBy(graph.definitions());
    apply(define("a", "2"));
    assertThat(apply(stale)).isEqualTo(Definitions.OUTDATED);
    Outcome first = apply(expandedBy(graph.definitions()));
    assertThat(first).isInstanceOf(Committed.class);
    assertThat(apply(stale)).isEqualTo(first);
  }

  @Test
  void aLateCopyOfAKeyedChangeUndoesNothing() {
    var key = new RetryKey("w", 1);
    byte[] keyed = CommitFormat.withRetryKey(define("a", "1"), key);
    Outcome first = apply(keyed);
    assertThat(graph.definitions().find("a")).isEqualTo(query("1"));
    apply(define("a", "2"));
    assertThat(apply(keyed)).isEqualTo(first);
    assertThat(((Failure) apply(CommitFormat.withRetryKey(define("a", "3"), key))).code())
        .isEqualTo(ErrorCode.SEQ_REUSED);
    assertThat(graph.definitions().find("a")).isEqualTo(query("2"));
  }

  @Test
  void aChangeThatNamesOlderDefinitionsIsRefusedUnlessItHasApplied() {
    byte[] keyed = CommitFormat.withRetryKey(define("a", "2"), new RetryKey("w", 1));
    apply(whileDefinedAt(define("a", "1"), CommitFormat.NEVER_DEFINED));
    assertThat(apply(whileDefinedAt(keyed, CommitFormat.NEVER_DEFINED)))
        .isEqualTo(Definitions.OUTDATED);

    Outcome applied = apply(whileDefinedAt(keyed, 1));

    assertThat(graph.definitions().find("a")).isEqualTo(query("2"));
    assertThat(apply(whileDefinedAt(keyed, CommitFormat.OTHER_DEFINITIONS))).isEqualTo(applied);
  }

  @Test
  void theirSizeAndTheirHistoryAreBounded() {
    String half = " ".repeat(Limits.DEFINITION_BYTES / 2);
    apply(define("a", half));
    assertThat(((Failure) apply(define("b", half))).code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(graph.definitions().all()).containsOnlyKeys("a");
    for (int i = 0; i < 20; i++) {
      apply(define("a", "" + i));
    }
    assertThat(graph.definitionsAt(1).find("a")).as("while in history").isEqualTo(query(half));
    for (int i = 0; i < 20; i++) {
      graph.apply(100_000, List.of(define("a", "" + i)));
    }
    assertThatThrownBy(() -> graph.definitionsAt(1)).hasMessageContaining("no longer kept");
  }

  @Test
  void theyNeedTheSecondLevel() {
    try (Graph old = new Graph(GraphOptions.DEFAULT, FeatureLevel.ONE)) {
      assertThat(old.apply(1, List.of(define("a", "1"))).outcomes())
          .containsExactly(OutcomeCodec.LEVEL_TOO_LOW);
    }
  }

  private Outcome apply(byte[] commit) {
    return graph.apply(1, List.of(commit)).outcomes().getFirst();
  }

  private static byte[] whileDefinedAt(byte[] defining, long revision) {
    return CommitFormat.whileDefinedAt(defining, revision, FeatureLevel.TWO);
  }

  private static byte[] expandedBy(Definitions definitions) {
    var codec = new CommitCodec();
    codec.expandedAt(definitions.revision(), new byte[] {1});
    return codec.finish(Commit.of().withRetryKey(new RetryKey("w", 1)));
  }

  private static byte[] define(String name, String value) {
    return CommitCodec.defining(Map.of(name, query(value)), false);
  }

  private static Definition query(String value) {
    return new Definition.Query(new Member("RETURN " + value), true);
  }
}
