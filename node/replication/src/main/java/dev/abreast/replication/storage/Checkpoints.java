package dev.abreast.replication.storage;

import java.io.File;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's checkpoint files. A new one is written under another name, flushed and renamed into
 * place. An increment then adds to the files before it, and a whole state replaces them. Any thread
 * may call it; every call waits for the disk.
 */
public final class Checkpoints {
  /** Their folder's name in a data folder. */
  public static final String FOLDER = "checkpoints";

  /** Stands for the parent of a whole state. */
  static final long NO_PARENT = 0;

  /** Files this many times the size of the state are replaced, which bounds disk and load time. */
  private static final double MAX_BLOAT = 1.5;

  private static final int MAX_FILES = 64;
  private static final String FINISHED = "\\d{18}\\.checkpoint";

  private final Path folder;
  private final AtomicInteger openCheckpoints = new AtomicInteger();

  /** What a checkpoint holds. */
  @FunctionalInterface
  public interface Body {
    void writeTo(WritableByteChannel channel) throws IOException;
  }

  /** Reads as much of a checkpoint as it needs. */
  @FunctionalInterface
  public interface Reader {
    void read(Checkpoint checkpoint) throws IOException;
  }

  /** What {@link #save} wrote. */
  public record Saved(boolean isIncrement, long bytes) {}

  Checkpoints(Path folder) {
    this.folder = folder;
  }

  /** Those of a data folder. It need not be locked if they are only read. */
  public static Checkpoints in(Path data) {
    return new Checkpoints(data.resolve(FOLDER));
  }

  /** Makes their folder, or drops the drafts that an earlier process left in it. */
  void prepare() throws IOException {
    for (Path abandoned : Disk.list(Disk.createFolder(folder), ".*\\.draft")) {
      Files.delete(abandoned);
    }
  }

  /**
   * Opens the newest checkpoint, or returns null if there is none. It stays readable until the
   * caller closes it, even if a newer one replaces it.
   *
   * @throws DamagedFileException if one of its files is missing, or has a damaged header
   */
  public @Nullable Checkpoint latest() throws IOException {
    return newestBelow(Long.MAX_VALUE);
  }

  /**
   * Gives the reader the newest checkpoint, and then older ones for as long as it meets damage.
   *
   * @return the oldest damage that it met, or null
   */
  public @Nullable DamagedFileException readNewestIntact(Reader reader) throws IOException {
    DamagedFileException damage = null;
    while (true) {
      try (Checkpoint newest =
          newestBelow(damage == null ? Long.MAX_VALUE : numberOf(damage.file()))) {
        if (newest != null) {
          reader.read(newest);
        }
        return damage;
      } catch (DamagedFileException e) {
        damage = e;
      }
    }
  }

  /** The number of one of these files. A newer file has a higher one. */
  public static long numberOf(Path file) {
    return Long.parseLong(file.getFileName().toString(), 0, 18, 10);
  }

  /** As {@link #latest}, but as if no file had this number or a higher one. */
  public synchronized @Nullable Checkpoint newestBelow(long number) throws IOException {
    long newest = newestNumberBelow(number);
    if (newest == NO_PARENT) {
      return null;
    }
    List<CheckpointFile> files = new ArrayList<>();
    try {
      do {
        files.add(CheckpointFile.open(fileOf(newest - files.size())));
      } while (files.getLast().isIncrement);
    } catch (IOException e) {
      for (CheckpointFile file : files) {
        file.close();
      }
      throw e instanceof NoSuchFileException
          ? new DamagedFileException(
              fileOf(newest - files.size() + 1), "it needs the missing " + e.getMessage())
          : e;
    }
    openCheckpoints.incrementAndGet();
    return new Checkpoint(this, newest, files);
  }

