package dev.abreast.replication.feed;

import java.util.concurrent.TimeUnit;

/**
 * Notices that this process has stood still for hours. The commits that it holds are then as old.
 * Their writers may have sent them elsewhere, and the cluster may have forgotten those writers
 * since, so they could apply twice. Some still wait in sockets, where they look like new ones, and
 * so no commit is trusted until the node has had time to read those.
 */
final class LongPause {
  /** A writer is kept for 24 hours, and a client may use 20 of them before its last attempt. */
  private static final long LEAST_NANOS = TimeUnit.HOURS.toNanos(1);

  /** Ten seconds, counted in ticks so that a further stall can't use them up. */
  private static final long DRAIN_TICKS = 10_000 * Timing.MILLISECOND / Timing.TICK;

  private final Environment environment;
  private long tickedNanos;
  private long ticksLeft;

  LongPause(Environment environment) {
    this.environment = environment;
    tickedNanos = environment.nanoTime();
  }

  /** Whether a commit that turns up now may have waited through such a pause. */
  boolean hasJustEnded() {
    return ticksLeft > 0 || isTickOverdue();
  }

  void onTick() {
    ticksLeft = isTickOverdue() ? DRAIN_TICKS : Math.max(0, ticksLeft - 1);
    tickedNanos = environment.nanoTime();
  }

  private boolean isTickOverdue() {
    return environment.nanoTime() - tickedNanos >= LEAST_NANOS;
  }
}
