package dev.abreast.bench.workload;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the JSON objects of a file, one on each line, as bytes. Skips blank lines, a byte-order
 * mark and the white space around each object.
 */
public final class Lines implements Closeable {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final Path file;
  private final InputStream in;
  private byte[] buffer = new byte[1 << 20];
  private int start;
  private int end;
  private long number;

  Lines(Path file) throws IOException {
    this.file = file;
    InputStream raw = Files.newInputStream(file);
    boolean gzip = file.toString().endsWith(WorkloadFolder.GZIP_SUFFIX) && Files.size(file) > 0;
    in = gzip ? new GZIPInputStream(raw, 1 << 16) : raw;
    end = in.readNBytes(buffer, 0, BYTE_ORDER_MARK.length);
    if (Arrays.equals(buffer, 0, end, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)) {
      start = end;
    }
  }

  /** The next object, or null at the end of the file. */
  public byte @Nullable [] next() {
    while (start < end || fill()) {
      int length = lineLength();
      int from = start;
      int to = start + length;
      start = Math.min(end, to + 1);
      number++;
      while (from < to && isSpace(buffer[from])) {
        from++;
      }
      while (from < to && isSpace(buffer[to - 1])) {
        to--;
      }
      if (from < to) {
        if (buffer[from] != '{' || buffer[to - 1] != '}') {
          throw fault("it is not a JSON object in UTF-8");
        }
        return Arrays.copyOfRange(buffer, from, to);
      }
    }
    return null;
  }

  /** The number of the line last returned, from 1. */
  public long number() {
    return number;
  }

  /** Blames the line last returned. */
  public IllegalArgumentException fault(String problem) {
    return new IllegalArgumentException("%s, line %d: %s".formatted(file, number, problem));
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private static boolean isSpace(byte b) {
    return b == ' ' || b == '\t' || b == '\r';
  }

  private int lineLength() {
    int length = 0;
    do {
      while (start + length < end) {
        if (buffer[start + length] == '\n') {
          return length;
        }
        length++;
      }
    } while (fill());
    return length;
  }

  private boolean fill() {
    System.arraycopy(buffer, start, buffer, 0, end - start);
    end -= start;
    start = 0;
    if (end == buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * end);
    }
    try {
      int read = in.read(buffer, end, buffer.length - end);
      end += Math.max(0, read);
      return read > 0;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
  }
}
