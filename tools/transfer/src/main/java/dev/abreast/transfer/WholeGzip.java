package dev.abreast.transfer;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Fails if the file goes on after its last member. The JDK takes a damaged header for the end. */
final class WholeGzip extends GZIPInputStream {
  private static final int TRAILER_BYTES = 8;

  private final SeekableByteChannel file;

  /** Where the bytes end that the inflater has been given. */
  private long filledTo;

  WholeGzip(SeekableByteChannel file, int bufferBytes) throws IOException {
    super(Channels.newInputStream(file), bufferBytes);
    this.file = file;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    filledTo = file.position();
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count = super.read(buffer, offset, length);
    if (count < 0 && filledTo - inf.getRemaining() + TRAILER_BYTES != file.size()) {
      throw new ZipException("the file is damaged or cut short");
    }
    return count;
  }
}
