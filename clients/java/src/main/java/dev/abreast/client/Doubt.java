package dev.abreast.client;

import dev.abreast.protocol.Protocol;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Whether the commit with one retry key may have applied, and so whether it may go again. Owned by
 * the client's thread.
 */
final class Doubt {
  /**
   * When and as whom an attempt is made. This machine's clocks may stand still while it sleeps.
   *
   * @param clusterMillis the cluster's time of day as the node tells it
   * @param revisionMillis the time of the newest revision that the client has seen
   * @param writers names the scope in which the node looks up a writer
   */
  record Occasion(
      long monotonicMillis,
      long unixMillis,
      long clusterMillis,
      long revisionMillis,
      @Nullable String writers) {
    /** Revision time never goes back, so it may be ahead of the cluster's clock. */
    long deadlineMillis() {
      return Math.max(clusterMillis, revisionMillis) + Protocol.RESEND_MILLIS;
    }
  }

  private static final long CLOCK_ALLOWANCE_MILLIS = 4 * 3_600_000;

  int calls;

  /** The latest that any attempt has had. */
  long lastDeadlineMillis;

  /** Whether there may be an attempt of which this client knows nothing. */
  boolean isAssumed;

  /** That of the first call that assumed an attempt, which is taken to be that user's. */
  Users.@Nullable User assumedUser;

  private int inFlight;
  private boolean mayHaveApplied;

  /** That of the first attempt that may apply. */
  private @Nullable Occasion first;

  Doubt(boolean isAssumed) {
    this.isAssumed = isAssumed;
  }

  boolean mayApply() {
    return isAssumed || mayOwnApply();
  }

  boolean mayOwnApply() {
    return mayHaveApplied || inFlight > 0;
  }

  /** Whether the cluster would look for the key among another subject's writers. */
  boolean hasChangedScope(Occasion now, Users users) {
    return (assumedUser != null && !users.isCurrentSubject(assumedUser))
        || !Objects.equals(firstOr(now).writers(), now.writers());
  }

  /** Whether the cluster may have forgotten the writer. One time of day alone could be wrong. */
  boolean isOld(Occasion now) {
    Occasion then = firstOr(now);
    return now.monotonicMillis() - then.monotonicMillis() >= Protocol.RESEND_MILLIS
        || (now.unixMillis() - then.unixMillis() >= Protocol.RESEND_MILLIS && isOverdue(now));
  }

  /** Whether the nodes' clocks make the commit old. The log can tell if they are right. */
  boolean isOverdue(Occasion now) {
    return now.clusterMillis() - firstOr(now).clusterMillis() >= Protocol.RESEND_MILLIS;
  }

  /** Whether every attempt is too late to apply. */
  boolean hasExpired(Occasion now) {
    return now.revisionMillis() > lastDeadlineMillis
        || now.clusterMillis() - CLOCK_ALLOWANCE_MILLIS > lastDeadlineMillis;
  }

  /** The deadline of an attempt, which passes before the cluster can forget the first one. */
  long deadlineMillis(Occasion now) {
    return firstOr(now).deadlineMillis();
  }

  private Occasion firstOr(Occasion now) {
    return first != null && mayOwnApply() ? first : now;
  }

  void onAttemptBegan(Occasion now) {
    first = firstOr(now);
    inFlight++;
  }

  void onAttemptEnded(boolean leavesDoubt) {
    inFlight--;
    mayHaveApplied |= leavesDoubt;
  }
}
