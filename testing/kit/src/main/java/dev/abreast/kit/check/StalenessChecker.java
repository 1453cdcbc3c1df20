package dev.abreast.kit.check;

import static java.util.Objects.requireNonNull;

import dev.abreast.model.Member;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.LongStream;

/**
 * Checks that a group which is well behind is told so, or hears nothing at all. Its times are those
 * of the {@link RunningClock}.
 */
final class StalenessChecker {
  /** The promise is a second. The rest allows for the way to the recorder on a busy machine. */
  private static final long CHANGE_DUE_MILLIS = 3000;

  /** The promise is five seconds, with the same allowance. */
  private static final long HEARTBEAT_DUE_MILLIS = 8000;

  /** A push that comes this soon after a notice does not make its group live. */
  private static final long NOTICE_HOLDS_MILLIS = 1500;

  private static final long TICK_MILLIS = 100;

  /** What one subscription has been told that lets it be behind for a while. */
  static final class Excuses {
    private static final long NOT_SERVED = Long.MAX_VALUE;

    /** When the node accepted the group, or last said that it lags. */
    private long excusedAtMillis = NOT_SERVED;

    private long laggingUntilMillis = Long.MIN_VALUE;

    /**
     * The last push under a notice. It may be of any age, and the next heartbeat counts from it.
     */
    private long oldPushMillis = Long.MIN_VALUE;

    void onSubscribed(long millis) {
      excusedAtMillis = millis;
    }

    void onLagging(long millis) {
      excusedAtMillis = millis;
      laggingUntilMillis = millis + NOTICE_HOLDS_MILLIS;
    }

    void onPush(long millis) {
      oldPushMillis = millis < laggingUntilMillis ? millis : Long.MIN_VALUE;
    }

    void onEnded() {
      excusedAtMillis = NOT_SERVED;
    }
  }

  private final Replay replay;

  /** The highest acknowledged revision at each tick. */
  private final LongArrayList acknowledgedByTick = new LongArrayList();

  StalenessChecker(Replay replay) {
    this.replay = replay;
  }

  void onTime(long millis, long acknowledged) {
    while (acknowledgedByTick.size() <= millis / TICK_MILLIS) {
      acknowledgedByTick.add(acknowledged);
    }
  }

  /** The first tick by which a revision had been acknowledged, or else the next one. */
  long acknowledgedAtMillis(long revision) {
    int low = 0;
    for (int high = acknowledgedByTick.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (acknowledgedByTick.getLong(middle) < revision) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * TICK_MILLIS;
  }

  /** A message has come, which makes a group look live. Checks that it has the right to. */
  void check(GroupChecker.State held, Excuses excuses, long arrivedMillis, Seen seen) {
    if (arrivedMillis - CHANGE_DUE_MILLIS < excuses.excusedAtMillis) {
      return;
    }
    long at = held.revision();
    long heartbeat = acknowledgedBy(arrivedMillis - HEARTBEAT_DUE_MILLIS);
    replay.verdict.check(
        Promise.OLD_DATA_NEVER_LOOKS_LIVE,
        at >= heartbeat || arrivedMillis - HEARTBEAT_DUE_MILLIS < excuses.oldPushMillis,
        seen,
        () -> "the group is at " + at + ", 8 s after " + heartbeat + " was acknowledged");
    long due = acknowledgedBy(arrivedMillis - CHANGE_DUE_MILLIS);
    long now = seen.acknowledgedRevision();
    if (at < due) {
      replay.at(
          now,
          () ->
              replay.verdict.check(
                  Promise.OLD_DATA_NEVER_LOOKS_LIVE,
                  wasTrueBetween(held, due, now),
                  seen,
                  () -> "the group is at " + at + ", and had changed by " + due + ", 3 s ago"));
    }
  }

  private long acknowledgedBy(long millis) {
    return acknowledgedByTick.getLong((int) (Math.max(0, millis) / TICK_MILLIS));
  }

  /** A change that has since been undone need never be pushed, even if another has followed. */
  private boolean wasTrueBetween(GroupChecker.State held, long from, long to) {
    return LongStream.concat(LongStream.of(from, to), LongStream.range(from + 1, to))
        .anyMatch(at -> held.members().keySet().stream().allMatch(it -> isTrue(held, it, at)));
  }

  private boolean isTrue(GroupChecker.State held, String name, long at) {
    Member member = requireNonNull(held.members().get(name));
    return replay.model.result(member, at).equals(held.results().get(name));
  }
}
