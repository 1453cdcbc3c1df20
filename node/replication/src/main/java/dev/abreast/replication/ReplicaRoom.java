package dev.abreast.replication;

import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.GraphStats;
import java.util.function.LongSupplier;

/**
 * Says whether a replica can go on. The graph's limit comes from the voters alone, so it can
 * outgrow a replica. A node's capacity is a cautious figure, so past it the replica goes on for as
 * long as the process really has memory. One thread uses it.
 */
final class ReplicaRoom {
  static final String OUTGROWN =
      "This replica is too small for the graph, and has stopped following before it runs out of"
          + " memory: start it with more, or on an empty folder once the graph is smaller";

  private static final long CHECK_EVERY_BYTES = 256 << 10;

  /** A block is taken to need at most this much memory for each of its bytes. */
  private static final int MEMORY_PER_BLOCK_BYTE = 4;

  private final GraphOptions options;
  private final LongSupplier spareBytes;
  private long uncheckedBytes = CHECK_EVERY_BYTES;
  private long checkedLoadBytes;

  /** Ends the loading of a checkpoint, or the replay of a block, that there is no memory for. */
  static final class OutgrownException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  ReplicaRoom(GraphOptions options, LongSupplier spareBytes) {
    this.options = options;
    this.spareBytes = spareBytes;
  }

  boolean takesBlock(Graph graph, int blockBytes) {
    uncheckedBytes += blockBytes;
    if (uncheckedBytes < CHECK_EVERY_BYTES) {
      return true;
    }
    uncheckedBytes = 0;
    return takes(graph.stats(), (long) MEMORY_PER_BLOCK_BYTE * blockBytes);
  }

  /** Whether a copy of this size could take the graph's place. */
  boolean takesCopy(Graph graph, long copyBytes) {
    GraphStats held = graph.stats();
    return copyBytes <= options.capacityBytes()
        || copyBytes - held.memoryBytes() <= spareBytes.getAsLong();
  }

  /** A checkpoint or a block can take many times its size in memory, so only taking it in tells. */
  void whileLoading(long memoryBytes) {
    if (memoryBytes > options.memoryBytes()
        && Math.abs(memoryBytes - checkedLoadBytes) >= CHECK_EVERY_BYTES) {
      checkedLoadBytes = memoryBytes;
      if (spareBytes.getAsLong() < 0) {
        throw new OutgrownException();
      }
    }
  }

  private boolean takes(GraphStats held, long moreBytes) {
    // What is to come may only overwrite, so it is no reason to stop a graph that fits.
    return held.memoryBytes() - held.historyBytes() <= options.memoryBytes()
        || moreBytes <= spareBytes.getAsLong();
  }
}
