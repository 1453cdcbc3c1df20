package dev.abreast.replication.voter;

import dev.abreast.graph.Graph;
import dev.abreast.replication.raft.Founding;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A data folder that has been made the start of a new cluster. Start its node as one of any list of
 * voters, and the others on empty folders.
 *
 * @param revision the revision that the new cluster goes on from
 * @param confirmed the last revision that is known to have committed in the old cluster
 * @param last the end of the history that the folder held, which may never have committed
 * @param term the old cluster's term in which the log ended, or 0 if no log came last
 * @param leftOut what the folder holds, or once held, that the new cluster may lack
 * @param setAside the index of a log entry that was set aside and that the new cluster holds, or 0.
 *     It may halt a voter, which can have less memory than the recovery had
 * @param endsAsReplica whether its last commits come from a replica's files. A replica stores a
 *     commit after it has served it, so a crash can lose some and leave no sign of them
 */
public record NewCluster(
    String clusterId,
    long revision,
    Milestone confirmed,
    Milestone last,
    long term,
    List<String> leftOut,
    long setAside,
    boolean endsAsReplica) {
  /**
   * Founds a cluster on {@linkplain Salvage all that a stopped node holds}. If anything is left
   * out, or a set-aside entry is not, the old files are {@linkplain DataFolder#keepBeforeRecovery
   * kept}.
   *
   * @throws IOException if no intact file holds the first commit
   */
  public static NewCluster recover(DataFolder folder) throws IOException {
    return recover(folder, false, false, null);
  }

  /**
   * The same, with an operator's choices.
   *
   * @param acceptsReplay whether to go on if the log now leads to other data than the voter had
   * @param withoutSetAside whether to stop before an entry that was set aside, without trying it
   * @param required a revision that another folder has confirmed, and that this one must hold
   */
  public static NewCluster recover(
      DataFolder folder,
      boolean acceptsReplay,
      boolean withoutSetAside,
      @Nullable Milestone required)
      throws IOException {
    try (Salvage salvage = new Salvage(folder, acceptsReplay, withoutSetAside)) {
      Salvage.Found found = salvage.read();
      List<String> leftOut = found.leftOut();
      Lineage lineage = found.lineage();
      if (salvage.graph().revision() == 0) {
        throw new IOException(
            (leftOut.isEmpty() ? folder.path() + " holds no data" : String.join("; ", leftOut))
                + ". Recover from another node's folder, or restore a backup");
      }
      if (required != null && !lineage.holds(required)) {
        throw new IOException(
            "%s reaches revision %d, but %s"
                .formatted(
                    folder.path(),
                    salvage.graph().revision(),
                    lack(lineage.confirmed(), required)));
      }
      if (!leftOut.isEmpty() || found.setAside() != 0) {
        folder.keepBeforeRecovery();
      }
      lineage.write(folder);
      String clusterId = found(folder, salvage.graph());
      return new NewCluster(
          clusterId,
          salvage.graph().revision(),
          lineage.confirmed(),
          lineage.last(),
          lineage.term(),
          leftOut,
          found.setAside(),
          found.endsAsReplica());
    }
  }

  /**
   * Founds a cluster on a graph, such as one read from a backup.
   *
   * @throws IOException if the folder already belongs to a cluster
   */
  public static NewCluster restore(DataFolder folder, Graph graph) throws IOException {
    folder.requireNoCluster();
    String clusterId = found(folder, graph);
    Milestone last = Milestone.of(graph.head(), folder);
    return new NewCluster(clusterId, graph.revision(), last, last, 0, List.of(), 0, false);
  }

  private static String lack(Milestone own, Milestone required) {
    if (own.isOutgrownBy(required)) {
      return "is from when the cluster had one voter, and is not known to hold the commit %s, from after it had grown. Leave this folder and its confirmed commit out of the comparison, and keep it"
          .formatted(required);
    }
    String advice =
        own.mayShareClusterWith(required)
            ? "so it would lose acknowledged commits. Recover from another node's folder"
            : "which is of another cluster. One of the two folders may be from before an earlier recovery. Compare only the folders of the cluster that ran last";
    return "lacks the confirmed commit %s, %s".formatted(required, advice);
  }

  private static String found(DataFolder folder, Graph graph) throws IOException {
    try (var state = graph.checkpoint(true)) {
      return Founding.found(folder, state::writeTo);
    }
  }
}
