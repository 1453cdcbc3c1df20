package dev.abreast.replication.storage;

import java.io.IOException;
import java.nio.channels.WritableByteChannel;

/** A state at one moment, which another thread writes out, once, while the state moves on. */
public interface Capture extends Checkpoints.Body, AutoCloseable {
  /** About how much {@link #writeTo} would write. */
  long wholeBytes();

  /** The number of the checkpoint that the state was last loaded from or saved as, or 0. */
  long parent();

  /** Writes only what has changed since the {@link #parent}. */
  void writeIncrementTo(WritableByteChannel channel) throws IOException;

  /** What was written is now the checkpoint with this number. */
  void onSaved(long number);

  @Override
  void close();
}
