package dev.abreast.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  @TempDir Path path;

  @Test
  void aFolderInUseIsRefusedUntilItIsClosed() throws IOException {
    try (var _ = DataFolder.open(path)) {
      assertThatThrownBy(() -> DataFolder.open(path)).hasMessageContaining("in use");
    }
    DataFolder.open(path).close();
  }

  @Test
  void noNodeStartsOnARestoreThatWasCutShortButItMayBeRunAgain() throws IOException {
    try (DataFolder folder = DataFolder.openForRestore(path)) {
      folder.checkpoints().write("one", new byte[0], _ -> {});
      folder.reassign("one");
    }
    assertThatThrownBy(() -> DataFolder.open(path)).hasMessageContaining("abreast restore");

    try (DataFolder folder = DataFolder.openForRestore(path)) {
      assertThat(folder.checkpoints().latest()).isNull();
      folder.adopt("two");
      folder.endRestore();
    }
    assertThatThrownBy(() -> DataFolder.openForRestore(path)).hasMessageContaining("cluster two");
    DataFolder.open(path).close();
  }

  @Test
  void whatRootWritesGoesToTheFoldersOwner() throws IOException {
    assumeTrue(Files.getAttribute(path, "unix:uid").equals(0), "only root can give files away");
    Files.setAttribute(path, "unix:uid", 4321);
    try (DataFolder folder = DataFolder.open(path)) {
      folder.checkpoints().write("one", new byte[0], _ -> {});
      folder.returnToOwner();
    }
    for (Path file : Disk.tree(path)) {
      assertThat(Files.getAttribute(file, "unix:uid")).as("%s", file).isEqualTo(4321);
    }
  }

  @Test
  void everyHistoryThatIsSetAsideStays() throws IOException {
    for (byte label = 1; label <= 3; label++) {
      try (DataFolder folder = DataFolder.open(path)) {
        assertThat(folder.checkpoints().latest()).isNull();
        folder.adopt("one");
        folder.checkpoints().write("one", new byte[] {label}, _ -> {});
        folder.setAside();
      }
    }
    List<Byte> kept = new ArrayList<>();
    for (Path aside : Disk.list(path, "set-aside-.*")) {
      try (DataFolder folder = DataFolder.open(aside);
          Checkpoint checkpoint = folder.checkpoints().latest()) {
        kept.add(checkpoint.label()[0]);
      }
    }
    assertThat(kept).containsExactly((byte) 1, (byte) 2, (byte) 3);
  }

  @Test
  void otherUsersCannotLookInside() throws IOException {
    Path data = path.resolve("data");
    DataFolder.open(data).close();
    for (Path folder : List.of(data, data.resolve("checkpoints"))) {
      assertThat(Files.getPosixFilePermissions(folder))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
  }

  @Test
  void aFolderKeepsItsClusterAndRefusesAnother() throws IOException {
    try (DataFolder folder = DataFolder.open(path)) {
      assertThat(folder.clusterId()).isNull();
      folder.adopt("one");
    }
    try (DataFolder folder = DataFolder.open(path)) {
      folder.adopt("one");
      assertThatThrownBy(() -> folder.adopt("two")).hasMessageContaining("cluster one, not of two");
    }
  }

  @Test
  void aFolderOfALaterFormatIsRefusedAndLeftAlone() throws IOException {
    byte[] later = new byte[FileFormat.headerBytes(3)];
    new FileFormat(0x41424944, 2).header(new byte[3]).get(later);
    Files.write(path.resolve("identity"), later);

    assertThatThrownBy(() -> DataFolder.open(path)).hasMessageContaining("has format 2");
    assertThat(path.resolve("identity")).hasBinaryContent(later);
  }

  @Test
  void aDamagedIdentityIsRebuiltFromTheCheckpoint() throws IOException {
    try (DataFolder folder = DataFolder.open(path)) {
      folder.adopt("one");
      folder.checkpoints().write("one", new byte[0], _ -> {});
    }
    Files.writeString(path.resolve("identity"), "garbage");

    try (DataFolder folder = DataFolder.open(path)) {
      assertThat(folder.clusterId()).isEqualTo("one");
    }
  }

  @Test
  void theEpochOutlivesDamageToEitherOfItsFilesInTurn(@TempDir Path data) throws IOException {
    try (DataFolder first = DataFolder.open(data)) {
      first.raiseEpoch(3);
    }

    for (String name : List.of("epoch", "epoch-copy", "epoch")) {
      Files.write(data.resolve(name), new byte[5]);
      try (DataFolder again = DataFolder.open(data)) {
        assertThat(again.epoch()).isEqualTo(3);
        again.mendEpoch();
      }
    }
  }
}
