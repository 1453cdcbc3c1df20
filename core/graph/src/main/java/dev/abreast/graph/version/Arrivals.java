package dev.abreast.graph.version;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * When this node published its recent revisions, by its own steady clock. That can be long after
 * their time, as for a commit that has waited out an outage in the log. It is for the writer alone.
 */
final class Arrivals {
  /** Revisions are noted in so many spans, each of which is as young as its last. */
  private static final int SPANS = 64;

  private static final class Span {
    final long beganMillis;
    long endedMillis;
    long lastRevision;

    Span(long beganMillis) {
      this.beganMillis = beganMillis;
    }
  }

  private final LongSupplier steadyMillis;
  private final long recentMillis;
  private final ArrayDeque<Span> spans = new ArrayDeque<>();
  private long lastOldRevision;

  /** The revisions up to {@code revision} count as old. */
  Arrivals(LongSupplier steadyMillis, long recentMillis, long revision) {
    this.steadyMillis = steadyMillis;
    this.recentMillis = recentMillis;
    lastOldRevision = revision;
  }

  /** Notes that all up to this one are published, and gives the last that is no longer recent. */
  long note(long revision) {
    long now = steadyMillis.getAsLong();
    if (revision > (spans.isEmpty() ? lastOldRevision : spans.getLast().lastRevision)) {
      if (spans.isEmpty() || now - spans.getLast().beganMillis > recentMillis / SPANS) {
        spans.add(new Span(now));
      }
      spans.getLast().endedMillis = now;
      spans.getLast().lastRevision = revision;
    }
    while (!spans.isEmpty() && now - spans.getFirst().endedMillis >= recentMillis) {
      lastOldRevision = spans.remove().lastRevision;
    }
    return lastOldRevision;
  }
}
