package dev.abreast.replication.storage;

import java.io.IOException;
import java.nio.file.Path;

/** A file doesn't hold what was written to it. */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient Path file;

  public DamagedFileException(Path file, String how) {
    super(file + " is damaged: " + how);
    this.file = file;
  }

  public Path file() {
    return file;
  }
}
