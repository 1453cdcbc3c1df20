package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.abreast.replication.peer.Address;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The voters that standbys have replaced, and that the operator has not removed since. No person
 * has stopped such a voter, so it may start again with its old list, on any disk. {@link
 * ChangeChecks} therefore keeps them too few to lead with a minority of old disks.
 *
 * <p>They follow from the log alone. A checkpoint's label carries them for the entries before, in a
 * field that JRaft and earlier releases pass over. Any thread may call it.
 */
final class ReplacedVoters {
  private static final int LABEL_FIELD = 101;

  private final RaftDisk disk;

  /** The index of each one's last removal that this process has applied. */
  private final Map<Address, Long> removals = new ConcurrentHashMap<>();

  ReplacedVoters(RaftDisk disk) {
    this.disk = disk;
  }

  /** The entry at this index, which has committed, removes a replaced voter. */
  void onRemoved(Address voter, long index) {
    removals.put(voter, index);
  }

  List<Address> list() {
    return at(Long.MAX_VALUE);
  }

  /** The label of this disk's next checkpoint, with these voters added. */
  SnapshotMeta addTo(SnapshotMeta label) {
    var field = UnknownFieldSet.Field.newBuilder();
    for (Address voter : at(label.getLastIncludedIndex())) {
      field.addLengthDelimited(ByteString.copyFromUtf8(voter.toString()));
    }
    return label.toBuilder()
        .mergeUnknownFields(
            UnknownFieldSet.newBuilder().addField(LABEL_FIELD, field.build()).build())
        .build();
  }

  private List<Address> at(long index) {
    // In this order, a new checkpoint covers whatever the log has dropped in between.
    List<LogEntry> changes = disk.log().configurations();
    SnapshotMeta label = disk.checkpointLabel();
    long covered = label == null ? 0 : label.getLastIncludedIndex();
    Map<Address, Long> since = new LinkedHashMap<>();
    if (label != null) {
      for (ByteString voter :
          label.getUnknownFields().getField(LABEL_FIELD).getLengthDelimitedList()) {
        since.put(Address.parse(voter.toStringUtf8()), covered);
      }
    }
    for (LogEntry change : changes) {
      long at = change.getId().getIndex();
      if (at > covered && at <= index) {
        Membership members = Membership.of(change);
        members.voters().forEach(since::remove);
        if (members.isReplacement()) {
          since.put(members.leaving().getFirst(), at);
        }
      }
    }
    return since.entrySet().stream()
        .filter(replaced -> !isRemovedBetween(replaced.getKey(), replaced.getValue(), index))
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean isRemovedBetween(Address voter, long after, long upTo) {
    long removal = removals.getOrDefault(voter, 0L);
    return removal > after && removal <= upTo;
  }
}
