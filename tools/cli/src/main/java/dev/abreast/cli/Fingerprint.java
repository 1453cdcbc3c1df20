package dev.abreast.cli;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.zip.CRC32C;

/** Stands for the bytes that were read through it. A pipe can't be read again to find them. */
final class Fingerprint {
  private final CRC32C sum = new CRC32C();
  private long bytes;

  ReadableByteChannel over(ReadableByteChannel in) {
    return new ReadableByteChannel() {
      @Override
      public int read(ByteBuffer into) throws IOException {
        int start = into.position();
        int count = in.read(into);
        sum.update(into.slice(start, into.position() - start));
        bytes += into.position() - start;
        return count;
      }

      @Override
      public boolean isOpen() {
        return in.isOpen();
      }

      @Override
      public void close() throws IOException {
        in.close();
      }
    };
  }

  @Override
  public String toString() {
    return bytes + ":" + sum.getValue();
  }
}
