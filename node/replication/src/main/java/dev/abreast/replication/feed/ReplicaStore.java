package dev.abreast.replication.feed;

import dev.abreast.graph.Block;
import java.util.List;

/**
 * A replica's graph and files. Work is queued and done in order, elsewhere. No call blocks, and
 * callbacks use the feed's thread.
 */
public interface ReplicaStore {
  /** Records the cluster whose data is about to arrive. */
  void join(String clusterId);

  void apply(List<Block> blocks);

  /** The size of the blocks given to {@link #apply} that are still queued. */
  long unappliedBytes();

  /** The leader of several voters has confirmed the graph's history. It is told again and again. */
  default void onVouched(long epoch) {}

  /** Adds to the checkpoint that is arriving, or starts one. */
  void appendCopy(byte[] chunk, Runnable written);

  /** Takes some of the digests that led to the checkpoint that is arriving. */
  default void appendDigests(byte[] stretch, Runnable written) {
    written.run();
  }

  /** Drops what has arrived of a checkpoint. */
  void abandonCopy();

  /** Replaces the graph with the checkpoint that has arrived, and calls {@link Feed#onGraph}. */
  void installCopy();
}
