package dev.abreast.replication.storage;

import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's checkpoint files. A new one is written under another name, flushed and renamed into
 * place, and then replaces the one before. Any thread may call it; every call waits for the disk.
 */
public final class Checkpoints {
  private static final String FINISHED = "\\d{18}\\.checkpoint";

  private final Path folder;

  /** What a checkpoint holds. */
  @FunctionalInterface
  public interface Body {
    void writeTo(WritableByteChannel channel) throws IOException;
  }

  Checkpoints(Path folder) throws IOException {
    this.folder = folder;
    for (Path abandoned : Disk.list(folder, ".*\\.draft")) {
      Files.delete(abandoned);
    }
  }

  /**
   * Opens the newest checkpoint, or returns null if there is none. It stays readable until the
   * caller closes it, even if a newer one replaces it.
   *
   * @throws DamagedFileException if its header is damaged
   */
  public synchronized @Nullable Checkpoint latest() throws IOException {
    List<Path> files = Disk.list(folder, FINISHED);
    return files.isEmpty() ? null : Checkpoint.open(files.getLast());
  }

  /**
   * Writes a checkpoint beside a node's other work: it rests for as long as it works, which leaves
   * the log and the consoles half of the disk, and of a small machine's core.
   *
   * @param label a few bytes of the caller's, such as where in the log the checkpoint was cut
   */
  public void write(String clusterId, byte[] label, Body body) throws IOException {
    try (CheckpointDraft draft = draft(clusterId, label, true)) {
      body.writeTo(draft);
      draft.commit();
    }
  }

  /** Begins a checkpoint that is written at full speed, such as one arriving from a peer. */
  public CheckpointDraft begin(String clusterId, byte[] label) throws IOException {
    return draft(clusterId, label, false);
  }

  /** Deletes every checkpoint. */
  public synchronized void clear() throws IOException {
    for (Path file : Disk.list(folder, FINISHED)) {
      Files.delete(file);
    }
    Disk.syncFolder(folder);
  }

  /** Makes a flushed draft the newest checkpoint. */
  void publish(Path draft) throws IOException {
    List<Path> older;
    synchronized (this) {
      older = Disk.list(folder, FINISHED);
      long last =
          older.isEmpty() ? 0 : Long.parseLong(older.getLast().getFileName().toString(), 0, 18, 10);
      Disk.rename(draft, folder.resolve("%018d.checkpoint".formatted(last + 1)));
    }
    for (Path file : older) {
      Files.deleteIfExists(file);
    }
  }

  private CheckpointDraft draft(String clusterId, byte[] label, boolean rests) throws IOException {
    Path file = Files.createTempFile(folder, "", ".draft");
    return new CheckpointDraft(this, file, Checkpoint.header(clusterId, label), rests);
  }
}
