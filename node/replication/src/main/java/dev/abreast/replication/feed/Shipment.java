package dev.abreast.replication.feed;

import dev.abreast.graph.Block;
import dev.abreast.replication.feed.Message.Blocks;
import java.util.List;

/**
 * Consecutive blocks as one encoded message, which serves every child that is at their start.
 *
 * @param bytes those of the blocks themselves, which a child's credit counts
 */
@SuppressWarnings("ArrayRecordComponent") // Bytes that are handed on, and never compared.
record Shipment(
    long afterRevision, long lastRevision, long bytes, int largestBytes, byte[][] parts) {
  /** As {@link BlockRing#after}, which must have a block to give. */
  static Shipment of(BlockRing ring, long afterRevision, long maxBytes) {
    List<Block> blocks = ring.after(afterRevision, maxBytes);
    var sizes = blocks.stream().mapToInt(block -> block.bytes().length).summaryStatistics();
    return new Shipment(
        afterRevision,
        blocks.getLast().lastRevision(),
        sizes.getSum(),
        sizes.getMax(),
        MessageWriter.encode(new Blocks(blocks)));
  }
}
