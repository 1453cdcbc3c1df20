package dev.abreast.replication.voter;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Epochs;
import dev.abreast.replication.raft.Founding;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.FormerVoterMark;
import dev.abreast.replication.storage.GrownMark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Founds a cluster of several voters on all that a stopped lone voter holds.
 *
 * <p>At no moment can both folders start. The new one is {@linkplain DataFolder#openForRestore
 * closed to nodes} while it is written, then the old one gets its {@link GrownMark}, and only then
 * is the new one opened.
 */
public final class Growth {
  private Growth() {}

  /** Whether a folder that may be in use looks like a lone voter's. Only its log is proof. */
  public static boolean seemsAlone(Path folder) throws IOException {
    return DataFolder.readHighestEpoch(folder) % 2 == 1
        && new FormerVoterMark(folder).mayStillVote();
  }

  /**
   * Fills {@code to} and marks {@code from}. The caller then {@linkplain DataFolder#endRestore
   * opens} the former.
   *
   * @param voters the new folder names them, so that no copy of it can ever lead alone
   * @return the revision that the new cluster goes on from
   * @throws IOException with {@code from} unchanged, unless it is a lone voter's and is whole
   */
  public static long carry(DataFolder from, DataFolder to, List<Address> voters)
      throws IOException {
    GraphMachine machine = GraphMachine.offline();
    try {
      // Alone, a voter has committed all that it has flushed, as it would find at its next start.
      Founding.Replayed log =
          Founding.replay(from, machine, true, Founding.setAsideIndex(from), _ -> true);
      long revision = machine.graph().revision();
      requireWhole(from, log, revision);
      // The earliest releases kept no epoch.
      if (log.voters() != 1 || (from.epoch() != 0 && !seemsAlone(from.path()))) {
        throw notAlone(from.path());
      }
      String oldClusterId = Objects.requireNonNull(from.clusterId());
      String newClusterId;
      try (var state = machine.graph().checkpoint(true)) {
        newClusterId = Founding.found(to, state::writeTo, voters);
      }
      to.raiseEpoch(Epochs.suiting(0, voters.size()));
      DataFolder.giveToOwnerOf(from.path(), to.path());
      new GrownMark(oldClusterId, newClusterId, to.path().toAbsolutePath()).write(from);
      return revision;
    } finally {
      machine.close();
    }
  }

  /** The refusal of any other node's folder. */
  public static IOException notAlone(Path folder) {
    return new IOException(
        folder
            + " is not the folder of a cluster's only voter. A cluster of several voters grows"
            + " with 'abreast voters add'");
  }

  private static void requireWhole(DataFolder folder, Founding.Replayed log, long revision)
      throws IOException {
    List<String> lacks = new ArrayList<>(log.leftOut());
    if (log.isLogMissing() || revision < log.witnessed()) {
      lacks.add("the log after revision %d is missing".formatted(revision));
    }
    if (!lacks.isEmpty()) {
      throw new IOException(
          "%s may lack acknowledged commits: %s. 'abreast recover' starts a new cluster on what is left"
              .formatted(folder.path(), String.join("; ", lacks)));
    }
  }
}
