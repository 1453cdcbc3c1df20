package dev.abreast.live.cut;

import dev.abreast.live.Counters;
import dev.abreast.live.Lane;
import dev.abreast.live.console.Subscription;
import dev.abreast.model.Failure;
import org.jspecify.annotations.Nullable;

/**
 * Where a group on the coordinator meets its subscription on a lane. It holds one cut: a newer one
 * replaces what the console has not taken.
 */
public final class Mailbox {
  private static final long NOT_BEHIND = Long.MAX_VALUE;

  final Lane lane;
  public final Subscription subscription;

  /** The coordinator's own. */
  public @Nullable Group group;

  private @Nullable Cut cut;
  private long dueSinceMillis;
  private long takenSinceMillis;
  private volatile @Nullable Failure failure;
  private volatile long behindSinceMillis;

  public Mailbox(Lane lane, Subscription subscription, long behindSinceMillis) {
    this.lane = lane;
    this.subscription = subscription;
    this.behindSinceMillis = behindSinceMillis;
  }

  /**
   * Leaves a cut, and says whether the lane must be told.
   *
   * @param sinceMillis when the node learnt of the revisions in it
   */
  synchronized boolean put(Cut newer, long sinceMillis, Counters counters) {
    if (cut == null) {
      cut = newer;
      dueSinceMillis = sinceMillis;
      return true;
    }
    counters.mergedCuts.increment();
    cut = newer.after(cut);
    return false;
  }

  public synchronized @Nullable Cut take() {
    Cut taken = cut;
    cut = null;
    takenSinceMillis = dueSinceMillis;
    return taken;
  }

  /** The cut that waits, if any. */
  public synchronized @Nullable Cut peek() {
    return cut;
  }

  /** Undoes a {@link #take}. */
  public synchronized void putBack(Cut taken, long sinceMillis) {
    cut = cut == null ? taken : cut.after(taken);
    dueSinceMillis = sinceMillis;
  }

  /** When the node learnt of the oldest revision in the cut that this thread took last. */
  public long takenSinceMillis() {
    return takenSinceMillis;
  }

  /** For how long the node has known of a cut that has not been taken, or 0. */
  public synchronized long waitingMillis(long nowMillis) {
    return cut == null ? 0 : nowMillis - dueSinceMillis;
  }

  public void fail(Failure reason) {
    failure = reason;
  }

  public @Nullable Failure failure() {
    return failure;
  }

  /** Notes that the newest revision at which the group is known was the node's at that time. */
  void behindSince(long millis) {
    behindSinceMillis = millis;
  }

  void caughtUp() {
    if (behindSinceMillis != NOT_BEHIND) {
      behindSinceMillis = NOT_BEHIND;
    }
  }

  public long behindMillis(long nowMillis) {
    long since = behindSinceMillis;
    return since == NOT_BEHIND ? 0 : nowMillis - since;
  }
}
