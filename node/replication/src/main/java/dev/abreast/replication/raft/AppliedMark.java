package dev.abreast.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.Disk;
import dev.abreast.replication.storage.FileFormat;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * An index past which this voter has never applied an entry, in any run. It is the proof that
 * {@link SetAside} needs.
 *
 * <p>It is raised in mapped memory, which costs a commit nothing, and which outlives the process
 * but not the machine. So the file's header either names the machine's boot, for which alone the
 * mapped index holds, or is <b>sealed</b>: it holds the index itself, durably. Any thread may call.
 */
final class AppliedMark implements Closeable {
  /** For a voter that can't tell what it has applied. */
  static final long UNKNOWN = Long.MAX_VALUE;

  private static final FileFormat FORMAT = new FileFormat(0x41424150, 1);
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final int INDEX_AT = 512;

  /** The index and its complement. Releases up to 0.9.0 neither read nor write the latter. */
  private static final int MAPPED_BYTES = 2 * Long.BYTES;

  private final Path file;
  private final String boot;
  private long index;
  private boolean isChecked = true;

  private boolean isSealed;
  private @Nullable FileChannel channel;
  private ByteBuffer mapped = ByteBuffer.allocate(MAPPED_BYTES);

  /** Only reads, until {@link #start}. */
  AppliedMark(Path folder) throws IOException {
    this(folder, Files.readString(BOOT_ID));
  }

  AppliedMark(Path folder, String boot) throws IOException {
    this.boot = boot;
    file = folder.resolve("applied");
    try (FileChannel saved = FileChannel.open(file)) {
      ByteBuffer fields = FORMAT.readHeader(file, saved, 0);
      index = fields.getLong();
      boolean isThisBoot = UTF_8.decode(fields).toString().equals(boot);

      if (isThisBoot && index == UNKNOWN) {
        int length = saved.size() < INDEX_AT + MAPPED_BYTES ? Long.BYTES : MAPPED_BYTES;
        ByteBuffer words = Disk.read(file, saved, ByteBuffer.allocate(length), INDEX_AT);
        long raised = words.getLong();
        isChecked = words.hasRemaining() && words.getLong() == ~raised;
        // Only an entry unseals the header, and the first has index 1.
        index = raised > 0 ? raised : UNKNOWN;
      }
    } catch (NoSuchFileException | DamagedFileException e) {
      index = UNKNOWN;
    }
  }

  synchronized long index() {
    return index;
  }

  /** Whether the file itself showed, when it was opened, that its index is not damaged. */
  synchronized boolean isChecked() {
    return isChecked;
  }

  /** The file is out of date or damaged, so nothing is known. */
  synchronized void distrust() {
    index = UNKNOWN;
  }

  /** Durably removes a file that proves nothing, before the signs of that are gone. */
  synchronized void dropIfUnknown() throws IOException {
    if (index == UNKNOWN && Files.deleteIfExists(file)) {
      Disk.syncFolder(file.resolveSibling("."));
    }
  }

  /**
   * Gets ready for entries to be applied.
   *
   * @param committedBound no entry past this can have committed yet. It replaces an unknown mark
   */
  synchronized void start(long committedBound) throws IOException {
    index = index == UNKNOWN ? committedBound : index;
    FileChannel opened = FileChannel.open(file, CREATE, READ, WRITE);
    channel = opened;
    // A write reports a full disk, where a store to a hole in the mapping would crash.
    Disk.write(opened, putIndex(ByteBuffer.allocate(MAPPED_BYTES)), INDEX_AT);
    mapped = opened.map(FileChannel.MapMode.READ_WRITE, INDEX_AT, MAPPED_BYTES);
    seal();
    Disk.syncFolder(file.resolveSibling("."));
  }

  /** To be called before anyone can see what the entry at this index did. */
  synchronized void raise(long applied) {
    if (applied > index) {
      index = applied;
      putIndex(mapped);
      try {
        writeHeader(false);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Makes the mark outlast the machine, until it is next raised. */
  synchronized void seal() throws IOException {
    writeHeader(true);
  }

  @Override
  public synchronized void close() throws IOException {
    try (FileChannel _ = channel) {
      seal();
    }
  }

  private ByteBuffer putIndex(ByteBuffer words) {
    return words.putLong(0, index).putLong(Long.BYTES, ~index);
  }

  private void writeHeader(boolean sealed) throws IOException {
    if (sealed != isSealed && channel != null) {
      byte[] name = boot.getBytes(UTF_8);
      ByteBuffer fields = ByteBuffer.allocate(Long.BYTES + name.length);
      Disk.write(
          channel, FORMAT.header(fields.putLong(sealed ? index : UNKNOWN).put(name).array()), 0);
      channel.force(false);
      isSealed = sealed;
    }
  }
}
