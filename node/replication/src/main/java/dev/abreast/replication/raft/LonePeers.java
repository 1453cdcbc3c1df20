package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.abreast.replication.peer.Address;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Deals with another voter whose log names only itself. Only its epoch says whether the cluster has
 * shrunk to it, or has outgrown it. The state belongs to the transport's thread.
 */
final class LonePeers {
  private static final long ASK_GAP_NANOS = SECONDS.toNanos(1);

  private final Transport transport;
  private final StateMachine machine;
  private final Supplier<VoterStatus> own;
  private final Map<Address, Said> epochs = new HashMap<>();
  private long nextAskNanos = System.nanoTime();

  /** An epoch holds only for the process that said it, since the next may be on another disk. */
  private record Said(long nonce, long epoch) {}

  LonePeers(Transport transport, StateMachine machine, Supplier<VoterStatus> own) {
    this.transport = transport;
    this.machine = machine;
    this.own = own;
  }

  /** Takes any voter's status, and returns it with its epoch, if that has been found out. */
  VoterStatus hear(Address voter, VoterStatus status) {
    if (status.voters().size() > 1) {
      return status;
    } else if (status.epoch() == 0) {
      return complete(voter, status);
    }
    VoterStatus mine = own.get();
    if (status.isOutgrownBy(mine)) {
      // Its GrowthCheck may be unable to dial back and ask.
      transport.tell(voter, Transport.Channel.CONTROL, mine);
    }
    return status;
  }

  private VoterStatus complete(Address voter, VoterStatus status) {
    if (status.leads() && System.nanoTime() - nextAskNanos >= 0) {
      nextAskNanos = System.nanoTime() + ASK_GAP_NANOS;
      machine.askEpoch(
          voter,
          epoch -> transport.after(0, () -> epochs.put(voter, new Said(status.nonce(), epoch))));
    }
    Said said = epochs.get(voter);
    return said != null && said.nonce() == status.nonce() ? status.withEpoch(said.epoch()) : status;
  }
}
