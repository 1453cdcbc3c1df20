package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.abreast.replication.clock.SettableClock;
import dev.abreast.replication.peer.Address;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time that a leader stamps on entries. A revision's time never goes back, so one clock set far
 * ahead would spoil deadlines and {@code timestamp()} for good. Every message carries its sender's
 * clock, and a leader whose own is far from the voters' median uses the median.
 *
 * <p>That takes a majority that runs and agrees. Without one, the clock counts that is nearest to
 * the last agreed time, run on by the monotonic clock. A voter that starts learns that time from
 * the others, since without a majority of right clocks it could never find it again. If there has
 * been none, most of those that run count, or else the earliest that the newest revision doesn't
 * show to be slow. Any thread may call.
 */
final class ClusterClock {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);
  private static final long TOLERANCE_MILLIS = 10_000;
  private static final long SILENT_MILLIS = 3_000;

  private final LongSupplier ownClock;
  private final LongSupplier monotonicMillis;

  /** Its clock is kept less our monotonic one, which a jump of our own clock leaves true. */
  private record Heard(long offsetMillis, long atMillis) {}

  private final Map<Address, Heard> heard = new ConcurrentHashMap<>();

  /** The same offset for the time on which a majority last agreed, if it is known. */
  private @Nullable Long agreedOffsetMillis;

  /** Since when a majority has seemed to agree on another time, if it does. */
  private @Nullable Long departedMillis;

  private boolean overruled;

  ClusterClock(LongSupplier ownMillis) {
    this(ownMillis, () -> NANOSECONDS.toMillis(System.nanoTime()));
  }

  ClusterClock(LongSupplier ownMillis, LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
    ownClock =
        ownMillis instanceof SettableClock
            ? ownMillis
            : new SlewedClock(ownMillis, monotonicMillis)::millis;
  }

  long ownMillis() {
    return ownClock.getAsLong();
  }

  void hear(Address voter, long clockMillis) {
    long now = monotonicMillis.getAsLong();
    heard.put(voter, new Heard(clockMillis - now, now));
  }

  /** The present time by the last agreement, or 0 if none is known. */
  synchronized long agreedMillis() {
    return agreedOffsetMillis == null ? 0 : monotonicMillis.getAsLong() + agreedOffsetMillis;
  }

  /** Takes another voter's {@link #agreedMillis}, if this one knows of no agreement. */
  synchronized void inherit(long agreedMillis) {
    // Only once, or each message's delay would add up as the voters pass it to and fro.
    if (agreedOffsetMillis == null && agreedMillis != 0) {
      agreedOffsetMillis = agreedMillis - monotonicMillis.getAsLong();
    }
  }

  synchronized long millis(List<Address> voters, long newestRevisionMillis) {
    long own = ownMillis();
    long now = monotonicMillis.getAsLong();
    long[] running = clocks(voters, own, now, SILENT_MILLIS);
    // Of two middle clocks the earlier counts, since only a time too late can't be taken back.
    long median = running[(running.length - 1) / 2];
    long[] agreeing = near(running, median);
    long best;
    if (voters.size() == 1) {
      // One clock is no agreement, and the list may be from before the cluster grew.
      agreedOffsetMillis = null;
      best = own;
    } else if (isSettled(agreeing.length > voters.size() / 2, median, now)) {
      best = median;
      departedMillis = null;
      // The steadiest of them, so that a clock which drifts away doesn't take the record along.
      agreedOffsetMillis =
          nearest(agreeing, agreedOffsetMillis == null ? median : now + agreedOffsetMillis) - now;
    } else if (agreedOffsetMillis == null && agreeing.length > Math.max(1, running.length / 2)) {
      best = median;
    } else {
      long[] known = clocks(voters, own, now, Long.MAX_VALUE);
      best =
          agreedOffsetMillis == null
              ? earliestFrom(known, newestRevisionMillis - TOLERANCE_MILLIS)
              : nearest(known, now + agreedOffsetMillis);
    }
    // With one threshold, a clock that hovered there would make the time jump to and fro.
    boolean wrong = Math.abs(own - best) > TOLERANCE_MILLIS / (overruled ? 2 : 1);
    if (wrong && !overruled) {
      LOG.warn("This clock is {} ms off the voters' time, which commits get instead.", own - best);
    }
    overruled = wrong;
    return wrong ? best : own;
  }

  /** A new time must last until each of its voters has been heard again: one may have stopped. */
  private boolean isSettled(boolean hasMajority, long median, long now) {
    if (!hasMajority
        || agreedOffsetMillis == null
        || Math.abs(median - now - agreedOffsetMillis) <= TOLERANCE_MILLIS) {
      departedMillis = null;
      return hasMajority;
    }
    departedMillis = departedMillis == null ? now : departedMillis;
    return now - departedMillis > SILENT_MILLIS;
  }

  /** This voter's clock and those heard within a span, in ascending order. */
  private long[] clocks(List<Address> voters, long own, long now, long spanMillis) {
    long[] clocks = new long[voters.size() + 1];
    int count = 0;
    clocks[count++] = own;
    for (Address voter : voters) {
      Heard last = heard.get(voter);
      if (last != null && now - last.atMillis() <= spanMillis) {
        clocks[count++] = now + last.offsetMillis();
      }
    }
    Arrays.sort(clocks, 0, count);
    return Arrays.copyOf(clocks, count);
  }

  private static long[] near(long[] clocks, long millis) {
    long[] near = new long[clocks.length];
    int count = 0;
    for (long clock : clocks) {
      if (Math.abs(clock - millis) <= TOLERANCE_MILLIS) {
        near[count++] = clock;
      }
    }
    return Arrays.copyOf(near, count);
  }

  private static long nearest(long[] clocks, long millis) {
    long nearest = clocks[0];
    for (long clock : clocks) {
      nearest = Math.abs(clock - millis) < Math.abs(nearest - millis) ? clock : nearest;
    }
    return nearest;
  }

  private static long earliestFrom(long[] clocks, long millis) {
    return Arrays.stream(clocks).filter(one -> one >= millis).findFirst().orElse(clocks[0]);
  }
}
