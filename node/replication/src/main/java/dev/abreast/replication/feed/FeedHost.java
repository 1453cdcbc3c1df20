package dev.abreast.replication.feed;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.decide.DiskRoom;
import dev.abreast.replication.peer.Address;
import java.util.List;
import java.util.function.Consumer;

/**
 * What the feed needs of the node it runs in. No call blocks, and callbacks use the feed's thread.
 */
public interface FeedHost {
  /** The revision that the graph has reached. Any thread may ask. */
  long appliedRevision();

  /** The graph's feature level. Any thread may ask. */
  default FeatureLevel level() {
    return FeatureLevel.NEWEST;
  }

  /** The bytes of blocks that a replica would do better to replay than to copy the graph. */
  default long usefulRingBytes() {
    return Long.MAX_VALUE;
  }

  /** Whether this node's history is known to have no commit of this time. */
  default boolean hasNoCommitAt(long timeMillis) {
    return false;
  }

  /** Any thread may ask. */
  ClientLoad load();

  /** A voter's, as last measured. */
  default DiskRoom diskRoom() {
    return DiskRoom.UNKNOWN;
  }

  /** How far most of the node's groups are behind its graph. */
  default long groupLagMillis() {
    return 0;
  }

  /**
   * Rises each time the cluster grows from one voter or shrinks to one: it is odd with one voter,
   * even with several, and 0 until the node has heard. A voter that was put back to when it was
   * alone leads alone, and only its lower epoch gives it away.
   */
  long epoch();

  void raiseEpoch(long epoch);

  /**
   * The graph is not the cluster's, so the node must set its files aside and start afresh.
   *
   * @param voters nodes that it may ask, which its own history may never have heard of
   */
  void onDiverged(String why, List<Address> voters);

  /** This node runs as a replica, but the cluster counts it among these voters. */
  default void onListedAsVoter(List<Address> voters) {}

  /**
   * Starts to write a checkpoint of the graph as it is now. Nothing is produced until allowed.
   *
   * @param chunks takes the checkpoint's bytes, in order
   * @param ended hears whether all of it was written
   */
  Export export(Consumer<byte[]> chunks, Consumer<Boolean> ended);

  /** A checkpoint that is being written. */
  interface Export {
    /** Has it end with the digests that this node has from a revision on. Call it first. */
    default void addDigests(long revision, Consumer<byte[]> stretches) {}

    /** Lets it produce this many more bytes. */
    void allow(int bytes);

    void cancel();
  }
}
