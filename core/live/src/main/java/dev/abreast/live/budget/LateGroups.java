package dev.abreast.live.budget;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts the groups that are behind, in all and for each client. Safe for any thread. */
public final class LateGroups {
  /** A client with no more late groups than this may always add another. */
  private static final int FEW = 100;

  private final AtomicInteger count = new AtomicInteger();

  /** Notes that one of a client's groups has fallen behind, or has caught up. */
  public void note(Account client, boolean isBehind) {
    client.lateGroups.addAndGet(isBehind ? 1 : -1);
    count.addAndGet(isBehind ? 1 : -1);
  }

  public boolean areNone() {
    return count.get() == 0;
  }

  /** Whether so many of a client's own groups are behind that it may not add another. */
  public static boolean areTooManyOf(Account client) {
    return client.lateGroups.get() > Math.max(FEW, client.groups.get() / 2);
  }
}
