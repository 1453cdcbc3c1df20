package dev.abreast.replication.raft;

import dev.abreast.model.Failure;

/** Follows an entry that this voter proposed. Exactly one method is called, on another thread. */
public interface Proposal {
  /** A majority has the entry on disk, and the state machine is about to apply it. */
  void onCommitted();

  /** After {@code unknown_outcome} the entry may still be applied; after any other code, never. */
  void onFailed(Failure failure);
}
