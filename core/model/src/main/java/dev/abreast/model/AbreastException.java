package dev.abreast.model;

import java.util.Optional;

/** Carries a {@link Failure} to whoever answers the request. */
public final class AbreastException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Failure failure;

  public AbreastException(Failure failure) {
    super(failure.message());
    this.failure = failure;
  }

  public AbreastException(ErrorCode code, String message) {
    this(new Failure(code, message));
  }

  /** The failure that {@code thrown} carries, also when a future has wrapped it. */
  public static Optional<Failure> find(Throwable thrown) {
    for (Throwable cause = thrown; cause != null; cause = cause.getCause()) {
      if (cause instanceof AbreastException expected) {
        return Optional.of(expected.failure);
      }
    }
    return Optional.empty();
  }

  public Failure failure() {
    return failure;
  }

  public ErrorCode code() {
    return failure.code();
  }
}
