package dev.abreast.cli;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** A download that fails when its node falls silent. The JDK's timeout ends with the headers. */
final class WatchedStream extends FilterInputStream {
  private final Duration timeout;
  private volatile boolean timedOut;

  WatchedStream(InputStream body, Duration timeout) {
    super(body);
    this.timeout = timeout;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (in.available() > 0) {
      return in.read(buffer, offset, length);
    }
    Future<?> alarm =
        ForkJoinPool.commonPool()
            .schedule(
                () -> {
                  timedOut = true;
                  in.close();
                  return null;
                },
                timeout.toMillis(),
                TimeUnit.MILLISECONDS);
    try {
      return in.read(buffer, offset, length);
    } catch (IOException e) {
      throw new IOException(
          timedOut
              ? "the node sent nothing for " + timeout.toSeconds() + " s"
              : "the connection was lost before the end of the answer",
          e);
    } finally {
      alarm.cancel(false);
    }
  }
}
