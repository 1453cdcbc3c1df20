package dev.abreast.replication.storage;

import dev.abreast.graph.Block;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
    Deque<Ancestors> chain = new ArrayDeque<>();
    walkBack(revision, digest, chain::addFirst);
    Ancestors all = Ancestors.none();
    for (Ancestors stretch : chain) {
      all.revisions().addAll(stretch.revisions());
      all.digests().addAll(stretch.digests());
    }
    return all;
  }

  /** Gives the same, one stretch at a time, from the newest. */
  void walkBack(long revision, long digest, Consumer<Ancestors> action) throws IOException {
    long oldest = revision;
    long oldestDigest = digest;
    for (Path file : files().reversed()) {
      Ancestors stretch = read(file);
      if (stretch.has(oldest, oldestDigest)) {
        long start = stretch.revisions().getLong(0);
        oldestDigest = stretch.digests().getLong(0);
        stretch.dropFrom(oldest);
        oldest = start;
        action.accept(stretch);
      }
    }
  }

  /** The stretches that go past a revision, saved or not, for another node to {@link #learn}. */
  public Stream<byte[]> after(long revision) throws IOException {
    // In this order, a stretch that is saved meanwhile is not missed.
    SortedMap<String, Supplier<Ancestors>> stretches = new TreeMap<>();
    inMemory().forEach(stretch -> stretches.put(nameOf(stretch), () -> stretch));
    files().forEach(file -> stretches.putIfAbsent(file.getFileName().toString(), () -> read(file)));
    return stretches.values().stream()
        .map(Supplier::get)
        .filter(stretch -> stretch.size() > 0 && stretch.revisions().topLong() > revision)
        .map(stretch -> stretch.encode().array());
  }

  /** Notes a stretch from another node, and may wait for the disk. */
  public void learn(byte[] stretch) {
    Ancestors steps = Ancestors.decode(ByteBuffer.wrap(stretch));
    LongList revisions = steps.revisions();
    LongList digests = steps.digests();
    for (int i = 1; i < steps.size(); i++) {
      if (note(
          revisions.getLong(i - 1),
          digests.getLong(i - 1),
          revisions.getLong(i),
          digests.getLong(i))) {
        saveEnded();
      }
    }
  }

  private synchronized List<Ancestors> inMemory() {
    List<Ancestors> stretches = new ArrayList<>(unsaved);
    if (open.size() > 0) {
      stretches.add(new Ancestors(open.revisions().clone(), open.digests().clone()));
    }
    return stretches;
  }

  private List<Path> files() throws IOException {
    return Files.isDirectory(folder) ? Disk.list(folder, NAMES) : List.of();
  }

  private synchronized void endStretch() {
    if (open.size() > 0) {
      var _ = unsaved.offer(open);
      open = Ancestors.none();
    }
  }

  /** A replay writes its stretches under the same names again, so restarts take no more room. */
  private void write(Ancestors stretch) throws IOException {
    Path file = Disk.createFolder(folder).resolve(nameOf(stretch));
    Disk.replace(file, FORMAT.withBody(stretch.encode()));
  }

  private static String nameOf(Ancestors stretch) {
    return "%018d-%016x".formatted(stretch.revisions().getLong(0), stretch.digests().getLong(0));
  }

  private static Ancestors read(Path file) {
    try {
      return Ancestors.decode(FORMAT.readBody(file));
    } catch (IOException e) {
      LOG.warn("{}. Folders are compared without it.", e.getMessage());
      return Ancestors.none();
    }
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
