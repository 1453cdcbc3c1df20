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
   * When and as whom an attempt is made. Any one clock may stand still while a machine sleeps.
   *
   * @param clusterMillis the cluster's time of day, or {@link Protocol#NONE}
   * @param writers names the scope in which the node looks up a writer
   */
  record Occasion(
      long monotonicMillis, long unixMillis, long clusterMillis, @Nullable String writers) {
    long millisSince(Occasion earlier) {
      boolean nodesTell = clusterMillis != Protocol.NONE && earlier.clusterMillis != Protocol.NONE;
      return Math.max(
          Math.max(monotonicMillis - earlier.monotonicMillis, unixMillis - earlier.unixMillis),
          nodesTell ? clusterMillis - earlier.clusterMillis : 0);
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

  /** Why the cluster might take a further attempt for a new commit, or null. */
  @Nullable String obstacle(Occasion now) {
    if (first == null || !mayApply()) {
      return null;
    }
    if (!Objects.equals(first.writers(), now.writers())) {
      return "the client's subject or role has changed since";
    }
    return now.millisSince(first) >= Protocol.RESEND_MILLIS
        ? "it is so old that the cluster may have forgotten its writer"
        : null;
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
