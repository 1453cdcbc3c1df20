package dev.abreast.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty file that a node leaves behind unless it is stopped in good order. Only the length of a
 * {@link WarmUp} depends on it. Any thread may call it.
 */
final class CrashMark {
  private static final Logger LOG = LoggerFactory.getLogger(CrashMark.class);

  /** Whether the last run left it. */
  final boolean wasLeft;

  private final Path file;
  private boolean isCleared;

  CrashMark(Path folder) {
    file = folder.resolve("running");
    wasLeft = Files.exists(file);
  }

  synchronized void set() {
    try {
      if (!isCleared) {
        Files.write(file, new byte[0]);
      }
    } catch (IOException e) {
      LOG.debug("Could not write {}", file, e);
    }
  }

  /** Removes it for good. */
  synchronized void clear() {
    isCleared = true;
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOG.debug("Could not delete {}", file, e);
    }
  }
}
