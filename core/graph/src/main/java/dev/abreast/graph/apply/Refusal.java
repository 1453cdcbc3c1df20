package dev.abreast.graph.apply;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;

/** A change cannot be applied to the data. This is routine, so it carries no stack trace. */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final String reason;

  public Refusal(ErrorCode code, String reason) {
    super(reason, null, false, false);
    this.code = code;
    this.reason = reason;
  }

  Failure at(int index, long revision) {
    return new Failure(code, reason, index, revision, Failure.NONE);
  }
}
