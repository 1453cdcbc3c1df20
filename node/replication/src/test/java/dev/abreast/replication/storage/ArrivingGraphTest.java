package dev.abreast.replication.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy that is loaded while it arrives gives the graph of the finished checkpoint, or none. */
@Timeout(120)
class ArrivingGraphTest {
  @TempDir Path path;
  private final Graph peer = new Graph();
  private ArrivingGraph arriving = new ArrivingGraph(GraphOptions.DEFAULT);
  private Checkpoints checkpoints;

  /** Only the usual way of loading calls the watch. */
  private boolean loadedFromFile;

  @BeforeEach
  void fillPeer() {
    checkpoints = new Checkpoints(path);
    grow(30);
  }

  @AfterEach
  void close() {
    arriving.close();
    peer.close();
  }

  @Test
  void aCopyIsLoadedOnceAndTakesIncrements() throws IOException {
    receive(body());

    StoredGraph stored = load();

    assertThat(loadedFromFile).isFalse();
    assertThat(stored.graph().head()).isEqualTo(peer.head());
    assertThat(stored.graph().stats().vertices()).isEqualTo(30);
    stored.graph().apply(1, put(99));
    try (Capture state = stored.capture(false)) {
      assertThat(checkpoints.save("id", new byte[0], state, true, _ -> true).isIncrement())
          .isTrue();
    }
    assertThat(load().graph().head()).isEqualTo(stored.graph().head());
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 1})
  void aCopyThatIsGivenUpIsNeverUsed(double share) throws IOException {
    checkpoints.write("id", new byte[0], out -> out.write(body()));
    var saved = peer.head();
    grow(1);
    try (CheckpointDraft draft = checkpoints.begin("id", new byte[0])) {
      arriving.begin(draft);
      ByteBuffer body = body();
      draft.write(body.limit((int) (share * body.limit())));
      // This fills the last chunk, so that all of the body can be read.
      draft.write(ByteBuffer.allocate(share == 1 ? Checkpoint.CHUNK_BYTES : 0));
    }

    assertThat(load().graph().head()).isEqualTo(saved);
  }

  @Test
  void aCopyIsNotTakenForALaterCheckpoint() throws IOException {
    receive(body());
    grow(1);
    checkpoints.write("id", new byte[0], out -> out.write(body()));

    assertThat(load().graph().head()).isEqualTo(peer.head());
  }

  @Test
  void aSecondCopyEndsTheLoadOfOneThatHasStalled() throws IOException {
    try (CheckpointDraft stalled = checkpoints.begin("id", new byte[0])) {
      arriving.begin(stalled);
      stalled.write(body().limit(Checkpoint.CHUNK_BYTES));
      grow(1);
      receive(body());
    }

    assertThat(load().graph().head()).isEqualTo(peer.head());
    assertThat(loadedFromFile).isFalse();
  }

  @Test
  void aDamagedCopyFailsAsItsFileDoes() throws IOException {
    ByteBuffer body = body();
    receive(body.put(2_000_000, (byte) ~body.get(2_000_000)));

    assertThatThrownBy(this::load).hasMessageContaining("a checksum does not match");
  }

  @Test
  void aGraphThatMayNotFitWaitsForTheUsualChecks() throws IOException {
    var small = new GraphOptions(1000, 1 << 20, 1 << 20);
    arriving = new ArrivingGraph(small);
    // Loading runs up to 48 MiB behind its checks.
    grow((int) ((small.memoryBytes() + (64 << 20)) / 100_000));
    receive(body());

    assertThat(load().graph().head()).isEqualTo(peer.head());
    assertThat(loadedFromFile).isTrue();
  }

  private void grow(int vertices) {
    for (int i = 0; i < vertices; i++) {
      peer.apply(1, put(peer.revision()));
    }
  }

  private static Commit put(long id) {
    Update text = Update.setting(Map.of("text", "x".repeat(100_000)));
    return Commit.of(new Change.Put(new VertexId("Note", id), text));
  }

  private ByteBuffer body() throws IOException {
    var bytes = new ByteArrayOutputStream();
    peer.checkpointForReplica().writeTo(Channels.newChannel(bytes));
    return ByteBuffer.wrap(bytes.toByteArray());
  }

  private void receive(ByteBuffer body) throws IOException {
    try (CheckpointDraft draft = checkpoints.begin("id", new byte[0])) {
      arriving.begin(draft);
      draft.write(body);
      draft.commit();
    }
  }

  private StoredGraph load() throws IOException {
    try (Checkpoint latest = requireNonNull(checkpoints.latest())) {
      return arriving.load(latest, _ -> loadedFromFile = true);
    }
  }
}
