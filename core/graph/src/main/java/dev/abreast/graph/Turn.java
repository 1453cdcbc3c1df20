package dev.abreast.graph;

import dev.abreast.graph.memory.Hashes;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;

/**
 * An entry's place in the sequence that its leader planned, from feature level 7. The leader
 * numbers its commits, and a graph's <b>position</b> is the number that comes next. An entry is in
 * force only if it finds the position that it names. So each commit that applies comes after
 * exactly the commits that its leader knew of.
 *
 * @param after the position that the graph must have
 * @param first the number of the entry's first commit. A new sequence starts at a random one, so a
 *     position never stands for two histories
 */
public record Turn(long after, long first) {
  /** That of an entry of an earlier level. No graph has this position. */
  public static final Turn NONE = new Turn(-1, -1);

  /**
   * The outcome of a commit that is out of turn, or whose decision doesn't hold. It leaves no
   * trace, and its leader decides it again. All that the leader planned after it is void too.
   */
  public static final Failure VOID =
      new Failure(
              ErrorCode.OVERLOADED,
              "the leader could not decide this commit among those before it; nothing was applied")
          .retryAfter(10);

  /** The position that a void commit leaves, which no entry that was planned before it names. */
  public static long positionAfterVoid(long number, long trail) {
    return Hashes.combine(number, trail) >>> 2;
  }

  /** A <b>trail</b> is a hash of the numbers of the commits that have made a revision. */
  public static long extendTrail(long trail, long number) {
    return Hashes.combine(trail, number);
  }
}
