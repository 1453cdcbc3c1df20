package dev.abreast.live.console;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;

/**
 * The pushes that wait for one lane, by when the node learnt of their revisions. A hot commit's are
 * thousands with one time. Turns go alternately to the oldest pushes and to the oldest few, so
 * small commits pass a hot one, and it still gets half of the lane. The lane's thread owns it.
 */
final class PushQueue<T> {
  /** More pushes than this with one time are not few. */
  private static final int FEW = 256;

  private final Long2ObjectLinkedOpenHashMap<ArrayDeque<T>> byTime =
      new Long2ObjectLinkedOpenHashMap<>();
  private boolean turnOfFew;

  void add(T push, long sinceMillis) {
    byTime.computeIfAbsent(sinceMillis, _ -> new ArrayDeque<>()).add(push);
  }

  boolean isEmpty() {
    return byTime.isEmpty();
  }

  /** Moves the next pushes to an empty list: at most {@code count}, and some if any wait. */
  void takeTurn(int count, List<T> turn) {
    turnOfFew = !turnOfFew;
    if (turnOfFew) {
      take(FEW, count, turn);
    }
    if (turn.isEmpty()) {
      take(Integer.MAX_VALUE, count, turn);
    }
  }

  private void take(int mostAtOneTime, int count, List<T> turn) {
    Iterator<ArrayDeque<T>> times = byTime.values().iterator();
    while (turn.size() < count && times.hasNext()) {
      ArrayDeque<T> pushes = times.next();
      if (pushes.size() <= mostAtOneTime) {
        while (turn.size() < count && !pushes.isEmpty()) {
          turn.add(pushes.remove());
        }
        if (pushes.isEmpty()) {
          times.remove();
        }
      }
    }
  }
}
