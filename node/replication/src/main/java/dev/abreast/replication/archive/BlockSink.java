package dev.abreast.replication.archive;

import dev.abreast.graph.Block;
import dev.abreast.graph.Head;
import java.io.IOException;
import java.util.List;

/** Takes consecutive blocks. */
public interface BlockSink {
  /** How many bytes of blocks to give it at once. */
  int BATCH_BYTES = 8 << 20;

  /** Where the blocks so far lead. */
  Head head();

  /** Adds blocks that follow the head. If it fails, it has added none. */
  void append(List<Block> blocks) throws IOException;
}
