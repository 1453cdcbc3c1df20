package dev.abreast.model;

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

  public Failure failure() {
    return failure;
  }

  public ErrorCode code() {
    return failure.code();
  }
}
