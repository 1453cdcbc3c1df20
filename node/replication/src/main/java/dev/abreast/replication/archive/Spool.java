package dev.abreast.replication.archive;

import dev.abreast.graph.Block;
import dev.abreast.graph.Head;
import dev.abreast.replication.storage.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the blocks after a backup while that is still arriving, which may take longer than a node
 * keeps them. Readers take them for the last span's, until {@link ArchiveWriter#drainSpool} moves
 * them there.
 */
public final class Spool implements BlockSink {
  private static final String SUFFIX = ".spool";

  private final Path folder;
  private final Path file;
  private Head head;
  private long bytes;

  Spool(Path folder, Head start) {
    this.folder = folder;
    file =
        folder.resolve(
            String.format(Locale.ROOT, "%019d-%x%s", start.revision(), start.digest(), SUFFIX));
    head = start;
  }

  static List<Path> filesIn(Path folder) throws IOException {
    return Disk.list(folder, "[0-9]{19}-[0-9a-f]{1,16}\\" + SUFFIX);
  }

  static Head startOf(Path file) {
    String[] name = String.valueOf(file.getFileName()).split("[-.]", -1);
    return new Head(Long.parseLong(name[0]), 0, Long.parseUnsignedLong(name[1], 16));
  }

  /** Null if it has been drained meanwhile. */
  static @Nullable BlockStream read(Path file) throws IOException {
    try {
      return new BlockStream(Files.newInputStream(file), file.toString(), startOf(file));
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  @Override
  public Head head() {
    return head;
  }

  @Override
  public void append(List<Block> blocks) throws IOException {
    if (blocks.isEmpty()) {
      return;
    }
    try (FileChannel channel = ArchiveWriter.openForOwner(file)) {
      long end = BlockStream.writeAt(bytes, blocks, channel);
      channel.force(true);
      if (bytes == 0) {
        Disk.syncFolder(folder);
      }
      bytes = end;
    }
    head = blocks.getLast().head();
  }
}
