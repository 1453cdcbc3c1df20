package dev.abreast.live.console;

import dev.abreast.live.context.Context;

/** Tells whether groups arrive in a crowd, as when a node is lost. Any thread may call it. */
final class Crowds {
  private static final int FEW_STARTING = 64;

  /** A node that keeps up with a crowd has few groups starting, until it is given more to do. */
  private static final long LULL_MILLIS = 1000;

  private final Context context;
  private volatile long untilMillis = Long.MIN_VALUE;

  Crowds(Context context) {
    this.context = context;
  }

  boolean isOneArriving() {
    long nowMillis = context.nowMillis();
    if (context.counters.groupsStarting.get() > FEW_STARTING) {
      untilMillis = nowMillis + LULL_MILLIS;
    }
    return nowMillis < untilMillis;
  }
}
