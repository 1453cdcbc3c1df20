package dev.abreast.model;

/**
 * Names a commit so that sending it again is safe: the same writer and seq get the first outcome.
 *
 * @param follows {@link #UNORDERED}, or else the commit takes its turn among its writer's: not
 *     before the one with this seq (0 for none), and not after one with a higher seq than its own
 */
public record RetryKey(String writer, long seq, long follows) {
  public static final long UNORDERED = -1;

  public RetryKey(String writer, long seq) {
    this(writer, seq, UNORDERED);
  }
}
