package dev.abreast.replication.voter;

import dev.abreast.graph.Graph;
import dev.abreast.replication.raft.Founding;
import dev.abreast.replication.storage.BlockLog;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A data folder that has been made the start of a new cluster. Start its node as one of any list of
 * voters, and the others on empty folders.
 *
 * @param revision the revision that the new cluster goes on from
 * @param damage why the end of the old log could not be read, or null if all of it could
 */
public record NewCluster(String clusterId, long revision, @Nullable String damage) {
  /**
   * Founds a cluster on all that a stopped node holds: a replica's blocks, or a voter's log,
   * including the entries at its end that it had not seen committed.
   *
   * @throws IOException if the folder has no data, or its checkpoint is damaged
   */
  public static NewCluster recover(DataFolder folder) throws IOException {
    return recover(folder, false);
  }

  /** The same, perhaps even if the log now leads to other data than the voter had. */
  public static NewCluster recover(DataFolder folder, boolean acceptsReplay) throws IOException {
    GraphMachine machine = GraphMachine.offline();
    try {
      String damage = null;
      if (!folder.holdsOnlyBlocks()) {
        damage = Founding.replay(folder, machine, !acceptsReplay);
      }
      new BlockLog(folder).replayInto(machine.graph());
      return found(folder, machine.graph(), damage);
    } finally {
      machine.close();
    }
  }

  /**
   * Founds a cluster on a graph, such as one read from a backup.
   *
   * @throws IOException if the folder already belongs to a cluster
   */
  public static NewCluster restore(DataFolder folder, Graph graph) throws IOException {
    folder.requireNoCluster();
    return found(folder, graph, null);
  }

  private static NewCluster found(DataFolder folder, Graph graph, @Nullable String damage)
      throws IOException {
    try (var state = graph.checkpoint(true)) {
      return new NewCluster(Founding.found(folder, state::writeTo), graph.revision(), damage);
    }
  }
}
