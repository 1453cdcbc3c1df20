package dev.abreast.replication.raft;

import dev.abreast.replication.storage.Checkpoints;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Starts a new cluster from a stopped node's folder. */
@SuppressWarnings("DoNotCallSuggester") // The bodies come with the log store.
public final class Founding {
  private Founding() {}

  public static @Nullable String replay(DataFolder folder, StateMachine machine)
      throws IOException {
    throw new UnsupportedOperationException();
  }

  public static String found(DataFolder folder, Checkpoints.Body state) throws IOException {
    throw new UnsupportedOperationException();
  }
}
