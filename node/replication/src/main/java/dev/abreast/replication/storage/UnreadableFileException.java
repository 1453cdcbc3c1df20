package dev.abreast.replication.storage;

import java.io.IOException;
import java.nio.file.Path;

/**
 * A read failed. That may be a bad sector or may pass, so the file must never be taken for empty.
 */
public final class UnreadableFileException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient Path file;

  UnreadableFileException(Path file, IOException cause) {
    super(file + " can't be read: " + cause.getMessage(), cause);
    this.file = file;
  }

  /** For a file that is dropped only once something else has made up for it. */
  DamagedFileException asDamage() {
    return new DamagedFileException(file, "it can't be read (" + getCause() + ")");
  }
}
