package dev.abreast.cli;

import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.Milestone;
import dev.abreast.replication.voter.NewCluster;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description = {
      "After a majority of the voters is lost for good, makes one stopped node's data the start of a new cluster.",
      "Commits that this node never received are lost, and clients must connect afresh."
    },
    footer = "  abreast recover --data /var/lib/abreast")
final class RecoverCommand implements Callable<Integer> {
  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The stopped node's data folder.")
  private Path data;

  /**
   * Recovers a folder that this release replays otherwise than it ran; there is no figure for that.
   * It is off since acknowledged commits may change. Turn it on only if the release that wrote the
   * folder can't be run. See journal/switches.md.
   */
  @Option(
      names = "--accept-replay",
      description =
          "Go on even if this release decides the logged commits otherwise than the voter did. Acknowledged commits may then be lost or altered.")
  private boolean acceptsReplay;

  /**
   * Avoids an entry that would kill the recovery; there is no figure for that. It is off since
   * another voter may have acknowledged the entry. Turn it on once a recovery has died of it. See
   * journal/bugs/recover-dies-after-a-set-aside-entry.md.
   */
  @Option(
      names = "--without-set-aside",
      description =
          "Stop before a log entry that this voter has set aside, without trying it. If another voter acknowledged it, those commits are lost.")
  private boolean withoutSetAside;

  @Option(
      names = "--holding",
      paramLabel = "COMMIT",
      description =
          "Refuse a folder that lacks this commit. Give the highest confirmed one that was printed for a copy of any folder, leaving out those of a lone voter that the cluster had outgrown.")
  private @Nullable String holding;

  @Override
  public Integer call() throws IOException {
    Milestone required = holding == null ? null : Milestone.parse(holding);
    if (!Files.isDirectory(data)) {
      throw new NoSuchFileException(data.toString());
    }
    try (DataFolder folder = DataFolder.open(ClusterFiles.requireNodeFolder(data));
        Closeable _ = folder::returnToOwner) {
      NewCluster cluster = NewCluster.recover(folder, acceptsReplay, withoutSetAside, required);
      cluster.leftOut().forEach(part -> System.err.println("abreast: left out: " + part));
      if (cluster.endsAsReplica()) {
        System.err.printf(
            "abreast: this is a replica's data. If the replica was killed or lost power, or its"
                + " disk refused writes, it may"
                + " have served commits after revision %d that left no trace in its files. Compare"
                + " with a voter's folder, if there is one.%n",
            cluster.revision());
      }
      if (cluster.setAside() != 0) {
        System.err.printf(
            "abreast: log entry %d was set aside, but it applies here, so it is kept. If the new"
                + " cluster halts, recover from the old files with --without-set-aside.%n",
            cluster.setAside());
      }
      if (withoutSetAside && cluster.leftOut().isEmpty()) {
        System.err.println("abreast: this folder's log has no set-aside entry to leave out.");
      }
      for (Path kept : folder.keptBeforeRecovery()) {
        System.err.printf("abreast: %s has the files from before a recovery.%n", kept);
      }
      for (Path kept : folder.replaced().list()) {
        System.err.printf("abreast: %s has the files from before a copy of the graph.%n", kept);
      }
      System.out.printf(
          "%s now starts cluster %s, at revision %d. Its last term was %d, and its last"
              + " confirmed commit is %s.%n"
              + "Its epoch is %d, and its last commit is %s. If the epochs of the folders differ,"
              + " follow \"A majority is lost\" in the manual before you compare terms.%n"
              + "Start a voter on it, even if it was a"
              + " replica's (for 'abreast cluster', rename it to voter-1), and every other node on"
              + " an empty folder.%n",
          data,
          cluster.clusterId(),
          cluster.revision(),
          cluster.term(),
          cluster.confirmed(),
          cluster.last().epoch(),
          cluster.last());
      return Exit.OK;
    }
  }
}
