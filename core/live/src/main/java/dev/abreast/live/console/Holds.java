package dev.abreast.live.console;

import java.util.Comparator;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The groups of one lane whose next push waits for the gap that they asked for. Its thread owns it.
 */
final class Holds {
  record Hold(long untilMillis, long serial, Subscription group) {}

  private final TreeSet<Hold> holds =
      new TreeSet<>(Comparator.comparingLong(Hold::untilMillis).thenComparingLong(Hold::serial));
  private long serials;

  Hold add(Subscription group, long untilMillis) {
    var hold = new Hold(untilMillis, serials++, group);
    holds.add(hold);
    return hold;
  }

  void remove(Hold hold) {
    holds.remove(hold);
  }

  boolean isAnyOver(long nowMillis) {
    return !holds.isEmpty() && holds.first().untilMillis <= nowMillis;
  }

  void release(long nowMillis, Consumer<Subscription> released) {
    while (isAnyOver(nowMillis)) {
      released.accept(holds.removeFirst().group);
    }
  }
}
