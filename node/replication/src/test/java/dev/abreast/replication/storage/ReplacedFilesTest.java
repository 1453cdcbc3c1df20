package dev.abreast.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacedFilesTest {
  private static final long MIB = 1 << 20;

  @TempDir Path path;
  private DataFolder folder;
  private ReplacedFiles replaced;
  private long diskBytes = 1L << 40;

  @BeforeEach
  void open() throws IOException {
    folder = DataFolder.open(path);
    replaced = new ReplacedFiles(folder, this::freeBytes, folder::linkHistory);
  }

  @AfterEach
  void close() throws IOException {
    folder.close();
  }

  @Test
  void laterCopiesPushNothingOutWhileTheDiskHasRoom() throws IOException {
    for (int bytes = 1; bytes <= 12; bytes++) {
      copy(bytes);
    }

    assertThat(kept()).hasSize(11).startsWith("1", "2").endsWith("10", "11");
    assertThat(Disk.list(path.resolve("before-copy-1/checkpoints"), ".*")).hasSize(1);
    try (DataFolder first = DataFolder.open(path.resolve("before-copy-1"));
        Checkpoint checkpoint = first.checkpoints().latest()) {
      assertThat(checkpoint.read(ByteBuffer.allocate(20))).isEqualTo(1);
    }
  }

  @Test
  void theOlderFoldersTakeAtMostAQuarterOfWhatIsFree() throws IOException {
    diskBytes = 290 * MIB;
    for (int i = 0; i < 5; i++) {
      copy(40 * MIB);
    }

    assertThat(kept()).containsExactly("3", "4");
  }

  @Test
  void theOldestMakeWayForWhatTheNodeMustWriteUnlessTheyHaveBeenOpened() throws IOException {
    for (int i = 0; i < 5; i++) {
      copy(2 * MIB);
    }
    DataFolder.open(path.resolve("before-copy-1")).close();
    diskBytes += ReplacedFiles.SPARE_BYTES - freeBytes();

    replaced.makeRoom(0);
    assertThat(kept()).containsExactly("1", "2", "3", "4");
    replaced.makeRoom(MIB);
    assertThat(kept()).containsExactly("1", "3", "4");
    replaced.makeRoom(100 * MIB);
    assertThat(kept()).containsExactly("1");
  }

  @Test
  void aLaterCheckpointDoesNotShrinkAKeptFileThatAKillHasLeftBehind() throws IOException {
    copy(20 * MIB);
    replaced.keep();

    Path draft = Files.createFile(path.resolve("checkpoints/next.draft"));
    folder.checkpoints().publish(draft, Checkpoints.NO_PARENT, true);

    Path kept = Disk.list(path.resolve("before-copy-1/checkpoints"), ".*").getFirst();
    assertThat(Files.size(kept)).isGreaterThan(20 * MIB);
  }

  @Test
  void onlyALackOfRoomLetsACopyGoOnWithoutKeepingTheOldFiles() throws IOException {
    copy(MIB);
    ReplacedFiles.Linker failing =
        (draft, _) -> {
          Files.createDirectories(draft);
          throw new IOException("the files could not be copied");
        };
    replaced = new ReplacedFiles(folder, this::freeBytes, failing);
    assertThatIOException().isThrownBy(replaced::keep);

    diskBytes = 2 * MIB;
    replaced.keep();
    assertThat(path.resolve("before-copy-draft")).doesNotExist();
  }

  private void copy(long bytes) throws IOException {
    try (CheckpointDraft copy = folder.checkpoints().begin("cluster", new byte[0])) {
      copy.write(ByteBuffer.allocate((int) bytes));
      replaced.keep();
      copy.commit();
    }
    replaced.trim(0);
  }

  private List<String> kept() throws IOException {
    return replaced.list().stream().map(kept -> kept.toString().replaceAll(".*-", "")).toList();
  }

  private long freeBytes() {
    try {
      return diskBytes - Disk.tree(path).stream().mapToLong(file -> file.toFile().length()).sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
