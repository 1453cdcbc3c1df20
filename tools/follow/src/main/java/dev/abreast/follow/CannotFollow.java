package dev.abreast.follow;

/** Trouble that trying again won't mend. The graph stays at a state that the database had. */
public final class CannotFollow extends RuntimeException {
  private static final long serialVersionUID = 1;

  CannotFollow(String message) {
    super(message);
  }

  /** For a cause after which only a new copy brings the graph back in step. */
  static CannotFollow withoutNewCopy(String cause) {
    return new CannotFollow(cause + ". Run again with --recopy to copy the database anew");
  }
}
