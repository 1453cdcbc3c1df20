package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.google.protobuf.UnknownFieldSet;
import java.util.List;

/**
 * The most voters that a cluster may grow to: twice the fewest that it has had. With more, a
 * minority could be all the voters of an earlier time, and on their old disks they would lead.
 * {@code testing/spec/changes.pml} checks the rule.
 *
 * <p>It follows from the log alone. A checkpoint's label carries it for the entries before, in a
 * field that JRaft and earlier releases pass over.
 */
final class GrowthLimit {
  private static final int LABEL_FIELD = 100;

  private GrowthLimit() {}

  /** The limit as of this index, which is not before the disk's checkpoint. */
  static int at(RaftDisk disk, long index) {
    // In this order, a new checkpoint covers whatever the log has dropped in between.
    List<LogEntry> changes = disk.log().configurations();
    SnapshotMeta label = disk.checkpointLabel();
    int limit = label == null ? Integer.MAX_VALUE : of(label);
    long covered = label == null ? 0 : label.getLastIncludedIndex();
    for (LogEntry change : changes) {
      if (change.getId().getIndex() > covered && change.getId().getIndex() <= index) {
        limit = after(limit, Membership.of(change));
      }
    }
    return limit;
  }

  /** The label of this disk's next checkpoint, with the limit added. */
  static SnapshotMeta addTo(SnapshotMeta label, RaftDisk disk) {
    var limit =
        UnknownFieldSet.Field.newBuilder().addVarint(at(disk, label.getLastIncludedIndex()));
    return label.toBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(LABEL_FIELD, limit.build()).build())
        .build();
  }

  private static int of(SnapshotMeta label) {
    List<Long> stored = label.getUnknownFields().getField(LABEL_FIELD).getVarintList();
    return stored.isEmpty()
        ? after(Integer.MAX_VALUE, Membership.of(label))
        : stored.getFirst().intValue();
  }

  private static int after(int limit, Membership members) {
    return after(after(limit, members.outgoing().size()), members.voters().size());
  }

  /**
   * The limit once the cluster has had so many voters. If an earlier release took it past the
   * limit, it can still replace its voters, or go from two to three.
   */
  static int after(int limit, int voters) {
    return voters == 0
        ? limit
        : Math.clamp(limit, Math.max(voters + voters % 2, 4), Math.max(2 * voters, 4));
  }
}
