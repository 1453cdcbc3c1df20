package dev.abreast.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
  @Test
  void deletingGentlyLeavesASecondNameWhole(@TempDir Path folder) throws IOException {
    Path file = Files.write(folder.resolve("file"), new byte[3 << 20]);
    Path kept = Files.createLink(folder.resolve("kept"), file);

    Disk.deleteGently(file);
    assertThat(file).doesNotExist();
    assertThat(kept).hasSize(3 << 20);

    Disk.deleteGently(file);
    Disk.deleteGently(kept);
    assertThat(folder).isEmptyDirectory();
  }
}
