package dev.abreast.live.upkeep;

/** Where a {@link SharedView} is in its life, with the moves that it may make. */
enum ViewState {
  /** It must be evaluated from nothing: it is new, or has lost track of the changes. */
  UNEVALUATED,
  /** It is in {@link AdmissionQueue} for that. */
  IN_LINE,
  /** Its turn has come, for {@link SharedView#admittedAt} or later, and changes are kept. */
  ADMITTED,
  /** It has the state of its last advance, with every later change in its inbox. */
  FOLLOWING,
  DROPPED;

  boolean mayMoveTo(ViewState next) {
    return switch (next) {
      case UNEVALUATED -> this == ADMITTED || this == FOLLOWING;
      case IN_LINE -> this == UNEVALUATED;
      case ADMITTED -> this == IN_LINE;
      case FOLLOWING -> this == ADMITTED;
      case DROPPED -> this != DROPPED;
    };
  }

  boolean keepsChanges() {
    return this == ADMITTED || this == FOLLOWING;
  }
}
