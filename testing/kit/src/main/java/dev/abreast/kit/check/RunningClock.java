package dev.abreast.kit.check;

import java.util.Map;
import java.util.TreeMap;

/**
 * The record's clock, stopped while the recording process was paused. What a node sends during a
 * pause is read late through no fault of the node's.
 */
final class RunningClock {
  /** {@code earlierMillis} is the length of all pauses before this one. */
  private record Pause(long millis, long earlierMillis) {}

  private final TreeMap<Long, Pause> pausesByStart = new TreeMap<>();
  private long pausedMillis;

  /** Takes a pause, which follows all earlier ones. */
  void onPause(long endMillis, long millis) {
    pausesByStart.put(endMillis - millis, new Pause(millis, pausedMillis));
    pausedMillis += millis;
  }

  long pausedMillis() {
    return pausedMillis;
  }

  /** For how long the process had run by a time of the record. */
  long at(long millis) {
    Map.Entry<Long, Pause> last = pausesByStart.floorEntry(millis);
    return last == null
        ? millis
        : Math.max(last.getKey(), millis - last.getValue().millis) - last.getValue().earlierMillis;
  }
}
