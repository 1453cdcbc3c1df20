package dev.abreast.live.budget;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the groups that are behind, to tell whether the node is. One client may have any number of
 * slow groups, so only some of them count against other clients. Safe for any thread.
 */
public final class LateGroups {
  /** Fewer groups than this that are behind say nothing about the node. */
  private static final int FEW = 100;

  private static final int MOST_OF_A_CLIENT = FEW / 2;

  private final AtomicInteger counted = new AtomicInteger();
  private final AtomicInteger uncounted = new AtomicInteger();

  /** Notes that one of a client's groups has fallen behind, or has caught up. */
  public void note(Account client, boolean isBehind) {
    int others =
        isBehind ? client.lateGroups.getAndIncrement() : client.lateGroups.decrementAndGet();
    (others < MOST_OF_A_CLIENT ? counted : uncounted).addAndGet(isBehind ? 1 : -1);
  }

  public boolean areNone() {
    return counted.get() == 0;
  }

  /** Whether they are too many of the node's groups for this client to add another. */
  public boolean areTooManyFor(Account client, int groups) {
    int own = Math.max(0, client.lateGroups.get() - MOST_OF_A_CLIENT);
    int late = counted.get() + own;
    return late > FEW && late > (groups - uncounted.get() + own) / 2;
  }
}
