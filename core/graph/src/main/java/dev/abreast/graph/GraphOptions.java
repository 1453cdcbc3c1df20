package dev.abreast.graph;

/**
 * How much a node can hold. None of these affects an outcome, so nodes may differ.
 *
 * @param historyMillis how long a revision stays readable after the next one, in revision time
 * @param historyBytes how much memory old revisions may hold
 * @param capacityBytes the size of the largest graph that this node has room for, from which the
 *     voters set the graph's limit
 */
public record GraphOptions(long historyMillis, long historyBytes, long capacityBytes) {
  public static final GraphOptions DEFAULT = new GraphOptions(60_000, 512L << 20);

  /** For a node with room for any graph. */
  public GraphOptions(long historyMillis, long historyBytes) {
    this(historyMillis, historyBytes, Stamp.NO_LIMIT);
  }
}
