package dev.abreast.client;

import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Response;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Notices that pushes wait on their way to the listener: in a proxy, or behind the listener's own
 * work. A node's warning would wait behind them.
 *
 * <p>A push is late if it took much longer than the quickest so far, going by its time. The two
 * clocks may be at fault instead, so a probe decides: its answer queues behind the same pushes.
 *
 * <p>First snapshots and results tell nothing by their time. So a probe goes while those arrive
 * too, but groups stay live until it is overdue. It may wait behind the client's own commits, so
 * each prompt answer to one gives it more time.
 */
final class PushDelay {
  /** How late a push may be, and how long a round trip may take, while groups count as live. */
  private static final long LATE_MILLIS = 1500;

  /** A probe follows so many bytes, and so long, with no sign that messages come promptly. */
  private static final long UNTIMED_BYTES = 2048;

  private static final long UNTIMED_MILLIS = 500;

  private final Environment environment;
  private final LongSupplier probe;

  /** The least gap between a push's time and its arrival, which is mostly that of the clocks. */
  private long usualGapMillis = Long.MAX_VALUE;

  /** The same for the answers to commits, since the last probe that was answered in time. */
  private long commitGapMillis = Long.MAX_VALUE;

  private long lastGapMillis = Long.MAX_VALUE;
  private long lastTimeMillis = Long.MIN_VALUE;

  /** The revision that first came with that time. */
  private long timedRevision = Protocol.NONE;

  private long unansweredId = Protocol.NO_ID;
  private long sentAtMillis;
  private boolean isLate;

  /** When a message was last known to be in time, and how much has come since. */
  private long inTimeAtMillis = Long.MIN_VALUE;

  private long untimedBytes;

  /** {@code probe} sends a request that is answered at once, and returns its id. */
  PushDelay(Environment environment, LongSupplier probe) {
    this.environment = environment;
    this.probe = probe;
  }

  /** Why groups are stale, or null. */
  @Nullable String reason() {
    return isLate ? "pushes reach this client late" : null;
  }

  /**
   * Notes a push, and says whether a delay begins with it.
   *
   * @param isNews whether a node sends such a push as soon as it may
   * @param lags whether the node has said that the group lags
   * @param heldMillis how long the group lets the node hold a push back
   */
  boolean onPush(Response.Push push, boolean isNews, boolean lags, long heldMillis) {
    long timeMillis = push.timeMillis();
    long gapMillis = environment.monotonicMillis() - timeMillis;
    // The cluster's time stands still after a leader with a fast clock.
    boolean hasAdvanced = timeMillis > lastTimeMillis;
    if (hasAdvanced) {
      lastTimeMillis = timeMillis;
      timedRevision = push.revision();
    }
    // One commit's pushes may queue behind each other. A slow group's is late for its own reasons.
    boolean isTimed = hasAdvanced || (push.revision() == timedRevision && !lags);
    usualGapMillis = Math.min(usualGapMillis, gapMillis);
    if (!isNews || !isTimed) {
      return false;
    }
    lastGapMillis = Math.max(gapMillis - heldMillis, usualGapMillis);
    long waitedMillis = lastGapMillis - usualGapMillis;
    if (waitedMillis <= UNTIMED_MILLIS) {
      noteInTime();
    }
    return onWait(waitedMillis);
  }

  /** Notes the answer to a commit, before {@link #onMessage}. No push waits behind one in time. */
  void onCommitted(long timeMillis) {
    long gapMillis = environment.monotonicMillis() - timeMillis;
    commitGapMillis = Math.min(Math.min(commitGapMillis, usualGapMillis), gapMillis);
    if (gapMillis - commitGapMillis <= UNTIMED_MILLIS) {
      noteInTime();
    }
  }

  /** Notes any message, before it is handled, and says whether a delay begins. */
  boolean onMessage(int bytes) {
    untimedBytes += bytes;
    return unansweredId != Protocol.NO_ID
        && onWait(environment.monotonicMillis() - Math.max(sentAtMillis, inTimeAtMillis));
  }

  void probeIfDue(BooleanSupplier hasGroups) {
    if (unansweredId == Protocol.NO_ID
        && untimedBytes >= UNTIMED_BYTES
        && environment.monotonicMillis() >= inTimeAtMillis + UNTIMED_MILLIS
        && hasGroups.getAsBoolean()) {
      send();
    }
  }

  /** Notes how long a message seems to have been on its way, and says whether a delay begins. */
  boolean onWait(long millis) {
    if (isLate || millis <= LATE_MILLIS) {
      return false;
    }
    isLate = true;
    if (unansweredId == Protocol.NO_ID) {
      send();
    }
    return true;
  }

  /** Notes an answer, and says whether the delay ends with it. */
  boolean onAnswer(long id) {
    if (id != unansweredId || id == Protocol.NO_ID) {
      return false;
    }
    if (environment.monotonicMillis() - sentAtMillis > LATE_MILLIS) {
      send();
      return false;
    }
    unansweredId = Protocol.NO_ID;
    commitGapMillis = Long.MAX_VALUE;
    noteInTime();
    if (!isLate) {
      return false;
    }
    isLate = false;
    usualGapMillis = lastGapMillis;
    return true;
  }

  void onDisconnected() {
    unansweredId = Protocol.NO_ID;
    isLate = false;
    untimedBytes = 0;
  }

  void noteInTime() {
    inTimeAtMillis = environment.monotonicMillis();
    untimedBytes = 0;
  }

  private void send() {
    unansweredId = probe.getAsLong();
    sentAtMillis = environment.monotonicMillis();
  }
}
