package dev.abreast.client;

import dev.abreast.model.Commit;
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
   * @param clusterMillis the cluster's time of day as the node tells it, or {@link Protocol#NONE}
   * @param revisionMillis the time of the newest revision that the client has seen
   * @param writers names the scope in which the node looks up a writer
   */
  record Occasion(
      long monotonicMillis,
      long unixMillis,
      long clusterMillis,
      long revisionMillis,
      @Nullable String writers) {
    long ownMillisSince(Occasion earlier) {
      return Math.max(monotonicMillis - earlier.monotonicMillis, unixMillis - earlier.unixMillis);
    }

    long clusterMillisSince(Occasion earlier) {
      boolean nodesTell = clusterMillis != Protocol.NONE && earlier.clusterMillis != Protocol.NONE;
      return nodesTell ? clusterMillis - earlier.clusterMillis : 0;
    }
  }

  int calls;

  private int inFlight;
  private boolean mayHaveApplied;

  /** That of the first attempt that may apply. */
  private @Nullable Occasion first;

  Doubt(boolean mayHaveApplied) {
    this.mayHaveApplied = mayHaveApplied;
  }

  boolean mayApply() {
    return mayHaveApplied || inFlight > 0;
  }

  /**
   * Why the cluster might take a further attempt for a new commit, or null.
   *
   * @param takesDeadline whether that attempt can be given a deadline
   */
  @Nullable String obstacle(Occasion now, boolean takesDeadline) {
    if (first == null || !mayApply()) {
      return null;
    }
    if (!Objects.equals(first.writers(), now.writers())) {
      return "the client's subject or role has changed since";
    }
    boolean isOld =
        now.ownMillisSince(first) >= Protocol.RESEND_MILLIS
            || (!takesDeadline && deadlineMillis(now) != Commit.NO_DEADLINE);
    return isOld ? "it is so old that the cluster may have forgotten its writer" : null;
  }

  /**
   * The deadline that a further attempt needs, if the nodes' clocks make the commit old. Either
   * this machine has slept or one of those clocks is wrong, and the log can tell which.
   */
  long deadlineMillis(Occasion now) {
    if (first == null || !mayApply() || now.clusterMillisSince(first) < Protocol.RESEND_MILLIS) {
      return Commit.NO_DEADLINE;
    }
    // It takes two clocks to overrule the first node's, since revision time may be ahead too.
    long atLeastMillis = Math.min(first.revisionMillis(), first.unixMillis());
    return Math.max(first.clusterMillis(), atLeastMillis) + Protocol.RESEND_MILLIS;
  }

  void onAttemptBegan(Occasion now) {
    if (first == null || !mayApply()) {
      first = now;
    }
    inFlight++;
  }

  void onAttemptEnded(boolean leavesDoubt) {
    inFlight--;
    mayHaveApplied |= leavesDoubt;
  }
}
