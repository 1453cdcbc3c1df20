package dev.abreast.model;

/** The node's own state is wrong. It halts, or starts afresh, before it answers from that state. */
public final class BrokenInvariant extends Error {
  private static final long serialVersionUID = 1;

  public BrokenInvariant(String message) {
    super(message);
  }

  /**
   * A check that is always on. Where the message must be built, use {@code if} and {@code throw}.
   */
  public static void check(boolean holds, String message) {
    if (!holds) {
      throw new BrokenInvariant(message);
    }
  }
}
