package dev.abreast.replication.voter;

import static java.util.stream.Collectors.joining;

import dev.abreast.graph.Checkpoint;
import dev.abreast.graph.Graph;
import dev.abreast.replication.raft.Founding;
import dev.abreast.replication.storage.Ancestry;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A data folder that has been made the start of a new cluster. Start its node as one of any list of
 * voters, and the others on empty folders.
 *
 * @param revision the revision that the new cluster goes on from
 * @param leftOut what the folder holds, or once held, that the new cluster may lack
 * @param setAside the index of a log entry that was set aside and that the new cluster holds, or 0.
 *     It may halt a voter, which can have less memory than the recovery had
 * @param endsAsReplica whether its last commits come from a replica's files. A replica stores a
 *     commit after it has served it, so a crash can lose some and leave no sign of them
 */
public record NewCluster(
    String clusterId, long revision, List<String> leftOut, long setAside, boolean endsAsReplica) {
  /**
   * Founds a cluster on {@linkplain Salvage all that a stopped node holds}. If anything is left
   * out, or a set-aside entry is not, the old files are {@linkplain DataFolder#keepBeforeRecovery
   * kept}.
   *
   * @throws IOException if no intact file holds the first commit
   */
  public static NewCluster recover(DataFolder folder) throws IOException {
    return recover(folder, false, false);
  }

  /**
   * The same, with an operator's choices.
   *
   * @param acceptsReplay whether to go on if the log now leads to other data than the voter had
   * @param withoutSetAside whether to stop before an entry that was set aside, without trying it
   */
  static NewCluster recover(DataFolder folder, boolean acceptsReplay, boolean withoutSetAside)
      throws IOException {
    try (Salvage salvage = new Salvage(folder, acceptsReplay, withoutSetAside)) {
      Salvage.Found found = salvage.read();
      if (found.history().last() == 0) {
        throw nothingToRecover(List.of(whyEmpty(found.history())));
      }
      return found(folder, salvage, found, false);
    }
  }

  /**
   * Founds a cluster on what a backup of a graph would hold. So it knows no writer's seq, of which
   * a replay of an archive has seen only some, and perhaps some from after its end.
   *
   * @throws IOException if the folder already belongs to a cluster
   */
  public static NewCluster restore(DataFolder folder, Graph graph) throws IOException {
    folder.requireNoCluster();
    String clusterId = found(folder, graph.checkpoint(false));
    return new NewCluster(clusterId, graph.revision(), List.of(), 0, false);
  }

  /**
   * Founds a cluster on what a salvage has read.
   *
   * @param replaces whether that came from elsewhere, so that the folder's own files must be kept
   */
  static NewCluster found(DataFolder folder, Salvage salvage, Salvage.Found found, boolean replaces)
      throws IOException {
    History history = found.history();
    if (replaces || !history.leftOut().isEmpty() || found.setAside() != 0) {
      folder.keepBeforeRecovery();
    }
    if (found.endsAsReplica()) {
      salvage.graph().forgetMissingOutcomes();
    }
    saveDigests(history, folder.ancestry());
    Lineage.of(history).write(folder);
    return new NewCluster(
        found(folder, salvage.graph().checkpoint(true)),
        history.last(),
        history.leftOut(),
        found.setAside(),
        found.endsAsReplica());
  }

  /** The log that has them is about to go. */
  private static void saveDigests(History history, Ancestry ancestry) {
    Map.Entry<Long, Long> from = history.digests().firstEntry();
    for (var to : history.digests().subMap(from.getKey() + 1, history.last() + 1).entrySet()) {
      if (ancestry.note(from.getKey(), from.getValue(), to.getKey(), to.getValue())) {
        ancestry.saveEnded();
      }
      from = to;
    }
    ancestry.saveAll();
  }

  static String whyEmpty(History history) {
    return Stream.concat(Stream.of(history.name() + " holds no data"), history.leftOut().stream())
        .collect(joining("; "));
  }

  static IOException nothingToRecover(List<String> reasons) {
    return new IOException(
        String.join(". ", reasons) + ". Recover from another node's folder, or restore a backup");
  }

  private static String found(DataFolder folder, Checkpoint state) throws IOException {
    try (state) {
      return Founding.found(folder, state::writeTo);
    }
  }
}
