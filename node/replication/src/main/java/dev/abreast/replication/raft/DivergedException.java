package dev.abreast.replication.raft;

import dev.abreast.replication.peer.Address;
import java.io.IOException;
import java.util.List;

/** A voter's files are intact, but it may have applied entries that the cluster's log lacks. */
public final class DivergedException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient List<Address> voters;

  DivergedException(String how, List<Address> voters) {
    super(how);
    this.voters = voters;
  }

  /** Some of the cluster's voters, of whom this voter's own log may never have heard. */
  public List<Address> voters() {
    return voters;
  }
}
