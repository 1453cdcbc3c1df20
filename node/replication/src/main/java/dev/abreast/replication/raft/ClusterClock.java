package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.abreast.replication.clock.SettableClock;
import dev.abreast.replication.peer.Address;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time that a leader stamps on entries. A revision's time never goes back, so one clock set far
 * ahead would spoil deadlines and {@code timestamp()} for good. Every message carries its sender's
 * clock, and a leader whose own is far from the voters' median uses the median. Any thread may
 * call.
 */
final class ClusterClock {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);
  private static final long TOLERANCE_MILLIS = 10_000;

  private final LongSupplier ownClock;

  /** Each voter's clock less our monotonic one, which a jump of our own clock leaves true. */
  private final Map<Address, Long> offsetsMillis = new ConcurrentHashMap<>();

  private final AtomicBoolean overruled = new AtomicBoolean();

  ClusterClock(LongSupplier ownMillis) {
    ownClock =
        ownMillis instanceof SettableClock
            ? ownMillis
            : new SlewedClock(ownMillis, ClusterClock::monotonicMillis)::millis;
  }

  long ownMillis() {
    return ownClock.getAsLong();
  }

  void hear(Address voter, long clockMillis) {
    offsetsMillis.put(voter, clockMillis - monotonicMillis());
  }

  /** Of two middle clocks the earlier counts, since only a time too late can't be taken back. */
  long millis(List<Address> voters) {
    long own = ownMillis();
    long now = monotonicMillis();
    long[] clocks = new long[voters.size() + 1];
    int count = 0;
    clocks[count++] = own;
    for (Address voter : voters) {
      Long offset = offsetsMillis.get(voter);
      if (offset != null) {
        clocks[count++] = now + offset;
      }
    }
    Arrays.sort(clocks, 0, count);
    long median = clocks[(count - 1) / 2];
    // With one threshold, a clock that hovered there would make the time jump to and fro.
    boolean wrong = Math.abs(own - median) > TOLERANCE_MILLIS / (overruled.get() ? 2 : 1);
    if (overruled.getAndSet(wrong) != wrong && wrong) {
      LOG.warn(
          "This clock is {} ms off the voters' median, which commits get instead.", own - median);
    }
    return wrong ? median : own;
  }

  private static long monotonicMillis() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }
}
