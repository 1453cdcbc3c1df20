package dev.abreast.transfer;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Tells the user every few seconds how far a long job has come. */
final class Progress {
  static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int BAR_WIDTH = 20;

  private final Consumer<String> out;
  private boolean hasBar;
  private long total;
  private long done;
  private long reportedDone;
  private long reportedNanos = System.nanoTime();

  Progress(long totalChanges, Consumer<String> out) {
    this.total = totalChanges;
    this.out = out;
  }

  /** One whose lines start with a bar, for a job that may have begun earlier. */
  static Progress withBar(long done, long total, Consumer<String> out) {
    Progress progress = new Progress(total, out);
    progress.hasBar = true;
    progress.done = done;
    progress.reportedDone = done;
    return progress;
  }

  /** A bar for a share from 0 to 1, and a space. */
  static String bar(double share) {
    int filled = (int) (BAR_WIDTH * share);
    return "[" + "#".repeat(filled) + " ".repeat(BAR_WIDTH - filled) + "] ";
  }

  long done() {
    return done;
  }

  void add(long changes) {
    done += changes;
    // A vertex that is too large for one request goes as several changes.
    total = Math.max(total, done);
    long now = System.nanoTime();
    if (now - reportedNanos >= PERIOD_NANOS) {
      out.accept(
          (hasBar ? bar((double) done / Math.max(1, total)) : "")
              + "%3d%%  %,d of %,d, at %,.0f a second"
                  .formatted(
                      100 * done / Math.max(1, total),
                      done,
                      total,
                      (done - reportedDone) * 1e9 / (now - reportedNanos)));
      reportedDone = done;
      reportedNanos = now;
    }
  }
}
