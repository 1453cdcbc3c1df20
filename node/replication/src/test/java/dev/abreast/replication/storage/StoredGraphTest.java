package dev.abreast.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which checkpoints are increments, and what becomes of their files. */
class StoredGraphTest {
  private static final int VERTICES = 100;

  @TempDir Path path;
  private Checkpoints checkpoints;
  private StoredGraph stored = new StoredGraph(new Graph());

  @BeforeEach
  void saveAGraph() throws IOException {
    checkpoints = new Checkpoints(path);
    change(VERTICES);
    assertThat(save().isIncrement()).isFalse();
  }

  @Test
  void incrementsGoOnAfterARestart() throws IOException {
    for (int i = 0; i < 3; i++) {
      change(1);
      assertThat(save().isIncrement()).isTrue();
      restart();
    }
    assertThat(files()).hasSize(4);
  }

  @Test
  void filesThatOutgrowTheGraphAreReplaced() throws IOException {
    change(VERTICES);
    assertThat(save().isIncrement()).isTrue();
    change(1);

    assertThat(save().isIncrement()).isFalse();
    assertThat(files()).hasSize(1);
    restart();
  }

  @Test
  void aPeersCopyOfIncrementsIsOneFileThatTakesMore() throws IOException {
    change(1);
    save();
    try (Checkpoint offered = checkpoints.latest();
        CheckpointDraft copy = checkpoints.begin("id", new byte[0])) {
      for (long chunk = 0; chunk < offered.chunks(); chunk++) {
        copy.write(offered.chunk(chunk));
      }
      copy.commit();
    }
    restart();
    change(2);

    assertThat(save().isIncrement()).isTrue();
    assertThat(files()).hasSize(2);
    restart();
  }

  @Test
  void aCheckpointThatTheGraphNeverLoadedIsNotAddedTo() throws IOException {
    writeAnother();

    assertThat(save().isIncrement()).isFalse();
    restart();
  }

  @Test
  void anIncrementWhoseParentIsReplacedMeanwhileFails() throws IOException {
    change(VERTICES / 2);
    try (CheckpointDraft other = checkpoints.begin("id", new byte[0])) {
      LongPredicate replacing = _ -> !other.isOpen() || commit(other);

      assertThatThrownBy(() -> save(replacing)).hasMessageContaining("has replaced");
    }
    assertThat(save().isIncrement()).isFalse();
    restart();
  }

  @Test
  void aMissingParentIsDamageThatTheNextCheckpointHeals() throws IOException {
    change(1);
    save();
    Files.delete(files().getFirst());

    assertThatThrownBy(checkpoints::latest).isInstanceOf(DamagedFileException.class);
    assertThat(save().isIncrement()).isFalse();
    restart();
  }

  @Test
  void aLargeCheckpointThatIsOpenOutlivesItsReplacement() throws IOException {
    change(VERTICES * 10);
    save();
    change(VERTICES * 10);
    save();
    try (Checkpoint open = checkpoints.latest()) {
      assertThat(save(_ -> false).isIncrement()).isFalse();

      assertThat(Graph.read(open, GraphOptions.DEFAULT).head()).isEqualTo(stored.graph().head());
    }
  }

  private void change(int vertices) {
    for (long id = 0; id < vertices; id++) {
      String text = stored.graph().revision() + "x".repeat(10_000);
      Change put = new Change.Put(new VertexId("V", id), Update.setting(Map.of("text", text)));
      stored.graph().apply(0, Commit.of(put));
    }
  }

  private Checkpoints.Saved save() throws IOException {
    return save(_ -> true);
  }

  private Checkpoints.Saved save(LongPredicate isLate) throws IOException {
    try (Capture state = stored.capture(true)) {
      return checkpoints.save("id", new byte[0], state, true, isLate);
    }
  }

  private void writeAnother() throws IOException {
    checkpoints.write("id", new byte[0], new Graph().checkpoint(true)::writeTo);
  }

  private static boolean commit(CheckpointDraft draft) {
    try {
      return draft.commit() > 0;
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private void restart() throws IOException {
    try (Graph before = stored.graph();
        Checkpoint latest = new Checkpoints(path).latest()) {
      stored = StoredGraph.load(latest, GraphOptions.DEFAULT);
      assertThat(stored.graph().head()).isEqualTo(before.head());
      assertThat(stored.graph().pinNewest().vertexProperties(1))
          .isEqualTo(before.pinNewest().vertexProperties(1));
    }
  }

  private List<Path> files() throws IOException {
    return Disk.list(path, ".*");
  }
}
