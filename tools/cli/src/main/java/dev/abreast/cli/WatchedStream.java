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
  private final Runnable explainLoss;
  private volatile boolean timedOut;

  /** {@code explainLoss} runs if the answer is cut short, and throws if it can tell why. */
  WatchedStream(InputStream body, Duration timeout, Runnable explainLoss) {
    super(body);
    this.explainLoss = explainLoss;
    this.timeout = timeout;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    try {
      return in.available() > 0
          ? in.read(buffer, offset, length)
          : awaitBytes(buffer, offset, length);
    } catch (IOException e) {
      if (timedOut) {
        throw new IOException("the node sent nothing for " + timeout.toSeconds() + " s", e);
      }
      explainLoss.run();
      throw new IOException("the connection was lost before the end of the answer", e);
    }
  }

  private int awaitBytes(byte[] buffer, int offset, int length) throws IOException {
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
    } finally {
      alarm.cancel(false);
    }
  }
}
