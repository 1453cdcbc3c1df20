package dev.abreast.replication.feed;

import dev.abreast.replication.feed.HistoryVote.Testimony;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Progress;
import java.util.Collection;
import java.util.List;

/**
 * Notices, for one spell of a leader, that it is of no use to a majority. Raft keeps a leader whose
 * heartbeats are answered, even if nobody can dial it, or if its apply thread hangs.
 *
 * <p>A follower is served while it gets through to the leader, unless it has applied entries that
 * the leader is making no progress on. Resigning without need loses nothing that was acknowledged.
 */
final class ServiceCheck {
  static final long PATIENCE = 5_000 * Timing.MILLISECOND;

  /** A longer gap between looks is this node's own pause, in which it could hear nobody. */
  private static final long LONGEST_STEP = 4 * Timing.TICK;

  private final Address self;
  private Progress last = Progress.NONE;
  private long lookedNanos;
  private long movedNanos;
  private long unservedNanos;

  ServiceCheck(Address self, long nowNanos) {
    this.self = self;
    lookedNanos = nowNanos;
    movedNanos = nowNanos;
  }

  /** Takes a look, and says whether the leader should resign now. To be called on each tick. */
  boolean hasFailed(
      long nowNanos, Progress own, Collection<Testimony> heard, List<Address> voters) {
    boolean moves = !own.equals(last);
    if (moves) {
      last = own;
      movedNanos = nowNanos;
    }
    long served =
        heard.stream()
            .filter(t -> voters.contains(t.voter()))
            .filter(t -> moves || t.index() <= own.index())
            .count();
    boolean serves = served + (voters.contains(self) ? 1 : 0) > voters.size() / 2;
    unservedNanos = serves ? 0 : unservedNanos + Math.min(nowNanos - lookedNanos, LONGEST_STEP);
    lookedNanos = nowNanos;
    if (unservedNanos < PATIENCE) {
      return false;
    }
    unservedNanos = 0;
    return true;
  }

  /** For how long the leader had applied nothing, at the last look. */
  long stillNanos() {
    return lookedNanos - movedNanos;
  }
}
