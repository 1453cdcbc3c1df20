package dev.abreast.server;

import dev.abreast.replication.feed.NodeStatus;
import dev.abreast.replication.feed.Summary;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The replicas that this node has heard of lately, and no longer does. A cluster keeps no list of
 * its replicas, so one that dies just drops out of the summary. Safe for any thread.
 */
final class LostReplicas {
  /** How often {@link #watch} should be called. */
  static final long WATCH_MILLIS = 250;

  /** A replica may have been stopped for good. */
  private static final long KEPT_NANOS = TimeUnit.DAYS.toNanos(1);

  private record Sighting(Status.Lost replica, long atNanos) {}

  private final SequencedMap<String, Sighting> latestFirst = new LinkedHashMap<>();

  /** Notes the replicas of a summary, and returns those that it lacks. */
  synchronized List<Status.Lost> watch(Summary summary, String ownName, long nowNanos) {
    if (summary.replicas() > summary.worstReplicas().size()) {
      // Any that is not listed may only be doing well.
      latestFirst.clear();
      return List.of();
    }
    List<NodeStatus> heard =
        Stream.concat(summary.voters().stream(), summary.worstReplicas().stream()).toList();
    latestFirst.remove(ownName);
    heard.forEach(node -> latestFirst.remove(node.name()));
    latestFirst.values().removeIf(seen -> nowNanos - seen.atNanos() > KEPT_NANOS);
    while (latestFirst.size() > Summary.LISTED) {
      latestFirst.pollLastEntry();
    }
    List<Status.Lost> lost = latestFirst.values().stream().map(Sighting::replica).toList();
    for (NodeStatus node : summary.worstReplicas()) {
      latestFirst.putFirst(
          node.name(), new Sighting(new Status.Lost(node.name(), node.url()), nowNanos));
    }
    return lost;
  }
}
