package dev.abreast.live.terms;

/**
 * The engine's gauges and, from {@code batches} on, its counters since the node started.
 *
 * @param groups open groups
 * @param groupsStarting groups that wait for their first evaluation
 * @param groupsPaced groups that wait between pushes, because they cost more than their share
 * @param views distinct views, including those that outlive their last group
 * @param viewsAway views that a worker or the slow lane holds
 * @param watches entries of the watch index
 * @param memoryBytes the estimated memory of views, their watches, running reads and requests
 * @param reads reads that wait or run
 * @param batches runs of revisions routed to views
 * @param advances times that a view was brought to a newer revision
 * @param slowAdvances those of them that passed their budget and moved to the slow lane
 * @param polls those of them that ran from nothing for one cut, and made no watches
 * @param snapshots snapshots sent
 * @param deltas deltas sent, empty ones included
 * @param pushedBytes the size of both
 * @param mergedCuts cuts that a newer one replaced before the console could take them
 * @param resyncs times that a group was evaluated afresh because the graph was replaced
 * @param laggingNotices {@code lagging} messages sent
 * @param refusals groups and reads refused with {@code overloaded}
 * @param tooExpensive groups and reads ended with {@code too_expensive}
 */
public record LiveStats(
    long groups,
    long groupsStarting,
    long groupsPaced,
    long views,
    long viewsAway,
    long watches,
    long memoryBytes,
    long reads,
    long batches,
    long advances,
    long slowAdvances,
    long polls,
    long snapshots,
    long deltas,
    long pushedBytes,
    long mergedCuts,
    long resyncs,
    long laggingNotices,
    long refusals,
    long tooExpensive,
    Routing routing) {
  /**
   * The work of finding the views that changes concern.
   *
   * @param events look-ups in the watch index
   * @param candidates the watches that those came to
   * @param sifts times that a view's conditions were run to spare it an advance
   * @param relayedEdges edges that were walked back from written vertices
   */
  public record Routing(long events, long candidates, long sifts, long relayedEdges) {}
}
