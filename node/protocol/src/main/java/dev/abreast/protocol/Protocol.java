package dev.abreast.protocol;

import dev.abreast.model.ErrorCode;

/** The constants that both sides of a connection agree on. */
public final class Protocol {
  public static final int VERSION = 1;
  public static final String WEBSOCKET_PATH = "/v1/ws";

  /** The id of a message that has none, such as the answer to unreadable JSON. */
  public static final long NO_ID = Long.MIN_VALUE;

  /** An optional revision or version that a message leaves out. */
  public static final long NONE = -1;

  /** The WebSocket close code of a node that drains: the client should move at once. */
  public static final int GOING_AWAY = 1001;

  private Protocol() {}

  /** The status of an HTTP answer that carries this error. */
  public static int httpStatus(ErrorCode code) {
    return switch (code) {
      case BAD_REQUEST, BAD_QUERY, UNSUPPORTED -> 400;
      case UNAUTHORIZED -> 401;
      case FORBIDDEN -> 403;
      case GUARD_FAILED, MISSING_VERTEX, BAD_VALUE, SEQ_REUSED, WRONG_CLUSTER -> 409;
      case EXPIRED, COMPACTED, OUTCOME_FORGOTTEN -> 410;
      case TOO_LARGE -> 413;
      case TOO_EXPENSIVE, QUERY_FAILED, TOO_MANY_ROWS -> 422;
      case OVERLOADED -> 429;
      case UNAVAILABLE, BEHIND -> 503;
      case UNKNOWN_OUTCOME -> 504;
    };
  }
}
