package dev.abreast.follow;

/** Trouble that trying again won't mend. The graph stays at a state that the database had. */
public final class CannotFollow extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Whether the graph has missed something for good, even if the cause goes away. */
  final boolean needsNewCopy;

  CannotFollow(String message) {
    this(message, false);
  }

  private CannotFollow(String message, boolean needsNewCopy) {
    super(message);
    this.needsNewCopy = needsNewCopy;
  }

  /** For a cause after which only a new copy brings the graph back in step. */
  static CannotFollow withoutNewCopy(String cause) {
    return new CannotFollow(cause + ". Run again with --recopy to copy the database anew", true);
  }

  static CannotFollow otherHistory() {
    return withoutNewCopy(
        "the graph is past the database, which has been restored or has lost transactions in a failover");
  }
}
