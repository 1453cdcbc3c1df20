package dev.abreast.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import dev.abreast.model.ClusterIds;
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
   * For a voter that starts, before any peer can learn its cluster. It changes only a folder that
   * has never run. An earlier start may have failed after this call, or within it, and binds the
   * folder to nothing.
   */
  public static void settleId(DataFolder folder, List<Address> voters) throws IOException {
    String id = folder.clusterId();
    Path files = RaftDisk.filesOf(folder);
    if (id == null || !Files.isDirectory(files) || !Disk.list(files, Segment.NAMES).isEmpty()) {
      return;
    }
    try (Checkpoint first = folder.checkpoints().latest()) {
      SnapshotMeta label = first == null ? null : RaftDisk.labelOf(first);
      if (first == null
          || label == null
          || !LogPosition.of(label).equals(LogPosition.FOUNDING)
          || label.getPeersCount() > 1) {
        return;
      }
      if (isNextId(first.clusterId(), id, label.getPeersList())) {
        id = first.clusterId();
        folder.reassign(id);
      }
      List<String> alone = voters.size() == 1 ? Peers.texts(voters) : List.of();
      if (!first.clusterId().equals(id) || label.getPeersList().equals(alone) || hasRun(folder)) {
        return;
      }
      String next = nextId(id, alone);
      folder
          .checkpoints()
          .write(
              next,
              label.toBuilder().clearPeers().addAllPeers(alone).build().toByteArray(),
              to -> Channels.newInputStream(first).transferTo(Channels.newOutputStream(to)));
      folder.reassign(next);
    } catch (DamagedFileException _) {
      // The voter meets the same damage when it loads the checkpoint, and reports it.
    }
  }

  /**
   * Its first half is random, so that two copies of a folder get two ids. The rest follows from the
   * id before and the only voter, if there is one, so that a checkpoint shows how far a call came.
   */
  private static String nextId(String id, List<String> alone) {
    String ending = endingAfter(id, alone);
    return ClusterIds.withDigits(
        id, ControlEntry.newClusterId().substring(ending.length()) + ending);
  }

  private static boolean isNextId(String candidate, String id, List<String> alone) {
    return candidate.endsWith(endingAfter(id, alone));
  }

  private static String endingAfter(String id, List<String> alone) {
    UUID hash = UUID.nameUUIDFromBytes((id + " " + String.join("", alone)).getBytes(UTF_8));
    return HexFormat.of().toHexDigits((int) hash.getLeastSignificantBits());
  }

  private static boolean hasRun(DataFolder folder) throws IOException {
    try (VoteFile vote = RaftDisk.openVote(folder)) {
      return !vote.isWhole() || vote.term() > LogPosition.FOUNDING.term();
    }
  }
}
