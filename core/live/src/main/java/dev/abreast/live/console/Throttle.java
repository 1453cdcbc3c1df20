package dev.abreast.live.console;

import org.jspecify.annotations.Nullable;

/** Keeps the least gap between pushes that a console asked for. Its lane's thread owns it. */
final class Throttle {
  final long gapMillis;
  private final Subscription group;
  private final Holds holds;
  private Holds.@Nullable Hold hold;

  Throttle(long gapMillis, Subscription group, Holds holds) {
    this.gapMillis = gapMillis;
    this.group = group;
    this.holds = holds;
  }

  /** Says whether a push would come too soon. If so, the lane delivers again when it wouldn't. */
  boolean holdsBack(long pushedMillis, long nowMillis) {
    long untilMillis = pushedMillis + gapMillis;
    if (untilMillis > nowMillis && (hold == null || hold.untilMillis() != untilMillis)) {
      release();
      hold = holds.add(group, untilMillis);
    }
    return untilMillis > nowMillis;
  }

  boolean hasHeldBack() {
    return hold != null;
  }

  void release() {
    if (hold != null) {
      holds.remove(hold);
      hold = null;
    }
  }
}
