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
  OutputFile(Path name) throws IOException {
    if (Files.exists(name) && !Files.isRegularFile(name)) {
      throw new IOException(name + " is not a regular file");
    }
    file = targetOf(name);
    Path folder = Objects.requireNonNullElse(file.toAbsolutePath().getParent(), file);
    if (!Files.isDirectory(folder)) {
      throw new NoSuchFileException(folder.toString());
    }
    draft = Files.createTempFile(folder, file.getFileName() + ".", ".partial");
    draft.toFile().deleteOnExit();
    channel = FileChannel.open(draft, READ, WRITE);
  }

  /** Where a symbolic link leads, though nothing may be there yet. */
  private static Path targetOf(Path name) throws IOException {
    if (!Files.isSymbolicLink(name)) {
      return name;
    }
    return Files.notExists(name)
        ? targetOf(name.resolveSibling(Files.readSymbolicLink(name)))
        : name.toRealPath();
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
