package dev.abreast.graph;

/**
 * What the leader says in a log entry, beside its commits. The first feature level has only a time.
 *
 * @param level the rules for this entry and all later ones
 * @param timeMillis the leader's Unix time
 * @param steadyMillis a clock that never jumps, and that each leader starts at a random reading
 * @param limitBytes the size past which the graph may not grow, or {@link #NO_LIMIT}
 * @param heapBytes the smallest heap among the voters, or {@link #NO_LIMIT}
 */
public record Stamp(
    FeatureLevel level, long timeMillis, long steadyMillis, long limitBytes, long heapBytes) {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  /** For voters whose heaps are not known. */
  public Stamp(FeatureLevel level, long timeMillis, long steadyMillis, long limitBytes) {
    this(level, timeMillis, steadyMillis, limitBytes, NO_LIMIT);
  }
}
