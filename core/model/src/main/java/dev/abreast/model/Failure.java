package dev.abreast.model;

/**
 * An expected failure, as a client receives it.
 *
 * @param index the failing guard or change, or {@link #NONE}
 * @param revision the revision whose data refused the request, or {@link #NONE}
 * @param retryAfterMillis how long to wait before another attempt, or {@link #NONE}
 */
public record Failure(
    ErrorCode code, String message, int index, long revision, long retryAfterMillis)
    implements Outcome, MemberResult {
  public static final int NONE = -1;

  public Failure(ErrorCode code, String message) {
    this(code, message, NONE, NONE, NONE);
  }

  public Failure retryAfter(long millis) {
    return new Failure(code, message, index, revision, millis);
  }

  /**
   * Whether it is one of the system's fixed refusals, on whichever node it was made. A query can
   * choose any message with {@code fail()}, but never its code, so that must not be {@code
   * query_failed}.
   */
  public boolean is(Failure fixed) {
    return code == fixed.code && message.equals(fixed.message);
  }

  /**
   * Whether this refusal of a commit with a retry key shows that no other attempt has applied, or
   * ever will. Only the log can say so, since it looks up the key first and remembers its verdict.
   */
  public boolean settlesEveryAttempt() {
    // SEQ_REUSED doesn't: the same commit gets it if its claims have changed since the first one.
    return switch (code) {
      case GUARD_FAILED, MISSING_VERTEX, BAD_VALUE, EXPIRED -> true;
      // With no revision, these came before the log looked up the key.
      case TOO_LARGE, GRAPH_FULL, QUERY_FAILED, TOO_EXPENSIVE -> revision != NONE;
      default -> false;
    };
  }
}
