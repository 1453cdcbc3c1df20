package dev.abreast.live;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.protocol.Response;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The failures that more than one part of the engine gives. */
public final class Refusals {
  private static final Logger LOG = LoggerFactory.getLogger(Refusals.class);
  private static final long RETRY_AFTER_MILLIS = 500;

  private Refusals() {}

  public static Failure overloaded(String reason) {
    return new Failure(ErrorCode.OVERLOADED, reason + "; try later, or another node")
        .retryAfter(RETRY_AFTER_MILLIS);
  }

  public static Failure outOfMemory() {
    return overloaded("this node's memory for queries is full");
  }

  static Failure unavailable() {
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

  public static Failure inMember(String name, Failure failure) {
    return new Failure(
        failure.code(),
        "member \"" + name + "\": " + failure.message(),
        failure.index(),
        failure.revision(),
        failure.retryAfterMillis());
  }

  /** The answer that ends a read or a group, which is counted here. */
  public static Response.Refused answer(Context context, long id, Failure failure) {
    if (failure.code() == ErrorCode.OVERLOADED) {
      context.counters.refusals.increment();
    } else if (failure.code() == ErrorCode.TOO_EXPENSIVE) {
      context.counters.tooExpensive.increment();
    }
    List<String> nodes = failure.code().isTransient() ? context.cluster.otherNodes() : List.of();
    return new Response.Refused(id, failure, null, nodes);
  }
}
