package dev.abreast.replication.storage;

import static java.util.Comparator.comparingLong;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that a replica had before each copy of the graph. It takes a copy only when no node can
 * give it the blocks that continue its own, so nothing shows that the copy holds all its commits.
 *
 * <p>Nor does anything show which of these folders matters. So each stays until the disk is needed,
 * and then the oldest goes first. Any thread may call it.
 */
public final class ReplacedFiles {
  /** Room for the log until the next checkpoint of a small graph. */
  static final long SPARE_BYTES = 2 * CheckpointSchedule.LEAST_LOG_BYTES;

  /** The folders before the newest may take one byte for this many that are free. */
  private static final int FREE_BYTES_PER_OLDER_BYTE = 4;

  private static final String PREFIX = "before-copy-";
  private static final Logger LOG = LoggerFactory.getLogger(ReplacedFiles.class);

  private final DataFolder data;
  private final LongSupplier freeBytes;
  private final Linker linker;

  /** Holds a folder while it is made or deleted, so that one with a number is always whole. */
  private final Path draft;

  /** As {@link DataFolder#linkHistory}. */
  interface Linker {
    void link(Path draft, Path home) throws IOException;
  }

  ReplacedFiles(DataFolder data) {
    this(data, () -> freeBytesAt(data.path().toFile()), data::linkHistory);
  }

  ReplacedFiles(DataFolder data, LongSupplier freeBytes, Linker linker) {
    this.data = data;
    this.linker = linker;
    this.freeBytes = freeBytes;
    draft = data.path().resolve(PREFIX + "draft");
  }

  /** Keeps the history as it is now, unless there is none. Nothing may be writing to it. */
  public synchronized void keep() throws IOException {
    if (data.checkpoints().isEmpty() && new BlockLog(data).isMissing()) {
      return;
    }
    List<Path> kept = list();
    long number = kept.isEmpty() ? 1 : numberOf(kept.getLast()) + 1;
    Path folder = data.path().resolve(PREFIX + number);
    try {
      linker.link(draft, folder);
    } catch (IOException e) {
      // Without hard links the files are copied. The one that did not fit has been deleted again.
      if (freeBytes.getAsLong() >= sizeOf(data.path()) + SPARE_BYTES) {
        throw e;
      }
      Disk.deleteTree(draft);
      LOG.warn("The disk has no room for the files from before the copy: {}", e.getMessage());
      return;
    }
    LOG.info(
        "The files from before the copy are kept in {}. They matter only if the cluster has lost"
            + " commits, and are deleted when the disk is needed.",
        folder);
  }

  /** The folders, oldest first. */
  public List<Path> list() throws IOException {
    return Disk.list(data.path(), PREFIX + "\\d{1,18}").stream()
        .sorted(comparingLong(ReplacedFiles::numberOf))
        .toList();
  }

  /** Deletes the oldest folders for as long as the disk lacks room to write this much. */
  public void makeRoom(long bytes) {
    if (freeBytes.getAsLong() < bytes + SPARE_BYTES) {
      trim(bytes);
    }
  }

  /** The same, and also for as long as those before the newest take more than their share. */
  public synchronized void trim(long bytes) {
    try {
      Disk.deleteTree(draft);
      List<Path> kept = list().stream().filter(folder -> !isClaimed(folder)).toList();
      long[] sizes = new long[kept.size()];
      long olderBytes = 0;
      for (int i = 0; i < kept.size() - 1; i++) {
        sizes[i] = sizeOf(kept.get(i));
        olderBytes += sizes[i];
      }
      for (int i = 0; i < kept.size() && isShort(bytes, olderBytes); i++) {
        LOG.warn("Deleting {}, because the disk is needed.", kept.get(i));
        Disk.rename(kept.get(i), draft);
        Disk.deleteTree(draft);
        olderBytes -= sizes[i];
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot delete the files from before a copy: {}", e.getMessage());
    }
  }

  private boolean isShort(long wantedBytes, long olderBytes) {
    return freeBytes.getAsLong()
        < Math.max(wantedBytes + SPARE_BYTES, olderBytes * FREE_BYTES_PER_OLDER_BYTE);
  }

  /** A folder that a command or a node has opened is the operator's to delete. */
  private static boolean isClaimed(Path folder) {
    return Files.exists(folder.resolve(DataFolder.LOCK));
  }

  private static long numberOf(Path folder) {
    return Long.parseLong(folder.getFileName().toString().substring(PREFIX.length()));
  }

  private static long sizeOf(Path folder) throws IOException {
    return Disk.tree(folder).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  /** A file system that doesn't say how large it is gives no reason to delete anything. */
  private static long freeBytesAt(File folder) {
    long free = folder.getUsableSpace();
    return free == 0 && folder.getTotalSpace() == 0 ? Long.MAX_VALUE : free;
  }
}
