package dev.abreast.replication.raft;

import dev.abreast.replication.peer.Address;
import java.io.IOException;

/** A voter's files are intact, but it has applied entries that the leader's log does not hold. */
public final class DivergedException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient Address leader;

  DivergedException(String how, Address leader) {
    super(how);
    this.leader = leader;
  }

  public Address leader() {
    return leader;
  }
}
