package dev.abreast.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.abreast.graph.Head;
import dev.abreast.replication.raft.Founding;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeptHistoriesTest {
  private static final long MIB = 1 << 20;

  @TempDir Path path;
  private DataFolder folder;
  private KeptHistories histories;
  private long diskBytes = 1L << 40;
  private boolean isVouched = true;
  private boolean isProved = true;
  private Head head = Head.EMPTY;

  @BeforeEach
  void open() throws IOException {
    folder = DataFolder.open(path);
    folder.adopt("cluster");
    folder.raiseEpoch(2);
    histories = new KeptHistories(folder, this::freeBytes);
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
      assertThat(first.epoch()).isEqualTo(2);
    }
  }

  @Test
  void theOlderSpareFoldersTakeAtMostAQuarterOfWhatIsFree() throws IOException {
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
    diskBytes += KeptHistories.SPARE_BYTES - freeBytes();

    histories.makeRoom(0);
    assertThat(kept()).containsExactly("1", "2", "3", "4");
    histories.makeRoom(MIB);
    assertThat(kept()).containsExactly("1", "3", "4");
    histories.makeRoom(100 * MIB);
    assertThat(kept()).containsExactly("1");
  }

  @Test
  void aLaterCheckpointDoesNotShrinkAFileThatIsKeptToo() throws IOException {
    copy(20 * MIB);
    Path folderKept = histories.keep(KeepReason.GAP);

    Path draft = Files.createFile(path.resolve("checkpoints/next.draft"));
    folder.checkpoints().publish(draft, Checkpoints.NO_PARENT, true);

    Path kept = Disk.list(folderKept.resolve("checkpoints"), ".*").getFirst();
    assertThat(Files.size(kept)).isGreaterThan(20 * MIB);
  }

  @Test
  void aFullDiskCostsNoFolderThatTheVotersAreNotKnownToHold() throws IOException {
    isVouched = false;
    isProved = false;
    for (int i = 0; i < 3; i++) {
      copy(MIB);
    }
    Voucher.write(folder, 2);
    histories.keep(KeepReason.DIFFERS);
    diskBytes = 0;

    histories.makeRoom(MIB);

    assertThat(histories.list()).hasSize(3);
    assertThat(histories.adviceOnRoom()).contains("before-copy-1", "before-copy-2", "set-aside-1");
    assertThat(histories.list()).noneMatch(kept -> Files.exists(kept.resolve("epoch")));
  }

  @Test
  void aCopyWithNoProofMakesEveryEarlierFolderStayWhateverTheVotersConfirmed() throws IOException {
    copy(MIB);
    copy(MIB);
    assertThat(histories.adviceOnRoom()).isEmpty();
    isProved = false;
    copy(MIB);
    isProved = true;
    copy(MIB);

    diskBytes = 0;
    histories.makeRoom(MIB);

    assertThat(kept()).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"shrunk", "recovered", "set back"})
  void aFolderIsSpareNoLongerOnceTheClusterOrTheGraphIsAnother(String how) throws IOException {
    copy(MIB);
    copy(MIB);
    assertThat(histories.adviceOnRoom()).isEmpty();

    switch (how) {
      case "shrunk" -> folder.raiseEpoch(3);
      case "recovered" -> Founding.found(folder, channel -> channel.write(ByteBuffer.allocate(1)));
      default -> histories.compareWith(Head.EMPTY);
    }
    diskBytes = 0;
    histories.makeRoom(MIB);

    assertThat(kept()).containsExactly("1");
  }

  @Test
  void aCopyDoesNotGoOnUnlessTheOldFilesAreKeptHoweverFullTheDiskIs() throws IOException {
    copy(MIB);
    diskBytes = 2 * MIB;
    Files.createSymbolicLink(path.resolve("before-copy-draft"), path.resolve("nothing"));

    assertThatIOException().isThrownBy(() -> copy(1)).withMessageContaining("last copy");

    try (Checkpoint checkpoint = folder.checkpoints().latest()) {
      assertThat(checkpoint.fileBytes()).isGreaterThan(MIB);
    }
  }

  @Test
  void aMoveThatWasCutShortIsFinishedWhenTheFolderIsOpened() throws IOException {
    copy(MIB);
    Path blocks = Files.createFile(Disk.createFolder(path.resolve("blocks")).resolve("1.blocks"));
    Path draft = Disk.createFolder(path.resolve("before-copy-draft"));
    Files.createFile(draft.resolve("moving-COPY"));
    Disk.move(blocks, draft.resolve("blocks/1.blocks"));
    folder.close();

    folder = DataFolder.open(path);

    assertThat(path.resolve("before-copy-1/blocks/1.blocks")).exists();
    assertThat(Disk.list(path.resolve("before-copy-1/checkpoints"), ".*")).hasSize(1);
    assertThat(folder.checkpoints().latest()).isNull();
  }

  /** As a replica does it. */
  private void copy(long bytes) throws IOException {
    try (CheckpointDraft copy = folder.checkpoints().begin("cluster", new byte[0])) {
      copy.write(ByteBuffer.allocate((int) bytes));
      histories.trim(0);
      if (histories.wouldMove(KeepReason.COPY)) {
        histories.keep(KeepReason.COPY);
      }
      copy.commit();
    }
    Head next = new Head(head.revision() + 1, 0, head.digest() + 7);
    if (isProved) {
      folder.ancestry().note(head.revision(), head.digest(), next.revision(), next.digest());
    }
    head = next;
    new BlockLog(folder).flush(head);
    histories.compareWith(head);
    if (isVouched) {
      Voucher.write(folder, 2);
    }
  }

  private List<String> kept() throws IOException {
    return histories.list().stream().map(kept -> kept.toString().replaceAll(".*-", "")).toList();
  }

  private long freeBytes() {
    try {
      return diskBytes - Disk.tree(path).stream().mapToLong(file -> file.toFile().length()).sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
