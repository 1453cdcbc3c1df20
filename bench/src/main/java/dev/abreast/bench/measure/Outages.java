package dev.abreast.bench.measure;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Finds how long it took, after connections were lost, until no console was stale. */
final class Outages {
  /**
   * A console that falls behind only counts as stale this much later, so a shorter lull is none.
   */
  private static final int LULL_MILLIS = 200;

  private final Window window;
  private final BitSet staleMillis = new BitSet();
  private final NavigableMap<Integer, Integer> consolesDroppedAtMillis = new TreeMap<>();
  private final NavigableMap<Integer, Integer> longestStaleUntilMillis = new TreeMap<>();
  private final Map<Integer, String> reasonAtMillis = new HashMap<>();

  Outages(Window window) {
    this.window = window;
  }

  /** One console was stale for this time, and has not been fresh since {@code sinceNanos}. */
  void onStale(long sinceNanos, long fromNanos, long toNanos) {
    int from = window.millisAt(fromNanos);
    int to = window.millisAt(Math.max(fromNanos, toNanos));
    staleMillis.set(from, to);
    longestStaleUntilMillis.merge(to, to - window.millisAt(sinceNanos), Math::max);
  }

  void onDropped(long nanos, int consoles, String reason) {
    if (window.contains(nanos)) {
      consolesDroppedAtMillis.merge(window.millisAt(nanos), consoles, Integer::sum);
      reasonAtMillis.putIfAbsent(window.millisAt(nanos), reason);
    }
  }

  List<Report.Outage> report() {
    List<Report.Outage> outages = new ArrayList<>();
    for (Integer start = consolesDroppedAtMillis.ceilingKey(0); start != null; ) {
      int end = start;
      for (int next; (next = staleMillis.nextSetBit(end)) >= 0 && next - end <= LULL_MILLIS; ) {
        end = staleMillis.nextClearBit(next);
      }
      int dropped =
          consolesDroppedAtMillis.subMap(start, end + LULL_MILLIS).values().stream()
              .mapToInt(Integer::intValue)
              .sum();
      int longest =
          longestStaleUntilMillis.subMap(start, end + 1).values().stream().reduce(0, Math::max);
      outages.add(
          new Report.Outage(
              start / 1000.0,
              dropped,
              end - start,
              longest,
              reasonAtMillis.getOrDefault(start, "")));
      start = consolesDroppedAtMillis.ceilingKey(end + LULL_MILLIS);
    }
    return outages;
  }
}
