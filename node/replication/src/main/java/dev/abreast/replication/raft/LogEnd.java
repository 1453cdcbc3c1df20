package dev.abreast.replication.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.Disk;
import dev.abreast.replication.storage.FileFormat;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * How far the log has been flushed, in a file of its own. The records say so too, but a log whose
 * end is deleted, cut or zeroed loses their word along with the entries.
 *
 * <p>It is raised after each flush and not flushed itself, so it costs a commit no wait for the
 * disk. After a power loss it may be some seconds old, and is still true. One thread changes it.
 */
final class LogEnd implements Closeable {
  private static final FileFormat FORMAT = new FileFormat(0x41424c45, 1);
  private static final String NAME = "end";

  private final FileChannel channel;
  private volatile boolean isKeptFlushed;

  /** Durably records that the log goes up to this index, which it does not include. */
  LogEnd(Path folder, long flushedBelow) throws IOException {
    channel = FileChannel.open(folder.resolve(NAME), CREATE, WRITE);
    set(flushedBelow);
    Disk.syncFolder(folder);
  }

  /** The index below which the log had been flushed, or 0 if this file can't say. */
  static long read(Path folder) throws IOException {
    Path file = folder.resolve(NAME);
    try (FileChannel channel = FileChannel.open(file)) {
      return FORMAT.readHeader(file, channel, 0).getLong();
    } catch (NoSuchFileException | DamagedFileException e) {
      return 0;
    }
  }

  /** To be called once the entries below this index are durable. */
  void raise(long flushedBelow) throws IOException {
    byte[] fields = ByteBuffer.allocate(Long.BYTES).putLong(flushedBelow).array();
    Disk.write(channel, FORMAT.header(fields), 0);
    if (isKeptFlushed) {
      channel.force(false);
    }
  }

  /** Flushes the file, now and whenever it is raised. Any thread may call it. */
  void keepFlushed() throws IOException {
    isKeptFlushed = true;
    channel.force(false);
  }

  void keepFlushedNoLonger() {
    isKeptFlushed = false;
  }

  /** Records it durably, as must be done before the entries from this index on are dropped. */
  void set(long flushedBelow) throws IOException {
    raise(flushedBelow);
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      if (channel.isOpen()) {
        channel.force(false);
      }
    }
  }
}
