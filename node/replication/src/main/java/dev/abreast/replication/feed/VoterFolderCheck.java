package dev.abreast.replication.feed;

import static java.util.stream.Collectors.joining;

import dev.abreast.replication.peer.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica from being ready on a voter's folder while the cluster misses that voter, as
 * after a restart with a mistyped address. An operator would take it for the voter, and stop the
 * next one.
 */
final class VoterFolderCheck {
  private final FeedHost host;
  private final Address self;
  private volatile @Nullable String reason;

  VoterFolderCheck(FeedHost host, Address self) {
    this.host = host;
    this.self = self;
    reason =
        host.hasVotersFolder()
            ? "Waiting for a leader to say whether the voter that wrote this folder is still needed"
            : null;
  }

  /**
   * Why the replica may not be ready, or null. Once it is null, it stays so. Any thread may ask.
   */
  @Nullable String reason() {
    return reason;
  }

  /** Takes a leader's list of voters, which lacks this node, and its summary. */
  void hear(List<Address> voters, Summary cluster) {
    if (reason == null) {
      return;
    }
    Address owner = host.addressAsVoter();
    // A summary has no addresses, so only a full count shows that the owner runs on another folder.
    boolean hasAll = cluster.voters().stream().filter(NodeStatus::ready).count() >= voters.size();
    if (hasAll || (owner != null && !voters.contains(owner))) {
      reason = null;
      return;
    }
    String whose =
        owner != null
            ? "the voter " + owner
            : "one of the voters " + voters.stream().map(Address::toString).collect(joining(","));
    reason =
        ("This node runs at %s on the folder of %s, and a voter is missing. Correct --listen or"
                + " --advertise. To run it as a replica, first remove that voter with `abreast"
                + " voters remove`, or use an empty folder")
            .formatted(self, whose);
  }
}
