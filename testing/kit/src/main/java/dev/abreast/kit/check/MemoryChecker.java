package dev.abreast.kit.check;

import dev.abreast.kit.history.MemorySample;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds a process whose memory keeps growing, though the load's data does not. It looks at the
 * least sample of each minute, so bursts don't count, and wants a rise in every one of several
 * minutes, so a step doesn't.
 */
final class MemoryChecker {
  private static final long MINUTE_MILLIS = 60_000;
  private static final int RISES = 4;
  private static final long LEAST_RISE_BYTES = 1 << 20;

  private static final class Minutes {
    final List<Long> least = new ArrayList<>();
    long endMillis;
    long leastSoFar = Long.MAX_VALUE;

    Minutes(long startMillis) {
      endMillis = startMillis + MINUTE_MILLIS;
    }
  }

  private final Verdict verdict;
  private final Map<String, Minutes> processes = new HashMap<>();

  MemoryChecker(Verdict verdict) {
    this.verdict = verdict;
  }

  void onSample(Seen seen) {
    MemorySample sample = MemorySample.parse(seen.event().text());
    Minutes minutes = processes.computeIfAbsent(sample.process(), _ -> new Minutes(seen.millis()));
    minutes.leastSoFar = Math.min(minutes.leastSoFar, sample.bytes());
    if (seen.millis() < minutes.endMillis) {
      return;
    }
    List<Long> least = minutes.least;
    least.add(minutes.leastSoFar);
    minutes.leastSoFar = Long.MAX_VALUE;
    minutes.endMillis = seen.millis() + MINUTE_MILLIS;
    if (least.size() > RISES) {
      verdict.check(
          Promise.MEMORY_LEVELS_OFF,
          IntStream.range(0, RISES)
              .anyMatch(i -> least.get(i + 1) - least.get(i) < LEAST_RISE_BYTES),
          seen,
          () -> "its least bytes in successive minutes were " + least);
      least.removeFirst();
    }
  }
}
