package dev.abreast.server.port;

import dev.abreast.live.console.Lane;
import java.util.concurrent.Executor;

/**
 * What a {@link Session} and its timers take from the thread that owns them. They read no other
 * clock, so the simulation can run them.
 */
interface SessionThread extends Executor {
  Lane lane();

  NodeLagNotifier lagNotifier();

  Rebalancer rebalancer();

  void schedule(long delayNanos, Runnable task);

  long nanoTime();

  long unixMillis();
}
