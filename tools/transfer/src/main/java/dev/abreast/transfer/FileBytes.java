package dev.abreast.transfer;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The bytes that a file had when it was first read. A later reading compares each block's checksum
 * before it gives any of that block, so it fails instead of giving other bytes or an early end.
 */
final class FileBytes {
  private static final int BLOCK_BYTES = 1 << 16;
  private static final long UNKNOWN = -1;

  private final Path path;

  /** The checksum of each block that has been read. The file's last block is short, or empty. */
  private final Int2IntMap sums = new Int2IntOpenHashMap();

  /** That of the whole file, once a reading has gone through all of it in order. */
  private volatile long wholeSum = UNKNOWN;

  private final long size;
  private volatile long reached;

  FileBytes(Path path) throws IOException {
    if (Files.exists(path) && !Files.isRegularFile(path)) {
      throw new IllegalArgumentException(
          path + " is not a regular file: an import reads its input twice");
    }
    this.path = path;
    size = Files.size(path);
  }

  /** Stands for the bytes. It reads the file, unless that has been done. */
  String fingerprint() throws IOException {
    if (wholeSum == UNKNOWN) {
      try (InputStream in = open()) {
        in.transferTo(OutputStream.nullOutputStream());
      }
    }
    return size + ":" + wholeSum;
  }

  /** How far the latest reading has come, from 0 to 1. */
  double shareRead() {
    return (double) reached / Math.max(1, size);
  }

  InputStream open() throws IOException {
    return Channels.newInputStream(openChannel());
  }

  SeekableByteChannel openChannel() throws IOException {
    return new Reading(Files.newByteChannel(path));
  }

  /** The file no longer has the bytes that it had. */
  static final class Changed extends IOException {
    private static final long serialVersionUID = 1;

    Changed() {
      super(
          "the file has changed since the import began, and nothing of its new content is loaded. Run the command again once nothing writes to it");
    }
  }

  private final class Reading implements SeekableByteChannel {
    private final SeekableByteChannel file;
    private final byte[] block = new byte[BLOCK_BYTES];

    /** The checksum of the first {@link #summedBlocks}. */
    private final CRC32C runningSum = new CRC32C();

    private int summedBlocks;
    private int heldBlock = -1;
    private long position;

    Reading(SeekableByteChannel file) {
      this.file = file;
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
      int number = Math.toIntExact(Math.min(position, size) / BLOCK_BYTES);
      if (number != heldBlock) {
        load(number);
      }
      if (position >= size) {
        return -1;
      }
      int start = (int) (position % BLOCK_BYTES);
      int count = Math.min(target.remaining(), lengthOf(number) - start);
      target.put(block, start, count);
      position += count;
      reached = position;
      return count;
    }

    private int lengthOf(int number) {
      return (int) Math.min(BLOCK_BYTES, size - (long) number * BLOCK_BYTES);
    }

    private void load(int number) throws IOException {
      heldBlock = -1;
      int count =
          Channels.newInputStream(file.position((long) number * BLOCK_BYTES))
              .readNBytes(block, 0, BLOCK_BYTES);
      var sum = new CRC32C();
      sum.update(block, 0, count);
      int found = (int) sum.getValue();
      if (count != lengthOf(number) || found != sums.getOrDefault(number, found)) {
        throw new Changed();
      }
      sums.putIfAbsent(number, found);
      heldBlock = number;
      if (number == summedBlocks) {
        runningSum.update(block, 0, count);
        summedBlocks++;
        if (count < BLOCK_BYTES) {
          wholeSum = runningSum.getValue();
        }
      }
    }

    @Override
    public long position() {
      return position;
    }

    @Override
    public SeekableByteChannel position(long newPosition) {
      position = newPosition;
      return this;
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public int write(ByteBuffer source) {
      throw new NonWritableChannelException();
    }

    @Override
    public SeekableByteChannel truncate(long newSize) {
      throw new NonWritableChannelException();
    }

    @Override
    public boolean isOpen() {
      return file.isOpen();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
