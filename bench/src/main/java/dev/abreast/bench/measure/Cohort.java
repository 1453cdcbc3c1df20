package dev.abreast.bench.measure;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The figures of the consoles that share a tag. */
final class Cohort {
  /** Pushes due this long after a hot commit are no longer kept as its bystanders. */
  private static final long LONGEST_HOT_NANOS = 2 * Clock.NANOS_PER_SECOND;

  /** How one hot commit went out. */
  private static final class Hot {
    final BitSet touched = new BitSet();
    long worstNanos;
    long lastHeldNanos;

    /** Console, due time and latency of each ordinary push that was due soon after. */
    final LongList bystanders = new LongArrayList();
  }

  final Latencies fresh = new Latencies();
  final Latencies unmovedFresh = new Latencies();
  final Latencies firstSnapshot = new Latencies();
  final Latencies firstSnapshotUnderLoad = new Latencies();
  int consoles;
  long pushes;
  long resyncs;
  long reconnects;
  long staleNanos;
  long consoleNanos;

  private final NavigableMap<Long, Hot> hots = new TreeMap<>();
  private long hotPushes;
  private long hotBytes;

  /** A push's span holds the hot commit at {@code revision}. */
  void onHotPush(long revision, long hotDueNanos, long firstDueNanos, Sample.Pushed push) {
    Hot hot = hots.computeIfAbsent(revision, _ -> new Hot());
    hot.touched.set(push.console());
    hot.worstNanos = Math.max(hot.worstNanos, push.nanos() - Math.min(hotDueNanos, firstDueNanos));
    hot.lastHeldNanos = Math.max(hot.lastHeldNanos, push.nanos());
    hotPushes++;
    hotBytes += push.bytes();
  }

  /** An ordinary push follows the hot commit at {@code revision}. */
  void onPushAfterHot(long revision, long hotDueNanos, long firstDueNanos, Sample.Pushed push) {
    if (firstDueNanos - hotDueNanos < LONGEST_HOT_NANOS) {
      LongList bystanders = hots.computeIfAbsent(revision, _ -> new Hot()).bystanders;
      bystanders.add(push.console());
      bystanders.add(firstDueNanos);
      bystanders.add(push.nanos() - firstDueNanos);
    }
  }

  /** One value for each hot commit that touched a console. */
  Latencies.Summary hotLatencies() {
    Latencies latencies = new Latencies();
    for (Hot hot : hots.values()) {
      if (!hot.touched.isEmpty()) {
        latencies.record(hot.worstNanos);
      }
    }
    return latencies.summary();
  }

  Report.HotCommits hotCommits() {
    Latencies untouched = new Latencies();
    for (Hot hot : hots.values()) {
      for (int i = 0; i < hot.bystanders.size(); i += 3) {
        if (!hot.touched.get((int) hot.bystanders.getLong(i))
            && hot.bystanders.getLong(i + 1) <= hot.lastHeldNanos) {
          untouched.record(hot.bystanders.getLong(i + 2));
        }
      }
    }
    long commits = hotLatencies().count();
    return new Report.HotCommits(
        commits,
        (int) (hotPushes / Math.max(1, commits)),
        (int) (hotBytes / Math.max(1, hotPushes)),
        untouched.summary());
  }

  double staleShare() {
    return consoleNanos == 0 ? 0 : (double) staleNanos / consoleNanos;
  }

  Report.Tagged report(Window window) {
    return new Report.Tagged(
        consoles,
        window.rate(pushes),
        resyncs,
        reconnects,
        staleShare(),
        fresh.summary(),
        hotLatencies(),
        firstSnapshot.summary());
  }
}
