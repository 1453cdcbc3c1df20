package dev.abreast.live.terms;

/**
 * When a node paces its dearest groups. None of this changes an answer. Tests shrink it, so that a
 * few small groups take every path. {@code journal/pacing.md} has the measurements.
 *
 * @param leastSavings the work that a group may always do at once before it is in debt
 * @param fewChanges a view that has collected no more than this goes on following the graph
 * @param mostGroups a view with more groups is always kept current, since it would have to tell
 *     them all of each stop
 * @param longWork evaluations of more than this wait in a line of their own
 * @param routingMillis how long the routing of a batch may take before it drops the views that cost
 *     it most
 */
public record FairShare(
    long leastSavings, int fewChanges, int mostGroups, long longWork, long routingMillis) {
  public static final FairShare DEFAULT = new FairShare(3000, 64, 256, 20_000, 250);

  /** The small settings that a seed picks. */
  public static FairShare small(long seed) {
    int pick = Math.floorMod(seed, 60);
    return new FairShare(20, pick % 3, 2 + 2 * (pick % 5), 4L << pick % 6, pick % 2 - 1L);
  }
}
