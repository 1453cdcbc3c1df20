package dev.abreast.model;

import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The cluster's record of work that takes many commits, such as an import. It is no part of the
 * graph, so no query meets it, and a full graph has room for it. {@link JobStep}s change it.
 *
 * @param token names the run that holds the job. A run that takes over gives it another
 * @param position how far the work has come, in the job's own terms
 * @param reservedLabels only commits that check its token may write under these
 * @param closesGraph whether the graph is {@link HalfLoaded} meanwhile
 * @param state whatever else the job must remember. The cluster doesn't read it
 * @param wasEmptied whether another writer has deleted the graph's last vertex since the job was
 *     put or given a position
 */
public record Job(
    String name,
    String token,
    long position,
    List<String> reservedLabels,
    boolean closesGraph,
    Map<String, String> state,
    boolean wasEmptied) {

  /** Stands for the token of a job that doesn't exist. */
  public static final String NO_TOKEN = "";

  /** Begins the name of each PostgreSQL follower's job. */
  public static final String FOLLOWER_PREFIX = "follow-";

  public static String newToken() {
    return UUID.randomUUID().toString();
  }

  /** What a user runs to give up the jobs with these names. */
  public static String commandToAbandon(List<String> names) {
    return "abreast jobs --abandon " + String.join(",", names);
  }
}
