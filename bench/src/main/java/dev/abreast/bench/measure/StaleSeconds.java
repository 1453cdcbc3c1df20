package dev.abreast.bench.measure;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** For each second of the window, how long consoles were disconnected or over a second behind. */
final class StaleSeconds {
  static final long AFTER_NANOS = Clock.NANOS_PER_SECOND;

  private static final class Second {
    long staleNanos;
    long longestNanos;
  }

  private final Window window;
  private final List<Second> seconds = new ArrayList<>();

  /** Each console's latest stretch of staleness. */
  private final long[] sinceNanos;

  private final long[] untilNanos;

  StaleSeconds(Window window, int consoles) {
    this.window = window;
    sinceNanos = new long[consoles];
    untilNanos = new long[consoles];
  }

  /** A console's calls come in the order of their ends, and time that they share counts once. */
  void add(int console, long fromNanos, long toNanos) {
    long from = Math.max(Math.max(fromNanos, untilNanos[console]), window.from());
    long to = Math.min(toNanos, window.to());
    if (from >= to) {
      return;
    }
    if (from > untilNanos[console]) {
      sinceNanos[console] = from;
    }
    untilNanos[console] = to;
    Second first = second(indexAt(sinceNanos[console]));
    first.longestNanos = Math.max(first.longestNanos, to - sinceNanos[console]);
    for (int index = indexAt(from); index <= indexAt(to); index++) {
      long start = window.from() + index * Clock.NANOS_PER_SECOND;
      second(index).staleNanos +=
          Math.min(to, start + Clock.NANOS_PER_SECOND) - Math.max(from, start);
    }
  }

  List<Report.Stale> report() {
    return IntStream.range(0, (int) Math.ceil(window.seconds()))
        .mapToObj(index ->
            new Report.Stale(
                index, toSeconds(second(index).staleNanos), toSeconds(second(index).longestNanos)))
        .toList();
  }

  private static double toSeconds(long nanos) {
    return Math.round(Clock.toMillis(nanos)) / 1000.0;
  }

  private int indexAt(long nanos) {
    return window.millisAt(nanos) / 1000;
  }

  private Second second(int index) {
    while (seconds.size() <= index) {
      seconds.add(new Second());
    }
    return seconds.get(index);
  }
}
