package dev.abreast.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.Block;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Head;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A read that fails is damage where others can make up for it. A folder stands for such a file: it
 * opens, and can't be read.
 */
class BadSectorTest {
  @TempDir Path path;

  @Test
  void anUnreadableCheckpointGivesWayToAnOlderOne() throws IOException {
    var checkpoints = new Checkpoints(path);
    checkpoints.write("id", new byte[] {7}, channel -> channel.write(ByteBuffer.allocate(9)));
    long number = Checkpoints.numberOf(Disk.list(path, ".*").getFirst());
    Path bad = Files.createDirectory(path.resolve("%018d.checkpoint".formatted(number + 1)));
    List<Byte> labels = new ArrayList<>();

    assertThat(checkpoints.readNewestIntact(each -> labels.add(each.label()[0])))
        .hasMessageContaining(bad.toString());
    assertThat(labels).containsExactly((byte) 7);
  }

  @Test
  void unreadableBlocksAreAGap() throws IOException {
    try (DataFolder folder = DataFolder.open(path);
        Graph graph = new Graph()) {
      var log = new BlockLog(folder);
      Files.createDirectory(path.resolve("blocks/%018d.blocks".formatted(1)));

      assertThat(log.replayInto(graph).gap()).contains("damaged");
    }
  }

  @Test
  void blocksOfALaterFormatAreNoGap() throws IOException {
    try (DataFolder folder = DataFolder.open(path);
        Graph graph = new Graph()) {
      var log = new BlockLog(folder);
      Disk.replace(
          path.resolve("blocks/%018d.blocks".formatted(1)),
          new FileFormat(0x4142424C, 99).header(new byte[0]));

      assertThatThrownBy(() -> log.replayInto(graph)).hasMessageContaining("format 99");
    }
  }

  @Test
  void anIntactBlockThatCannotBeAppliedIsNoGap() throws IOException {
    try (DataFolder folder = DataFolder.open(path);
        Graph graph = new Graph()) {
      var log = new BlockLog(folder);
      byte[] bytes = new byte[Block.HEADER_BYTES];
      Block block = Block.seal(bytes, FeatureLevel.NEWEST, Head.EMPTY, new Head(1, 1, 1));
      log.append(List.of(block));
      log.endSegment();

      assertThatThrownBy(() ->
              log.replayInto(
                  graph,
                  _ -> {
                    throw new IllegalArgumentException("a bug");
                  }))
          .hasMessage("a bug");

      ByteBuffer later = ByteBuffer.wrap(bytes).putInt(4, FeatureLevel.NEWEST.number() + 1);
      later.putInt(0, Disk.checksum(later.slice(4, bytes.length - 4)));
      log.append(List.of(block));
      log.endSegment();

      assertThatThrownBy(() -> log.replayInto(graph)).hasMessageContaining("a later release");
    }
  }

  @Test
  void oneFileOfTheEpochDoesWithoutTheOtherButNotWithoutBoth() throws IOException {
    try (DataFolder folder = DataFolder.open(path)) {
      folder.raiseEpoch(3);
    }
    Files.delete(path.resolve("epoch"));
    Files.createDirectory(path.resolve("epoch"));

    try (DataFolder folder = DataFolder.open(path)) {
      assertThat(folder.epoch()).isEqualTo(3);
    }

    Files.delete(path.resolve("epoch-copy"));
    assertThatThrownBy(() -> DataFolder.open(path).close()).hasMessageContaining("can't be read");
  }

  @Test
  void unreadablePagesAreSalvagedAsZeros() throws IOException {
    Files.createFile(path.resolve("gives-the-folder-a-size"));
    try (FileChannel channel = FileChannel.open(path)) {
      List<Integer> ends = new ArrayList<>();
      assertThat(Disk.salvage(path, channel, ends::add).array())
          .isEqualTo(new byte[(int) channel.size()]);
      assertThat(ends.getLast()).isGreaterThanOrEqualTo((int) channel.size());
    }
  }

  @Test
  void aFolderWhoseIdentityCannotBeReadIsNotTakenForAnEmptyOne() throws IOException {
    Path identity = Files.createDirectory(path.resolve("identity"));

    assertThatThrownBy(() -> DataFolder.open(path).close())
        .hasMessageContaining(identity + " can't be read");
  }

  @Test
  void anUnreadableIdentityIsWrittenAgainFromItsCopy() throws IOException {
    try (DataFolder folder = DataFolder.open(path)) {
      folder.adopt("first");
      folder.reassign("second");
    }
    spoilIdentity();

    try (DataFolder folder = DataFolder.open(path)) {
      assertThat(folder.clusterId()).isEqualTo("second");
    }
    assertThat(DataFolder.readClusterId(path)).isEqualTo("second");
  }

  @Test
  void theCopyDoesNotFreeAFolderThatHasBeenGrown() throws IOException {
    try (DataFolder folder = DataFolder.open(path)) {
      folder.adopt("old");
      new GrownMark("old", "new", path.resolve("grown")).write(folder);
    }
    spoilIdentity();

    assertThatThrownBy(() -> DataFolder.open(path).close()).hasMessageContaining("can't be read");
  }

  private void spoilIdentity() throws IOException {
    Files.delete(path.resolve("identity"));
    Files.createSymbolicLink(path.resolve("identity"), path.resolve("checkpoints"));
  }

  @Test
  void aClosedFileIsNotDamaged() throws IOException {
    FileChannel channel = FileChannel.open(path);
    channel.close();

    assertThatThrownBy(() -> Disk.read(path, channel, ByteBuffer.allocate(1), 0))
        .isInstanceOf(ClosedChannelException.class);
  }
}
