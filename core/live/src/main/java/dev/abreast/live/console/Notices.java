package dev.abreast.live.console;

import dev.abreast.live.terms.Host;

/**
 * Tells the console of one group that lags, about once a second. A group makes one when it first
 * lags. Its lane's thread owns it.
 */
final class Notices {
  /** A group that is further behind than this lags. */
  static final long LAGGING_MILLIS = 1000;

  private static final long USUAL_GAP_MILLIS = LAGGING_MILLIS - Host.TIMER_MILLIS;

  /**
   * A message that could make the group live has a notice at most this far ahead of it. A client
   * goes by the time between the two, which any hitch on the way adds to.
   */
  static final long CLOSE_GAP_MILLIS = Host.TIMER_MILLIS;

  /**
   * A push that comes behind a notice leaves its group stale, so the next notice can wait for room
   * until the lag is this. A sweep may come 0.7 s later, and the group must still hear within 3 s.
   */
  private static final long URGENT_AFTER_PUSH_MILLIS = 2250;

  /**
   * While short pushes take quick turns at a full outlet, a notice for each would make them all
   * much later. So news then waits for room until the lag is this, which clients allow a push too.
   */
  private static final long URGENT_WHILE_MOVING_MILLIS = 1500;

  private final Subscription group;
  private final Console console;
  private final Lane lane;
  private long toldMillis;

  /** A notice of more lag than this goes however full the outlet is. */
  private long urgentMillis = LAGGING_MILLIS;

  Notices(Subscription group, Lane lane) {
    this.group = group;
    console = group.console;
    this.lane = lane;
    toldMillis = lane.nowMillis() - USUAL_GAP_MILLIS;
  }

  /** Urgent news goes however full the outlet is. Any other notice needs room. */
  void tellIfDue(long lagMillis) {
    long gapMillis = lane.nowMillis() - toldMillis;
    if (gapMillis >= USUAL_GAP_MILLIS
        && (console.takeRoomForNotice(this, gapMillis) || isUrgent(lagMillis))) {
      tell(lagMillis);
    }
  }

  private boolean isUrgent(long lagMillis) {
    return lagMillis > urgentMillis
        && (lagMillis > URGENT_WHILE_MOVING_MILLIS || !console.isMoving());
  }

  /** Whether the console has had a notice, and nothing since that could make the group live. */
  boolean knowsOfLag() {
    return urgentMillis == Long.MAX_VALUE;
  }

  /** Goes ahead of a message that could make the group live. */
  void renew(long lagMillis) {
    if (lane.nowMillis() - toldMillis >= CLOSE_GAP_MILLIS) {
      tell(lagMillis);
    }
  }

  void tell(long lagMillis) {
    toldMillis = lane.nowMillis();
    urgentMillis = Long.MAX_VALUE;
    console.onNotice();
    lane.services.context.counters.laggingNotices.increment();
    console.send(group.notice(lagMillis));
  }

  /** The group has caught up, so its console may take it for live. */
  void mayLookLive() {
    urgentMillis = LAGGING_MILLIS;
  }

  void onPush() {
    urgentMillis = Math.min(urgentMillis, URGENT_AFTER_PUSH_MILLIS);
  }
}
