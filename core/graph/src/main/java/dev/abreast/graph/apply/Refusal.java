package dev.abreast.graph.apply;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.VertexId;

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

  /** For a link to a vertex that is absent. */
  public static Refusal ofMissing(VertexId vertex) {
    return new Refusal(ErrorCode.MISSING_VERTEX, vertex + " does not exist");
  }

  /** For a statement's change that no commit can say. */
  public static Refusal ofEncoding(AbreastException refused) {
    return new Refusal(
        refused.code() == ErrorCode.BAD_REQUEST ? ErrorCode.BAD_VALUE : refused.code(),
        refused.failure().message());
  }

  public Failure at(int index, long revision) {
    return new Failure(code, reason, index, revision, Failure.NONE);
  }
}
