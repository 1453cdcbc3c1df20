package dev.abreast.graph;

import static dev.abreast.graph.FeatureLevel.ONE;
import static dev.abreast.graph.FeatureLevel.TWO;
import static dev.abreast.graph.GraphOptions.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.RetryKey;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
  private static final Commit ADD = Commit.of(Graphs.add(Graphs.truck(1), "n", 1L));

  private final Graph graph = new Graph(DEFAULT, ONE);

  @Test
  void aReplicaFollowsTheLevelOfEachBlock() {
    Graph replica = new Graph();
    replica.replay(Block.of(add().bytes()));
    assertThat(replica.level()).isEqualTo(ONE);
    graph.raiseLevel(TWO);
    replica.replay(Block.of(add().bytes()));
    assertThat(replica.level()).isEqualTo(TWO);
    assertThat(replica.head()).isEqualTo(graph.head());
  }

  @Test
  void theLevelNeverFalls() {
    graph.raiseLevel(TWO);
    graph.raiseLevel(ONE);
    assertThat(graph.level()).isEqualTo(TWO);
  }

  @Test
  void aCheckpointKeepsItsLevel() throws IOException {
    for (FeatureLevel level : FeatureLevel.values()) {
      graph.raiseLevel(level);
      add();
      assertThat(Graphs.load(Graphs.bytes(graph.checkpoint(false)), DEFAULT).level())
          .isEqualTo(level);
    }
  }

  @Test
  void aCommitThatNeedsALevelIsRefusedBeforeItAndAppliedOnceAfter() {
    byte[] commit =
        Envelope.needing(TWO, CommitCodec.encode(ADD.withRetryKey(new RetryKey("w", 1))));
    assertThat(CommitFormat.hasRetryKey(commit)).isTrue();
    assertThat(graph.apply(5, List.of(commit)).outcomes())
        .containsExactly(OutcomeCodec.LEVEL_TOO_LOW);
    graph.raiseLevel(TWO);
    Applied applied = graph.apply(5, List.of(commit, commit));
    assertThat(applied.outcomes()).containsExactly(new Committed(1, 5), new Committed(1, 5));
    new Graph().replay(applied.block());
  }

  @Test
  void aLevelOfALaterReleaseAsksForAnUpgrade() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FeatureLevel.of(FeatureLevel.NEWEST.number() + 1))
        .withMessageContaining("upgrade");
  }

  private Block add() {
    return graph.apply(5, List.of(CommitCodec.encode(ADD))).block();
  }
}
