package dev.abreast.cli;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.abreast.replication.storage.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;

/** A file that appears whole and durable, or not at all. An older one stays until then. */
final class OutputFile implements AutoCloseable {
  private final Path file;
  private final Path draft;
  private final FileChannel channel;

  /** The draft, and so the file, can be read only by its owner. */
  OutputFile(Path file) throws IOException {
    this.file = file;
    Path folder = Objects.requireNonNullElse(file.toAbsolutePath().getParent(), file);
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IOException(file + " is not a regular file");
    } else if (!Files.isDirectory(folder)) {
      throw new NoSuchFileException(folder.toString());
    }
    draft = Files.createTempFile(folder, file.getFileName() + ".", ".partial");
    draft.toFile().deleteOnExit();
    channel = FileChannel.open(draft, READ, WRITE);
  }

  FileChannel channel() {
    return channel;
  }

  void publish() throws IOException {
    try (FileChannel written = FileChannel.open(draft)) {
      written.force(true);
    }
    Disk.rename(draft, file);
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(draft);
  }
}
