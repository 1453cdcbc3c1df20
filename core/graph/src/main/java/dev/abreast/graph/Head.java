package dev.abreast.graph;

/**
 * Where a history ends. Two graphs with equal heads hold the same data.
 *
 * @param digest a running hash of every block so far, and of what it did to the data
 */
public record Head(long revision, long timeMillis, long digest) {
  /** The head of an empty graph. */
  public static final Head EMPTY = new Head(0, 0, 0);
}
