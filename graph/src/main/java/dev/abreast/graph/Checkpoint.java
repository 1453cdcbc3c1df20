package dev.abreast.graph;

import java.io.IOException;
import java.nio.channels.WritableByteChannel;

/** A graph's state between two log entries, waiting to be written while commits go on. */
@SuppressWarnings("DoNotCallSuggester") // The bodies come with the store.
public final class Checkpoint implements AutoCloseable {
  Checkpoint() {}

  /** Where the history in this checkpoint ends. */
  public Head head() {
    throw new UnsupportedOperationException();
  }

  /**
   * Writes the checkpoint, once, from any thread, to a blocking channel that it leaves open. It may
   * take far longer than history lasts.
   *
   * @throws IOException also if the channel stalls while a gigabyte of changes goes by
   */
  public void writeTo(WritableByteChannel channel) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Lets go of what was kept for the checkpoint. */
  @Override
  public void close() {}
}
