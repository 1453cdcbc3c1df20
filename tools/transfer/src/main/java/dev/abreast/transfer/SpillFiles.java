package dev.abreast.transfer;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.abreast.graph.bulk.Spill;
import dev.abreast.graph.memory.Bytes;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A {@link Spill} in temporary files. Writes to one file take turns, so there are as many files as
 * there have been writes at once.
 */
final class SpillFiles implements Spill {
  /** An address is a file's number above an offset of this many bits. */
  private static final int OFFSET_BITS = 44;

  /** The JDK keeps a buffer for each thread that is as large as its largest transfer. */
  private static final int TRANSFER_BYTES = 256 << 10;

  private final Path folder;
  private final List<FileChannel> files = new CopyOnWriteArrayList<>();

  /** The address of the end of each file that nobody is writing to. */
  private final Deque<Long> idleEnds = new ArrayDeque<>();

  SpillFiles(Path folder) {
    this.folder = folder;
  }

  /** A file that loses its name as it is opened, so that not even a killed process leaves it. */
  static FileChannel openTemporary(Path folder) throws IOException {
    Path path = folder.resolve("spill-" + UUID.randomUUID());
    return FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
  }

  @Override
  public long write(Bytes bytes) {
    try {
      long address = takeEnd();
      for (int done = 0; done < bytes.length; ) {
        done += fileOf(address).write(slice(bytes, done), offsetOf(address) + done);
      }
      giveBack(address + bytes.length);
      return address;
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public Bytes read(long address, int length, Bytes out) {
    int start = out.extend(length);
    try {
      for (int done = 0; done < length; ) {
        int count = fileOf(address).read(slice(out, start + done), offsetOf(address) + done);
        if (count < 0) {
          throw new EOFException("one is cut short");
        }
        done += count;
      }
      return out;
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private synchronized long takeEnd() throws IOException {
    if (!idleEnds.isEmpty()) {
      return idleEnds.pop();
    }
    files.add(openTemporary(folder));
    return (files.size() - 1L) << OFFSET_BITS;
  }

  private synchronized void giveBack(long end) {
    idleEnds.push(end);
  }

  private FileChannel fileOf(long address) {
    return files.get((int) (address >>> OFFSET_BITS));
  }

  private static long offsetOf(long address) {
    return address & ((1L << OFFSET_BITS) - 1);
  }

  private static ByteBuffer slice(Bytes bytes, int from) {
    return ByteBuffer.wrap(bytes.data, from, Math.min(TRANSFER_BYTES, bytes.length - from));
  }

  private UncheckedIOException failure(IOException cause) {
    return new UncheckedIOException(
        new IOException(
            "cannot use temporary files in %s: %s".formatted(folder, cause.getMessage()), cause));
  }

  /** The system takes a while to drop each file's cached pages, so they are closed side by side. */
  @Override
  public void close() {
    files.parallelStream().forEach(this::close);
  }

  private void close(FileChannel file) {
    try {
      file.close();
    } catch (IOException e) {
      throw failure(e);
    }
  }
}
