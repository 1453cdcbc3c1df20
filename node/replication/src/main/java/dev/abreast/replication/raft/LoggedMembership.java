package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import dev.abreast.replication.storage.Checkpoint;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who voted as of some place in a log. */
record LoggedMembership(LogPosition position, Membership members) {
  private static final Logger LOG = LoggerFactory.getLogger(LoggedMembership.class);

  /** Those that can be read from a folder whose log is not open. It loads no graph. */
  static List<LoggedMembership> readAll(DataFolder folder) {
    List<LoggedMembership> found = new ArrayList<>();
    try (Checkpoint newest = folder.checkpoints().latest()) {
      SnapshotMeta label = newest == null ? null : RaftDisk.labelOf(newest);
      if (label != null) {
        found.add(new LoggedMembership(LogPosition.of(label), Membership.of(label)));
      }
      for (Path file : Disk.list(RaftDisk.filesOf(folder), Segment.NAMES)) {
        try (Segment segment = Segment.open(file, Segment.NONE_COVERED)) {
          for (LogEntry entry : segment.configurationsFound()) {
            found.add(new LoggedMembership(LogPosition.of(entry), Membership.of(entry)));
          }
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot read who votes: {}", e.getMessage());
    }
    return found;
  }
}
