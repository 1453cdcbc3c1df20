package dev.abreast.replication.feed;

/**
 * Runs an action at once, unless it ran a moment ago: then once more when the moment is over. A
 * quiet node pays no delay, and a busy one gets batches that grow with the load.
 */
final class RateLimitedAction {
  private final Environment environment;
  private final Runnable action;
  private long lastNanos;
  private boolean scheduled;
  private long dueNanos;

  RateLimitedAction(Environment environment, Runnable action) {
    this.environment = environment;
    this.action = action;
    lastNanos = environment.nanoTime() - Timing.LOST;
  }

  /** Has the action run as soon as this long has passed since it last ran. */
  void request(long gapNanos) {
    long due = lastNanos + gapNanos;
    long wait = due - environment.nanoTime();
    if (wait <= 0) {
      runNow();
    } else if (!scheduled || due - dueNanos < 0) {
      scheduled = true;
      dueNanos = due;
      environment.schedule(
          wait,
          () -> {
            if (scheduled && dueNanos == due) {
              runNow();
            }
          });
    }
  }

  void runNow() {
    scheduled = false;
    lastNanos = environment.nanoTime();
    action.run();
  }

  long nanosSinceRun() {
    return environment.nanoTime() - lastNanos;
  }
}
