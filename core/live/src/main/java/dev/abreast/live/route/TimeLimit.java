package dev.abreast.live.route;

import dev.abreast.live.context.Context;
import it.unimi.dsi.fastutil.ints.IntSet;

/** The time that the routing of one merged batch may take, since every group waits for it. */
final class TimeLimit {
  /** A view is dear once it has been asked about this many times the changes that are few. */
  private static final int DEAR_FACTOR = 4;

  private final Context context;
  private final Watchers views;
  private final long endMillis;

  TimeLimit(Context context, Watchers views) {
    this.context = context;
    this.views = views;
    endMillis = context.nowMillis() + context.options.fairShare().routingMillis();
  }

  /** Whether a view on which the pass has spent so much is one of those that make it long. */
  boolean isDear(long spent) {
    return spent >= (long) DEAR_FACTOR * context.options.fairShare().fewChanges();
  }

  /** Whether the time is up, and most groups would gain if these views started over. */
  boolean callsForDropping(IntSet dear) {
    return !dear.isEmpty()
        && context.nowMillis() > endMillis
        && 2 * dear.intStream().mapToLong(views::groupsOf).sum() < context.counters.groups.get();
  }
}
