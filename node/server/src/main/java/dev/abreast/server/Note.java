package dev.abreast.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;

/**
 * A file that carries a record over a restart. Nothing depends on that, so it is never flushed, and
 * its faults stop nothing.
 */
record Note<T>(Path file, Class<T> type) {
  private static final Logger LOG = LoggerFactory.getLogger(Note.class);

  @Nullable T read() {
    try {
      return Status.JSON
          .readerFor(type)
          .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .readValue(Files.readAllBytes(file));
    } catch (IOException | JacksonException e) {
      LOG.debug("Could not read {}", file, e);
      return null;
    }
  }

  /** Says whether it could. That may block, and only one thread may do it. */
  boolean write(T content) {
    try {
      Path draft = file.resolveSibling(file.getFileName() + ".draft");
      Files.write(draft, Status.JSON.writeValueAsBytes(content));
      Files.move(draft, file, ATOMIC_MOVE);
      return true;
    } catch (IOException e) {
      LOG.debug("Could not write {}", file, e);
      return false;
    }
  }
}