  /**
   * Writes a checkpoint beside a node's other work, as an increment where that will do.
   *
   * @param label a few bytes of the caller's, such as where in the log the checkpoint was cut
   * @param mayAdd false if the present checkpoint must be replaced
   * @param isLate given the bytes written so far, whether to go on without a rest
   */
  public Saved save(
      String clusterId, byte[] label, Capture state, boolean mayAdd, LongPredicate isLate)
      throws IOException {
    long parent = mayAdd && canAddTo(state) ? state.parent() : NO_PARENT;
    try (CheckpointDraft draft = draft(parent, clusterId, label, isLate)) {
      if (parent == NO_PARENT) {
        state.writeTo(draft);
      } else {
        state.writeIncrementTo(draft);
      }
      state.onSaved(draft.commit());
      return new Saved(parent != NO_PARENT, draft.bodyBytes());
    }
  }

  /** Writes a whole checkpoint at full speed. */
  public void write(String clusterId, byte[] label, Body body) throws IOException {
    try (CheckpointDraft draft = begin(clusterId, label)) {
      body.writeTo(draft);
      draft.commit();
    }
  }

  /** Begins a whole checkpoint that is written at full speed, such as one arriving from a peer. */
  public CheckpointDraft begin(String clusterId, byte[] label) throws IOException {
    return draft(NO_PARENT, clusterId, label, null);
  }

  /** Deletes the files with this number or a higher one. */
  public synchronized void deleteFrom(long number) throws IOException {
    for (Path file : Disk.list(folder, FINISHED).reversed()) {
      if (numberOf(file) >= number) {
        Files.delete(file);
      }
    }
    Disk.syncFolder(folder);
  }

  /**
   * Makes a flushed draft the newest checkpoint, and returns its number.
   *
   * @param gently whether there is time to free the replaced files a little at a time
   */
  long publish(Path draft, long parent, boolean gently) throws IOException {
    List<Path> replaced;
    long number;
    boolean mayBeRead;
    synchronized (this) {
      number = newestNumberBelow(Long.MAX_VALUE) + 1;
      if (parent != NO_PARENT && parent != number - 1) {
        throw new IOException("another checkpoint has replaced the one that this adds to");
      }
      replaced = parent == NO_PARENT ? Disk.list(folder, FINISHED) : List.of();
      Disk.rename(draft, fileOf(number));
      mayBeRead = openCheckpoints.get() > 0;
    }
    for (Path file : replaced) {
      if (gently && !mayBeRead) {
        Disk.deleteGently(file);
      } else {
        Files.deleteIfExists(file);
      }
    }
    return number;
  }

  /** The size of all the files, drafts too. One that is deleted meanwhile counts as empty. */
  public long bytes() {
    return bytesOf(folder.toFile().listFiles());
  }

  /** The size of those that are being written. */
  public long draftBytes() {
    return bytesOf(folder.toFile().listFiles((_, name) -> name.endsWith(".draft")));
  }

  private static long bytesOf(File @Nullable [] files) {
    return files == null ? 0 : Stream.of(files).mapToLong(File::length).sum();
  }

  public boolean isEmpty() throws IOException {
    return Disk.list(folder, FINISHED).isEmpty();
  }

  void onClosed() {
    openCheckpoints.decrementAndGet();
  }

  private boolean canAddTo(Capture state) throws IOException {
    try (Checkpoint latest = latest()) {
      return latest != null
          && latest.number() == state.parent()
          && latest.fileCount() < MAX_FILES
          && latest.fileBytes() < MAX_BLOAT * state.wholeBytes();
    } catch (DamagedFileException e) {
      return false;
    }
  }

  private long newestNumberBelow(long limit) throws IOException {
    return Disk.list(folder, FINISHED).stream()
        .mapToLong(Checkpoints::numberOf)
        .filter(number -> number < limit)
        .max()
        .orElse(NO_PARENT);
  }

  private Path fileOf(long number) {
    return folder.resolve("%018d.checkpoint".formatted(number));
  }

  private CheckpointDraft draft(
      long parent, String clusterId, byte[] label, @Nullable LongPredicate isLate)
      throws IOException {
    Path file = Files.createTempFile(folder, "", ".draft");
    return new CheckpointDraft(
        this, file, parent, CheckpointFile.header(parent != NO_PARENT, clusterId, label), isLate);
  }
}
