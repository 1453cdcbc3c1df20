package dev.abreast.replication.storage;

import dev.abreast.graph.Block;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The digests of the last million blocks or so that a node has applied. They outlast the log, so a
 * recovery can prove that a checkpoint holds the commits of a folder that is behind it.
 *
 * <p>Each file is a stretch of one history, and begins where another ends. It says only that its
 * later digests descend from its earlier ones, which stays true whatever the node holds later. A
 * stretch that is lost merely shortens the proof. Any thread may call it.
 */
public final class Ancestry {
  static final String FOLDER = "digests";
  static final int STRETCH_LENGTH = 1 << 14;
  static final long MOST_BYTES = 16 << 20;

  /** A file counts as this much at least, which bounds their number. */
  private static final long LEAST_FILE_BYTES = 16 << 10;

  private static final int MOST_UNSAVED = 8;
  private static final String NAMES = "\\d{18}-\\p{XDigit}{16}";
  private static final FileFormat FORMAT = new FileFormat(0x4142414e, 1);
  private static final Logger LOG = LoggerFactory.getLogger(Ancestry.class);

  private final Path folder;
  private final Queue<Ancestors> unsaved = new ArrayBlockingQueue<>(MOST_UNSAVED);
  private final Object saving = new Object();
  private Ancestors open = Ancestors.none();

  Ancestry(Path folder) {
    this.folder = folder;
  }

  /** Notes a block, without waiting for the disk. Returns whether to {@link #saveEnded} soon. */
  public boolean note(Block block) {
    return note(
        block.firstRevision() - 1, block.previousDigest(), block.lastRevision(), block.digest());
  }

  /** The same, for any step of a history from one revision to a later one. */
  public synchronized boolean note(long from, long fromDigest, long to, long toDigest) {
    boolean beginsAnother = !open.endsIn(from, fromDigest) || open.size() == STRETCH_LENGTH;
    if (beginsAnother) {
      endStretch();
      open.add(from, fromDigest);
    }
    open.add(to, toDigest);
    return beginsAnother && !unsaved.isEmpty();
  }

  /** To be called before a checkpoint takes the place of the log, whose replay notes them again. */
  public void saveAll() {
    endStretch();
    saveEnded();
  }

  /** Writes the stretches that have ended. Those that the disk refuses wait for the next call. */
  public void saveEnded() {
    synchronized (saving) {
      try {
        while (!unsaved.isEmpty()) {
          write(unsaved.element());
          unsaved.remove();
          deleteOldest();
        }
      } catch (IOException | UncheckedIOException e) {
        LOG.warn("Cannot save the digests by which a recovery compares folders: {}", e.toString());
      }
    }
  }

  /** What the saved stretches prove to have come before this revision and digest. */
  public Ancestors before(long revision, long digest) throws IOException {
    Ancestors all = Ancestors.none();
    if (!Files.isDirectory(folder)) {
      return all;
    }
    Deque<Ancestors> chain = new ArrayDeque<>();
    long oldest = revision;
    Long oldestDigest = digest;
    for (Path file : Disk.list(folder, NAMES).reversed()) {
      Ancestors stretch = read(file);
      if (oldestDigest.equals(stretch.digestAt(oldest))) {
        long start = stretch.revisions().getLong(0);
        oldestDigest = stretch.digests().getLong(0);
        stretch.dropFrom(oldest);
        oldest = start;
        chain.addFirst(stretch);
      }
    }
    for (Ancestors stretch : chain) {
      all.revisions().addAll(stretch.revisions());
      all.digests().addAll(stretch.digests());
    }
    return all;
  }

  private synchronized void endStretch() {
    if (open.size() > 0) {
      var _ = unsaved.offer(open);
      open = Ancestors.none();
    }
  }

  /** A replay writes its stretches under the same names again, so restarts take no more room. */
  private void write(Ancestors stretch) throws IOException {
    ByteBuffer pairs = ByteBuffer.allocate(stretch.size() * 2 * Long.BYTES);
    for (int i = 0; i < stretch.size(); i++) {
      pairs.putLong(stretch.revisions().getLong(i)).putLong(stretch.digests().getLong(i));
    }
    String name = "%018d-%016x".formatted(pairs.getLong(0), pairs.getLong(Long.BYTES));
    Disk.replace(Disk.createFolder(folder).resolve(name), FORMAT.withBody(pairs.flip()));
  }

  private static Ancestors read(Path file) {
    Ancestors stretch = Ancestors.none();
    try {
      for (ByteBuffer pairs = FORMAT.readBody(file); pairs.hasRemaining(); ) {
        stretch.add(pairs.getLong(), pairs.getLong());
      }
    } catch (IOException e) {
      LOG.warn("{}. Folders are compared without it.", e.getMessage());
    }
    return stretch;
  }

  private void deleteOldest() throws IOException {
    long bytes = 0;
    for (Path file : Disk.list(folder, NAMES + ".*").reversed()) {
      bytes += Math.max(Files.size(file), LEAST_FILE_BYTES);
      if (bytes > MOST_BYTES) {
        Files.delete(file);
      }
    }
  }
}
