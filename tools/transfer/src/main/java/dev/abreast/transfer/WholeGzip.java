package dev.abreast.transfer;

import java.io.IOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Fails if the file goes on after its last member. The JDK takes a damaged header for the end. */
final class WholeGzip extends GZIPInputStream {
  private static final int TRAILER_BYTES = 8;

  private final FileBytes.Reading file;

  /** How many bytes follow those that the inflater has been given. */
  private long unfilled;

  WholeGzip(FileBytes.Reading file, int bufferBytes) throws IOException {
    super(file, bufferBytes);
    this.file = file;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    unfilled = file.remaining();
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count = super.read(buffer, offset, length);
    if (count < 0 && unfilled + inf.getRemaining() != TRAILER_BYTES) {
      throw new ZipException("the file is damaged or cut short");
    }
    return count;
  }
}
