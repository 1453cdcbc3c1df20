package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import dev.abreast.replication.peer.Address;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries a JRaft node's messages in and out, and holds it to the floor: no request for a vote
 * passes, either way, from a candidate below it.
 */
final class Exchange implements RpcPlugin.Outbox {
  static final String GROUP = "abreast";

  private static final long VOTE_TIMEOUT_MILLIS = 10_000;

  /** Well under the length of JRaft's queue for the apply thread, which {@link Tuning} sets. */
  private static final long MOST_UNAPPLIED_NOTICES = 1_024;

  private final Address self;
  private final NodeImpl node;
  private final RaftDisk disk;
  private final Admission admission;
  private final Transport transport;
  private final Executor workers;
  private final Patience patience = new Patience();

  Exchange(
      Address self,
      NodeImpl node,
      RaftDisk disk,
      Admission admission,
      Transport transport,
      Executor workers) {
    this.self = self;
    this.node = node;
    this.disk = disk;
    this.admission = admission;
    this.transport = transport;
    this.workers = workers;
  }

  /** Options that make a JRaft node send through this. */
  NodeOptions options() {
    return new RpcPlugin.Options(this, patience);
  }

  @Override
  public void send(Address to, Object request, long timeoutMillis, InvokeCallback callback) {
    Consumer<Object> onAnswer = answer -> workers.execute(() -> callback.complete(answer, null));
    Transport.Lane lane = Transport.Lane.CONTROL;
    switch (request) {
      case RequestVoteRequest vote when !admission.allows(Position.of(vote)) -> {
        onAnswer.accept(Wire.refusal("this voter is below its floor"));
        return;
      }
      // Only a heartbeat has no data, not even empty.
      case AppendEntriesRequest append when append.hasData() -> {
        patience.note(append);
        lane = Transport.Lane.BULK;
        if (append.getPrevLogIndex() >= append.getCommittedIndex() - 1) {
          // This answer may commit an entry, and what follows it is in memory: spare it a hop.
          onAnswer = answer -> callback.complete(answer, null);
        }
      }
      // JRaft would discard a slow answer, though it proves that the follower is there.
      case AppendEntriesRequest _ -> timeoutMillis = patience.quorumTimeoutMillis();
      case InstallSnapshotRequest _ -> lane = Transport.Lane.BULK;
      // The vote timer says when a vote is too late.
      case RequestVoteRequest vote when !vote.getPreVote() -> timeoutMillis = VOTE_TIMEOUT_MILLIS;
      case RequestVoteRequest _ ->
          onAnswer = answer -> workers.execute(() -> callback.complete(unlessLed(answer), null));
      default -> {}
    }
    transport.call(to, lane, request, timeoutMillis, onAnswer);
  }

  /** Serves a request on the transport's thread, which keeps appends in order. */
  void receive(Object request, Consumer<Object> reply) {
    RpcRequestClosure done = new RpcRequestClosure(new Reply(reply));

    switch (request) {
      case AppendEntriesRequest append -> {
        patience.note(append);
        answer(done, node.handleAppendEntriesRequest(sparingTheQueue(append), done));
      }
      case RequestVoteRequest vote when !admission.allows(Position.of(vote)) ->
          reply.accept(Wire.refusal("the candidate is below this voter's floor"));
      // JRaft's leader would back a rival whenever its slowest follower was late.
      case RequestVoteRequest vote when vote.getPreVote() && node.isLeader(false) ->
          reply.accept(Wire.refusal("this voter leads"));
      case RequestVoteRequest vote when vote.getPreVote() ->
          aside(done, () -> node.handlePreVoteRequest(vote));
      case RequestVoteRequest vote -> aside(done, () -> node.handleRequestVoteRequest(vote));
      case TimeoutNowRequest stand when admission.allows(disk.position()) ->
          aside(done, () -> node.handleTimeoutNowRequest(stand, done));
      case InstallSnapshotRequest install ->
          aside(done, () -> node.handleInstallSnapshot(install, done));
      default -> reply.accept(Wire.refusal("this voter can't do that now"));
    }
  }

  /** Starts an election with no pre-vote, unless {@code term} has ended. */
  void stand(long term) {
    String name = self.toString();
    receive(
        TimeoutNowRequest.newBuilder()
            .setGroupId(GROUP)
            .setServerId(name)
            .setPeerId(name)
            .setTerm(term)
            .build(),
        _ -> {});
  }

  /**
   * Tells the followers that an entry of this leader's has committed. JRaft would leave that to the
   * next heartbeat, or to the flush of the next append. This is a heartbeat that wants no answer,
   * sent behind the entry itself.
   */
  void announce(Position committed, List<Address> voters) {
    AppendEntriesRequest notice =
        AppendEntriesRequest.newBuilder()
            .setGroupId(GROUP)
            .setServerId(self.toString())
            .setPeerId("")
            .setTerm(committed.term())
            .setPrevLogTerm(committed.term())
            .setPrevLogIndex(committed.index())
            .setCommittedIndex(committed.index())
            .build();
    for (Address voter : voters) {
      if (transport.isOpen(voter, Transport.Lane.BULK)) {
        transport.tell(voter, Transport.Lane.BULK, notice);
      }
    }
  }

  /** On a late pre-vote, JRaft would depose a leader that it has begun to follow since it asked. */
  private Object unlessLed(Object preVote) {
    return node.getLeaderId() == null ? preVote : Wire.refusal("there is a leader now");
  }

  /**
   * Withholds news of commits while the apply thread is busy far behind them. Each would take a
   * place in its queue. With that full, JRaft waits for room while it holds the node's lock, so the
   * voter could neither vote nor follow a new leader until its replay was over.
   */
  private AppendEntriesRequest sparingTheQueue(AppendEntriesRequest append) {
    long applied = node.getLastAppliedLogIndex();
    return append.getCommittedIndex() - applied > MOST_UNAPPLIED_NOTICES
            && node.getLastCommittedIndex() > applied
        ? append.toBuilder().setCommittedIndex(0).build()
        : append;
  }

  /** Runs one of JRaft's handlers that waits for the disk. */
  private void aside(RpcRequestClosure done, Supplier<@Nullable Message> handler) {
    workers.execute(() -> {
      try {
        answer(done, handler.get());
      } catch (IllegalStateException e) {
        // That is how JRaft reports a shutdown in the middle of a request.
        if (node.getNodeState().isActive()) {
          throw e;
        }
      }
    });
  }

  /** A handler returns null if it will answer later. */
  private static void answer(RpcRequestClosure done, @Nullable Message answer) {
    if (answer != null) {
      done.sendResponse(answer);
    }
  }

  private record Reply(Consumer<Object> reply) implements RpcContext {
    @Override
    public void sendResponse(Object answer) {
      reply.accept(answer);
    }

    @Override
    public @Nullable Connection getConnection() {
      return null;
    }

    @Override
    public String getRemoteAddress() {
      return "";
    }
  }
}
