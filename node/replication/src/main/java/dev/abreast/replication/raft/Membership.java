package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import dev.abreast.replication.peer.Address;
import java.util.List;
import java.util.stream.Stream;

/**
 * Who votes.
 *
 * @param outgoing while the voters change, the former ones, whose majority is needed too
 */
record Membership(List<Address> voters, List<Address> outgoing) {
  static Membership of(LogEntry configuration) {
    return new Membership(
        Peers.addresses(configuration.getPeers()), Peers.addresses(configuration.getOldPeers()));
  }

  static Membership of(EntryMeta configuration) {
    return new Membership(
        Peers.parse(configuration.getPeersList()), Peers.parse(configuration.getOldPeersList()));
  }

  static Membership of(SnapshotMeta checkpoint) {
    return new Membership(
        Peers.parse(checkpoint.getPeersList()), Peers.parse(checkpoint.getOldPeersList()));
  }

  /** Those who vote both before and after any change that is under way. */
  List<Address> staying() {
    return outgoing.isEmpty() ? voters : voters.stream().filter(outgoing::contains).toList();
  }

  /** Those who no longer vote once the change that is under way has ended. */
  List<Address> leaving() {
    return outgoing.stream().filter(voter -> !voters.contains(voter)).toList();
  }

  /** Those whom the change that is under way adds. */
  List<Address> joining() {
    return voters.stream().filter(voter -> !staying().contains(voter)).toList();
  }

  /** Whether the change that is under way puts a standby in a voter's place. */
  boolean isReplacement() {
    return leaving().size() == 1 && joining().size() == 1;
  }

  List<Address> everyone() {
    return Stream.concat(voters.stream(), outgoing.stream()).distinct().toList();
  }
}
