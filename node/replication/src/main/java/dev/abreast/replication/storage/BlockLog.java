package dev.abreast.replication.storage;

import dev.abreast.graph.Block;
import dev.abreast.graph.Graph;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocks that a replica has applied since its checkpoint, so that a restart goes on from about
 * where it stopped. Nothing is promised from these files: whatever is lost or damaged comes from a
 * parent again. One thread at a time may use it.
 *
 * <p>A segment is named after its first revision, and holds a header and then each block after its
 * length. Blocks carry their own checksums.
 */
public final class BlockLog {
  private static final FileFormat FORMAT = new FileFormat(0x4142424C, 1);
  private static final String SEGMENTS = "\\d{18}\\.blocks";
  private static final Logger LOG = LoggerFactory.getLogger(BlockLog.class);

  private final Path folder;
  private @Nullable Path segment;

  public BlockLog(DataFolder data) throws IOException {
    folder = Disk.createFolder(data.path().resolve("blocks"));
  }

  /** Applies every stored block that continues the graph, and returns their size. */
  public long replayInto(Graph graph) throws IOException {
    long bytes = 0;
    for (Path file : Disk.list(folder, SEGMENTS)) {
      bytes += replay(file, graph);
    }
    for (Path file : Disk.list(folder, SEGMENTS)) {
      if (file.compareTo(segmentFrom(graph.revision())) > 0) {
        Files.delete(file);
      }
    }
    return bytes;
  }

  public void append(List<Block> blocks) throws IOException {
    ByteBuffer records =
        ByteBuffer.allocate(
            blocks.stream().mapToInt(block -> Integer.BYTES + block.bytes().length).sum());
    blocks.forEach(block -> records.putInt(block.bytes().length).put(block.bytes()));
    Path file = segment;
    // After a failed write, the segment ends in a torn record that hides anything added to it.
    segment = null;
    if (file == null) {
      file = segmentFrom(blocks.getFirst().firstRevision());
      Files.write(file, FORMAT.header(new byte[0]).array());
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      Disk.write(channel, records.flip(), channel.size());
      // Left to the kernel, half a minute's blocks would go out at once, and stall other flushes.
      channel.force(false);
    }
    segment = file;
  }

  /** The next block will start a new segment. */
  public void endSegment() {
    segment = null;
  }

  /**
   * Deletes the segments that start at or before a revision, at which a segment must have ended.
   */
  public void deleteThrough(long revision) throws IOException {
    for (Path file : Disk.list(folder, SEGMENTS)) {
      if (file.compareTo(segmentFrom(revision)) <= 0) {
        Files.delete(file);
      }
    }
  }

  public void clear() throws IOException {
    endSegment();
    for (Path file : Disk.list(folder, SEGMENTS)) {
      Files.delete(file);
    }
  }

  private static long replay(Path file, Graph graph) throws IOException {
    long bytes = 0;
    try (FileChannel channel = FileChannel.open(file)) {
      FORMAT.readHeader(file, channel, 0);
      long size = channel.position(FileFormat.headerBytes(0)).size();
      DataInputStream in =
          new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel), 1 << 20));
      for (long at = FileFormat.headerBytes(0); at < size; ) {
        int length = in.readInt();
        at += Integer.BYTES + (long) length;
        if (length < 0 || at > size) {
          throw new EOFException();
        }
        byte[] stored = new byte[length];
        in.readFully(stored);
        Block block = Block.of(stored);
        if (block.follows(graph.head())) {
          graph.replay(block);
          bytes += length;
        }
      }
    } catch (EOFException | DamagedFileException | IllegalArgumentException e) {
      LOG.info("{} is torn or damaged; what it lacks will come from the feed", file);
    }
    return bytes;
  }

  private Path segmentFrom(long revision) {
    return folder.resolve("%018d.blocks".formatted(revision));
  }
}
