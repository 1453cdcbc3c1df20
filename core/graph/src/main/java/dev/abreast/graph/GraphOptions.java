package dev.abreast.graph;

/**
 * How much history a graph keeps. Both bounds are applied after each block, and neither affects an
 * outcome, so nodes may differ.
 *
 * @param historyMillis how long a revision stays readable after the next one, in revision time
 * @param historyBytes how much memory old revisions may hold
 */
public record GraphOptions(long historyMillis, long historyBytes) {
  public static final GraphOptions DEFAULT = new GraphOptions(60_000, 512L << 20);
}
