package dev.abreast.graph;

import static dev.abreast.graph.GraphOptions.DEFAULT;
import static dev.abreast.graph.Graphs.put;
import static dev.abreast.model.Update.NONE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveGraph;
import dev.abreast.oracle.RandomCommits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckpointTest {
  private final Graph graph = new Graph(new GraphOptions(0, 0));

  @BeforeEach
  void populate() {
    graph.apply(5, new RandomCommits(1).population(5));
  }

  @Test
  void anyChangedOrMissingByteIsNoticed() {
    byte[] whole = Graphs.bytes(graph.checkpoint(true));
    for (int i = 0; i < whole.length; i++) {
      byte[] damaged = whole.clone();
      damaged[i] ^= (byte) (1 << (i % 8));
      assertThatIOException().isThrownBy(() -> Graphs.load(damaged, DEFAULT));
      byte[] cut = Arrays.copyOf(whole, i);
      assertThatIOException()
          .isThrownBy(() -> Graphs.load(cut, DEFAULT))
          .withMessageContaining("cut");
    }
  }

  @Test
  void theClustersOwnCommitsAreCountedOnEveryCopy() throws IOException {
    Graph replica = Graphs.load(Graphs.bytes(graph.checkpoint(false)), DEFAULT);
    byte[] own = CommitCodec.ownEmptyCommit();
    replica.replay(graph.apply(6, List.of(own, CommitCodec.encode(Commit.of()), own)).block());
    Graph restarted = Graphs.load(Graphs.bytes(replica.checkpoint(false)), DEFAULT);
    for (Graph copy : List.of(graph, replica, restarted)) {
      assertThat(copy.revision()).isEqualTo(4);
      assertThat(copy.stats().ownEmptyCommits()).isEqualTo(2);
    }
  }

  @Test
  void aCheckpointHoldsNothingOfWhatWasDeleted() {
    Graph recent = new Graph();
    VertexId gone = new VertexId("User", "secret-id");
    VertexId back = new VertexId("User", "secret-again");
    EdgeId edge = new EdgeId(gone, "KNOWS", back, "secret-key");
    recent.apply(0, Commit.of(put(gone, "a", "secret"), put(back), new Change.Link(edge, NONE)));
    recent.apply(0, Commit.of(new Change.Delete(gone), new Change.Delete(back)));
    Checkpoint checkpoint = recent.checkpoint(false);
    recent.apply(0, Commit.of(put(back)));
    assertThat(new String(Graphs.bytes(checkpoint), ISO_8859_1)).doesNotContain("secret");
  }

  @Test
  void anotherVersionIsNamed() {
    byte[] bytes = Graphs.bytes(graph.checkpoint(true));
    bytes[Long.BYTES] = 99;
    assertThatIOException()
        .isThrownBy(() -> Graphs.load(bytes, DEFAULT))
        .withMessageContaining("format 99");
  }

  @Test
  void loadingReadsNothingPastTheEnd() throws IOException {
    byte[] bytes = Graphs.bytes(graph.checkpoint(false));
    ByteArrayInputStream in = new ByteArrayInputStream(Arrays.copyOf(bytes, bytes.length + 3));
    assertThat(Graph.read(Channels.newChannel(in), DEFAULT).head()).isEqualTo(graph.head());
    assertThat(in.available()).isEqualTo(3);
  }

  @Test
  void aCheckpointOutlastsHistory() throws IOException {
    NaiveGraph expected = Graphs.contents(graph.pinNewest());
    Checkpoint checkpoint = graph.checkpoint(true);
    HubCommits commits = new HubCommits(1, 100);
    for (int i = 0; i < 1000; i++) {
      graph.apply(1000L * i, commits.next());
    }
    assertThat(Graphs.contents(Graphs.load(Graphs.bytes(checkpoint), DEFAULT).pinNewest()))
        .isEqualTo(expected);
  }

  @Test
  void aStalledCheckpointFailsInsteadOfHoldingMemoryWithoutBound() {
    Checkpoint checkpoint = graph.checkpoint(true);
    for (int i = 0; i < 141; i++) {
      graph.apply(5, Commit.of(put(Graphs.truck(1), "text", "x".repeat((8 << 20) - i))));
    }
    assertThat(graph.stats().memoryBytes()).isLessThan(64 << 20);
    assertThatThrownBy(() -> Graphs.bytes(checkpoint)).hasMessageContaining("more slowly");
    graph.close();
  }

  @Test
  void aCheckpointOfAClosedGraphFails() {
    Checkpoint checkpoint = graph.checkpoint(true);
    graph.close();
    assertThatThrownBy(() -> Graphs.bytes(checkpoint)).hasMessageContaining("closed");
  }
}
