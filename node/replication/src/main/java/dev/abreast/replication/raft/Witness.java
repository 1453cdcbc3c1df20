package dev.abreast.replication.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.abreast.graph.Head;
import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.Disk;
import dev.abreast.replication.storage.FileFormat;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The last entry that this voter has applied in any run, and the state that it led to. Commits are
 * decided again at each replay, and this shows whether they were decided as before.
 *
 * <p>It is kept in mapped memory, in two slots that take turns, so a torn one leaves the other. An
 * older record is just as true, so after a power cut it only covers less. Any thread may call it.
 */
final class Witness implements Closeable {
  private static final FileFormat FORMAT = new FileFormat(0x41425754, 1);
  private static final int SLOT_BYTES = 512;
  private static final int SLOTS = 2;

  private final Path file;
  private volatile Sighting last = new Sighting(LogPosition.NONE, 0, 0);
  private volatile @Nullable MappedByteBuffer mapped;
  private int slot;
  private boolean isWhole = true;
  private volatile long ambiguousIndex;

  private record Sighting(LogPosition entry, long revision, long digest) {
    ByteBuffer encode() {
      ByteBuffer fields = ByteBuffer.allocate(4 * Long.BYTES);
      fields.putLong(entry.term()).putLong(entry.index()).putLong(revision).putLong(digest);
      return FORMAT.header(fields.array());
    }
  }

  /** Only reads, until {@link #start}. A file that is missing or damaged has seen nothing. */
  Witness(Path folder) throws IOException {
    file = folder.resolve("witness");
    for (int i = 0; i < SLOTS; i++) {
      Sighting found = read(i);
      isWhole &= found != null;
      if (found != null && last.entry().isBelow(found.entry())) {
        last = found;
      }
    }
  }

  /** Whether both slots could be read, so that the last entry is the last that was noted. */
  boolean isWhole() {
    return isWhole;
  }

  /** Gets ready for entries to be applied. */
  void start() throws IOException {
    ByteBuffer slots = ByteBuffer.allocate(SLOTS * SLOT_BYTES);
    for (int i = 0; i < SLOTS; i++) {
      slots.position(i * SLOT_BYTES).put(last.encode());
    }
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      // A write reports a full disk, where a store to a hole in the mapping would crash.
      Disk.write(channel, slots.clear(), 0);
      mapped = channel.map(FileChannel.MapMode.READ_WRITE, 0, slots.capacity());
    }
  }

  /** The last entry that this voter is known to have applied. */
  LogPosition entry() {
    return last.entry();
  }

  /** No other voter may be sent the log up to here, since it might apply that otherwise. */
  long ambiguousIndex() {
    return ambiguousIndex;
  }

  void setAmbiguousIndex(long index) {
    ambiguousIndex = index;
  }

  /** The revision that it led to. */
  long revision() {
    return last.revision();
  }

  /** The digest of that revision. */
  long digest() {
    return last.digest();
  }

  /** Whether it led to this head. */
  boolean saw(Head head) {
    Sighting seen = last;
    return seen.revision() == head.revision() && seen.digest() == head.digest();
  }

  /** Notes what an entry led to, unless it is being replayed. For the apply thread. */
  void note(LogPosition entry, Head head) {
    MappedByteBuffer slots = mapped;
    if (slots != null && last.entry().isBelow(entry)) {
      last = new Sighting(entry, head.revision(), head.digest());
      slot = (slot + 1) % SLOTS;
      slots.put(slot * SLOT_BYTES, last.encode().array());
    }
  }

  /** Throws if this entry led to another state when it was first applied. */
  void check(LogPosition entry, Head head) throws ReplayDiffersException {
    Sighting seen = last;
    if (seen.entry().equals(entry) && !saw(head)) {
      throw new ReplayDiffersException(entry.index(), seen.revision(), head.revision());
    }
  }

  @Override
  public void close() {
    MappedByteBuffer slots = mapped;
    if (slots != null) {
      slots.force();
    }
  }

  private @Nullable Sighting read(long number) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer fields = FORMAT.readHeader(file, channel, number * SLOT_BYTES);
      return new Sighting(
          new LogPosition(fields.getLong(), fields.getLong()), fields.getLong(), fields.getLong());
    } catch (NoSuchFileException | DamagedFileException e) {
      return null;
    }
  }
}
