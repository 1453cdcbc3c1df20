package dev.abreast.server;

import dev.abreast.replication.feed.NodeStatus;
import dev.abreast.replication.feed.Summary;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicas that this node has heard of lately, and no longer does. A cluster keeps no list of
 * its replicas, so one that dies just drops out of the summary. A {@link Note} carries them over a
 * restart. Safe for any thread.
 */
final class LostReplicas {
  /** How often {@link #watch} and {@link #save} should be called. */
  static final long WATCH_MILLIS = 250;

  /** A replica may have been stopped for good. */
  private static final long KEPT_HOURS = 24;

  /** The time is in hours of Unix time, so that the file seldom changes. */
  private record Sighting(String node, String url, long hour) {}

  private record Saved(String cluster, List<Sighting> replicas) {}

  private final Note<Saved> note;
  private final SequencedMap<String, Sighting> latestFirst = new LinkedHashMap<>();
  private volatile Set<Sighting> saved = Set.of();

  /** Begins with what the data folder says, unless that is about another cluster. */
  LostReplicas(Path folder, @Nullable String cluster) {
    note = new Note<>(folder.resolve("replicas.json"), Saved.class);
    Saved before = note.read();
    if (before != null && before.cluster().equals(cluster)) {
      before.replicas().stream()
          .filter(Objects::nonNull)
          .forEach(seen -> latestFirst.put(seen.node(), seen));
      saved = sightings();
    }
  }

  /** Notes the replicas of a summary, and returns those that it lacks. */
  synchronized List<Status.Lost> watch(Summary summary, String ownName, long unixMillis) {
    if (summary.replicas() > summary.worstReplicas().size()) {
      // Any that is not listed may only be doing well.
      latestFirst.clear();
      return List.of();
    }
    long hour = TimeUnit.MILLISECONDS.toHours(unixMillis);
    List<NodeStatus> heard =
        Stream.concat(summary.voters().stream(), summary.worstReplicas().stream()).toList();
    latestFirst.remove(ownName);
    heard.forEach(node -> latestFirst.remove(node.name()));
    latestFirst.values().removeIf(seen -> hour - seen.hour() > KEPT_HOURS);
    while (latestFirst.size() > Summary.LISTED) {
      latestFirst.pollLastEntry();
    }
    List<Status.Lost> lost =
        latestFirst.values().stream()
            .map(seen -> new Status.Lost(seen.node(), seen.url()))
            .toList();
    for (NodeStatus node : summary.worstReplicas()) {
      latestFirst.putFirst(node.name(), new Sighting(node.name(), node.url(), hour));
    }
    return lost;
  }

  /** Writes the file if it is out of date. That may block, and only one thread may do it. */
  void save(@Nullable String cluster) {
    Set<Sighting> now = sightings();
    if (cluster != null && !now.equals(saved) && note.write(new Saved(cluster, List.copyOf(now)))) {
      saved = now;
    }
  }

  private synchronized Set<Sighting> sightings() {
    return new LinkedHashSet<>(latestFirst.values());
  }
}
