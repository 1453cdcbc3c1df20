package dev.abreast.bench.measure;

import java.util.ArrayList;
import java.util.List;

/** Events and their latencies, for each second of the window. */
final class Series {
  /** What happened in one second. */
  static final class Second {
    final Latencies latencies = new Latencies(2);
    long events;
  }

  private final Window window;
  private final List<Second> seconds = new ArrayList<>();

  Series(Window window) {
    this.window = window;
  }

  Second at(long nanos) {
    return second(window.millisAt(nanos) / 1000);
  }

  Second second(int index) {
    while (seconds.size() <= index) {
      seconds.add(new Second());
    }
    return seconds.get(index);
  }
}
