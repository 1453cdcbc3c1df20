package dev.abreast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaFilesTest {
  @TempDir Path path;

  @Test
  void aStartKeepsACheckpointThatItCannotRead() throws IOException {
    try (DataFolder folder = DataFolder.open(path)) {
      Path unreadable = path.resolve("checkpoints/%018d.checkpoint".formatted(1));
      Files.createDirectories(unreadable);
      try (var files = new ReplicaFiles(folder, GraphOptions.DEFAULT);
          Graph graph = files.load(_ -> {})) {
        assertThat(graph.revision()).isZero();
      }
      assertThat(unreadable).exists();
    }
  }
}
