package dev.abreast.live.terms;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The failures that more than one part of the engine gives. */
public final class Refusals {
  private static final Logger LOG = LoggerFactory.getLogger(Refusals.class);
  private static final long RETRY_AFTER_MILLIS = 500;

  private static final int LOGGED_IN_FULL = 100;
  private static final int LOGGED_CHARS = 300;
  private static final AtomicLong TOO_EXPENSIVE = new AtomicLong();

  private Refusals() {}

  public static Failure overloaded(String reason) {
    return new Failure(ErrorCode.OVERLOADED, reason + "; try later, or another node")
        .retryAfter(RETRY_AFTER_MILLIS);
  }

  public static Failure outOfMemory() {
    return overloaded("this node's memory for queries is full");
  }

  public static Failure outOfTime() {
    return overloaded("this node cannot keep more groups fresh");
  }

  public static Failure unavailable() {
    return new Failure(
        ErrorCode.UNAVAILABLE, "this node has had no word from a leader for 3 s; try another node");
  }

  public static Failure behind(long revision, long needed) {
    return new Failure(
        ErrorCode.BEHIND,
        "this node is at revision %d, and did not reach %d in time".formatted(revision, needed));
  }

  /** Rewords {@code compacted} for a request that did not choose its revision. */
  public static Failure unlessCompacted(Failure failure) {
    return failure.code() == ErrorCode.COMPACTED
        ? overloaded("the revision left this node's history before the answer was ready")
        : failure;
  }

  /**
   * What stopped a query. A fault in one query's code must not halt the node, since its console
   * would then take the same query to every other node.
   */
  public static Failure of(RuntimeException thrown) {
    if (thrown instanceof AbreastException expected) {
      return expected.failure();
    }
    LOG.error("A query was stopped by a fault in the engine", thrown);
    return new Failure(
        ErrorCode.INTERNAL, "the engine failed on this query; the node's log has the cause");
  }

  /** Logs a runaway query, but no more than one in a hundred once there have been many. */
  public static void logTooExpensive(Member member, Failure failure) {
    long count = TOO_EXPENSIVE.incrementAndGet();
    if (count <= LOGGED_IN_FULL || count % LOGGED_IN_FULL == 0) {
      String text = member.query().replaceAll("\\s+", " ");
      LOG.warn(
          "Refused a query, since {}: {}",
          failure.message(),
          text.substring(0, Math.min(text.length(), LOGGED_CHARS)));
    }
  }

  public static Failure inMember(String name, Failure failure) {
    return new Failure(
        failure.code(),
        "member \"" + name + "\": " + failure.message(),
        failure.index(),
        failure.revision(),
        failure.retryAfterMillis());
  }
}
