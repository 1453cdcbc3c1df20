package dev.abreast.model;

import java.util.Locale;

/** The stable codes of expected failures. */
public enum ErrorCode {
  BAD_REQUEST,
  BAD_QUERY,
  UNSUPPORTED,
  TOO_LARGE,
  SEQ_REUSED,
  WRONG_CLUSTER,
  GUARD_FAILED,
  MISSING_VERTEX,
  BAD_VALUE,
  GRAPH_FULL,
  OUT_OF_ORDER,
  OVERLOADED,
  UNAVAILABLE,
  BEHIND,
  UNKNOWN_OUTCOME,
  EXPIRED,
  COMPACTED,
  OUTCOME_FORGOTTEN,
  TOO_EXPENSIVE,
  UNAUTHORIZED,
  FORBIDDEN,
  QUERY_FAILED,
  TOO_MANY_ROWS,
  INTERNAL;

  private final String wireName = name().toLowerCase(Locale.ROOT);

  /** The code as messages spell it, such as {@code guard_failed}. */
  public String wireName() {
    return wireName;
  }

  /** Whether the same request may succeed later, here or on another node. */
  public boolean isTransient() {
    return this == OVERLOADED
        || this == UNAVAILABLE
        || this == BEHIND
        || this == UNKNOWN_OUTCOME
        || this == OUT_OF_ORDER;
  }
}
