package dev.abreast.transfer;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The bytes that a file had when it was first read. A later reading compares each block's checksum
 * before it gives any of that block, so it fails instead of giving other bytes or an early end.
 */
final class FileBytes {
  private static final int BLOCK_BYTES = 1 << 16;

  private final Path path;

  /**
   * For each block that has been read, the checksum of the file up to its end. The file's last
   * block is short, or empty.
   */
  private final IntList sums = new IntArrayList();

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
    if (sums.size() < blockCount()) {
      try (InputStream in = open()) {
        in.transferTo(OutputStream.nullOutputStream());
      }
    }
    return size + ":" + Integer.toUnsignedLong(sums.getInt(sums.size() - 1));
  }

  private long blockCount() {
    return size / BLOCK_BYTES + 1;
  }

  /** How far the latest reading has come, from 0 to 1. */
  double shareRead() {
    return (double) reached / Math.max(1, size);
  }

  Reading open() throws IOException {
    return new Reading(Files.newInputStream(path));
  }

  /** One pass over the file. */
  final class Reading extends InputStream {
    private final InputStream file;
    private final CRC32C sum = new CRC32C();
    private final byte[] block = new byte[BLOCK_BYTES];
    private ByteArrayInputStream compared = new ByteArrayInputStream(block, 0, 0);
    private int blocks;
    private long uncompared = size;

    private Reading(InputStream file) {
      this.file = file;
    }

    /** How many bytes it has yet to give. */
    long remaining() {
      return uncompared + compared.available();
    }

    @Override
    public int available() {
      return Math.clamp(remaining(), 0, Integer.MAX_VALUE);
    }

    @Override
    public int read() throws IOException {
      fill();
      return compared.read();
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      fill();
      return compared.read(buffer, offset, length);
    }

    private void fill() throws IOException {
      if (compared.available() > 0 || blocks == blockCount()) {
        return;
      }
      int count = file.readNBytes(block, 0, BLOCK_BYTES);
      sum.update(block, 0, count);
      if (blocks == sums.size()) {
        sums.add((int) sum.getValue());
      }
      if (count != Math.min(uncompared, BLOCK_BYTES)
          || (int) sum.getValue() != sums.getInt(blocks)) {
        throw new IOException(
            "the file has changed since the import began, and nothing of its new content is loaded. Run the command again once nothing writes to it");
      }
      blocks++;
      uncompared -= count;
      reached = size - uncompared;
      compared = new ByteArrayInputStream(block, 0, count);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
