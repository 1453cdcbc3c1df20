package dev.abreast.replication.archive;

import dev.abreast.graph.Block;
import dev.abreast.graph.Head;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;

/**
 * Keeps the blocks after a backup while that is still arriving, which may take longer than a node
 * keeps them. Nothing is flushed here: {@link ArchiveWriter#drainSpool} stores them.
 */
public final class Spool implements BlockSink {
  private final Path file;
  private Head head;
  private long bytes;

  Spool(Path file, Head start) {
    this.file = file;
    head = start;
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
      bytes = BlockStream.writeAt(bytes, blocks, channel);
    }
    head = blocks.getLast().head();
  }
}
