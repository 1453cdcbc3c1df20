package dev.abreast.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.Checkpoint;
import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Disk;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/**
 * A folder that {@linkplain Founding founds a cluster} gives that cluster another id if it first
 * starts as an only voter. A copy of it may found a cluster of several, and an only voter with that
 * one's id would give out its revisions again.
 */
public final class LoneFounding {
  private LoneFounding() {}

  /**
   * For a node that starts as the only voter, before any peer can learn its cluster. It changes
   * only a folder that has never run and names no voters, and finishes a call that was cut short.
   */
  public static void takeOwnId(DataFolder folder, Address self) throws IOException {
    String founded = folder.clusterId();
    Path files = RaftDisk.filesOf(folder);
    if (founded == null
        || !Files.isDirectory(files)
        || !Disk.list(files, Segment.NAMES).isEmpty()) {
      return;
    }
    String own = loneId(founded);
    try (Checkpoint first = folder.checkpoints().latest()) {
      SnapshotMeta label = first == null ? null : RaftDisk.labelOf(first);
      if (first == null || label == null || !LogPosition.of(label).equals(LogPosition.FOUNDING)) {
        return;
      }
      if (!first.clusterId().equals(own)) {
        if (!first.clusterId().equals(founded) || label.getPeersCount() > 0 || hasRun(folder)) {
          return;
        }
        byte[] named =
            label.toBuilder().addAllPeers(Peers.texts(List.of(self))).build().toByteArray();
        folder
            .checkpoints()
            .write(
                own,
                named,
                to -> Channels.newInputStream(first).transferTo(Channels.newOutputStream(to)));
      }
    } catch (DamagedFileException _) {
      // The voter meets the same damage when it loads the checkpoint, and reports it.
      return;
    }
    folder.reassign(own);
  }

  /** It follows from the first, so that a checkpoint which has it shows how far a call came. */
  private static String loneId(String founded) {
    UUID hash = UUID.nameUUIDFromBytes(founded.getBytes(UTF_8));
    return HexFormat.of().toHexDigits(hash.getLeastSignificantBits());
  }

  private static boolean hasRun(DataFolder folder) throws IOException {
    try (VoteFile vote = RaftDisk.openVote(folder)) {
      return !vote.isWhole() || vote.term() > LogPosition.FOUNDING.term();
    }
  }
}
