package dev.abreast.replication.raft;

import dev.abreast.replication.peer.Address;
import java.util.function.Supplier;

/**
 * Deals with another voter whose log names only itself. Only its epoch says whether the cluster has
 * shrunk to it, or has outgrown it.
 */
final class LonePeers {
  private final Transport transport;
  private final Supplier<VoterStatus> own;

  LonePeers(Transport transport, Supplier<VoterStatus> own) {
    this.transport = transport;
    this.own = own;
  }

  /** Takes any voter's status, on the transport's thread. */
  void hear(Address voter, VoterStatus status) {
    if (status.voters().size() > 1 || status.epoch() == 0) {
      return;
    }
    VoterStatus mine = own.get();
    if (status.isOutgrownBy(mine)) {
      // Its GrowthCheck may be unable to dial back and ask.
      transport.tell(voter, Transport.Channel.CONTROL, mine);
    }
  }
}
