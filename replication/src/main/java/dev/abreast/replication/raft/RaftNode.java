package dev.abreast.replication.raft;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.replication.peer.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One voter's end of the replicated log. */
@SuppressWarnings("DoNotCallSuggester") // The bodies come with the log store.
public final class RaftNode {
  public static final Failure NOT_LEADER =
      new Failure(ErrorCode.UNAVAILABLE, "this voter is not the leader");

  public RaftNode(RaftConfig config, StateMachine machine) throws IOException {}

  public void start() {
    throw new UnsupportedOperationException();
  }

  public boolean propose(ByteBuffer entry, Proposal proposal) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Void> readIndex() {
    throw new UnsupportedOperationException();
  }

  public @Nullable Address leader() {
    throw new UnsupportedOperationException();
  }

  public List<Address> voters() {
    throw new UnsupportedOperationException();
  }

  public @Nullable String waitingFor() {
    throw new UnsupportedOperationException();
  }

  public long clusterTimeMillis() {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Void> addVoter(Address voter) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Void> removeVoter(Address voter) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Void> handOver() {
    throw new UnsupportedOperationException();
  }

  public RaftStats stats() {
    throw new UnsupportedOperationException();
  }

  public void close() {
    throw new UnsupportedOperationException();
  }
}
