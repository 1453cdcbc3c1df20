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
}
