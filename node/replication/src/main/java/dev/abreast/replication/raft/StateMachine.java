package dev.abreast.replication.raft;

import dev.abreast.graph.Head;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.Capture;
import dev.abreast.replication.storage.Checkpoint;
import dev.abreast.replication.storage.CheckpointDraft;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the log is applied to. The calls that touch its state come one at a time. */
public interface StateMachine {
  /** Replaces the state with a checkpoint's. */
  void load(Checkpoint checkpoint) throws IOException;

  /** The leader's checkpoint is about to be written into this draft, on the calling thread. */
  default void onCopyBegun(CheckpointDraft draft) {}

  /**
   * Gets ready to apply these again. It is not yet published, and ends in the state that it has.
   */
  default void prepareReplay(WitnessedLog log) throws IOException {}

  /** Whether these entries, which led to the checkpoint just loaded, might lead elsewhere too. */
  default boolean mayBeAmbiguous(Stream<ByteBuffer> entries) {
    return false;
  }

  /** The state, empty or just loaded, is this cluster's history and may be served. */
  void publish();

  /**
   * Applies a committed entry.
   *
   * @param proposal the one given with the entry, if this voter proposed it and has led since
   * @param beforeShowing to be run once the entry has applied, before anyone can see what it did
   * @param beforeAnswering to be run once {@link #head} has moved, before anyone is told
   */
  void apply(
      ByteBuffer entry,
      @Nullable Proposal proposal,
      Runnable beforeShowing,
      Runnable beforeAnswering);

  /** Whether an entry is in a form that no release wrote, and would be misread. */
  default boolean isUnreleased(ByteBuffer entry) {
    return false;
  }

  /** Throws if a node could not do a voter's work here. Any thread may ask. */
  default void vet(Address node, Capabilities capabilities) {}

  /** The feature level that an entry was written at. */
  default int levelOf(ByteBuffer entry) {
    return level();
  }

  /** Where the entries so far have led. */
  Head head();

  Capture capture();

  /** The feature level that the log has reached, which all voters follow. Any thread may ask. */
  default int level() {
    return capabilities().level();
  }

  /** About how large the state is, or 0 if it can't tell. Any thread may ask. */
  default long logicalBytes() {
    return 0;
  }

  /** Any thread may ask. */
  Capabilities capabilities();

  /** Something that {@link RaftNode} reports may have changed. Called on any thread. */
  void onChange();

  /** The node has stopped for good. Called once, on any thread. */
  void onFatal(Throwable cause);
}
