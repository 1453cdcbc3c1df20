package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds and removes voters, on the leader. It changes one at a time, which JRaft's read index needs:
 * that asks only the new voters. Any thread may call it.
 */
final class VoterChanges {
  /** A newcomer may lack what the log has gained in this many ticks, so commits wait no longer. */
  private static final int MARGIN_TICKS = 2;

  private static final int MOST_MARGIN = 1_000;
  private static final long REMOVAL_MILLIS = 5_000;
  private static final long EXPLANATION_MILLIS = 1_000;
  private static final long RETRY_MILLIS = 50;

  /** The first newcomer may start Raft only once it is sent the log, and JRaft soon gives up. */
  private static final int FIRST_NEWCOMER_ATTEMPTS = 8;

  private final Address self;
  private final NodeImpl node;
  private final RaftDisk disk;
  private final DataFolder folder;
  private final Transport transport;
  private final Executor workers;
  private final Supplier<CompletableFuture<Void>> handOver;
  private final Deque<Long> recentEnds = new ArrayDeque<>();
  private final AtomicInteger adding = new AtomicInteger();
  private volatile int margin;

  VoterChanges(RunningRaft.Parts parts, NodeImpl node, Supplier<CompletableFuture<Void>> handOver) {
    self = parts.config().self();
    disk = parts.disk();
    folder = parts.config().folder();
    transport = parts.transport();
    workers = parts.workers();
    this.node = node;
    this.handOver = handOver;
  }

  /** To be called a few times a second, by one thread. */
  void tick() {
    long end = disk.position().index();
    recentEnds.add(end);
    long earlier = recentEnds.size() > MARGIN_TICKS ? recentEnds.remove() : recentEnds.element();
    long needed = Math.max(earlier, Math.max(disk.checkpointPosition().index(), 1));
    margin = Math.clamp(end - needed, 0, MOST_MARGIN);
  }

  /**
   * How many entries a newcomer may lack when it gets its vote. The checkpoint is never one, nor is
   * the first entry of a log.
   */
  int catchUpMargin() {
    return margin;
  }

  /** Whether a newcomer is being waited for. */
  boolean isAdding() {
    return adding.get() > 0;
  }

  CompletableFuture<Void> change(Address voter, boolean votes) {
    return change(voter, votes, 1);
  }

  private CompletableFuture<Void> change(Address voter, boolean votes, int attempt) {
    Set<Address> next;
    List<Address> alive;
    try {
      next = new LinkedHashSet<>(Peers.addresses(node.listPeers()));
      alive =
          Peers.addresses(node.listAlivePeers()).stream()
              .filter(
                  each -> each.equals(self) || transport.isOpen(each, Transport.Channel.CONTROL))
              .toList();
    } catch (IllegalStateException notLeader) {
      return RaftNode.notLeader();
    }
    if (votes == next.contains(voter)) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> changed = new CompletableFuture<>();
    boolean mayRetry = next.size() == 1 && attempt < FIRST_NEWCOMER_ATTEMPTS;
    Closure done =
        status -> {
          if (status.getRaftError() == RaftError.ECATCHUP) {
            explainAbsence(
                voter, status, changed, mayRetry ? () -> change(voter, true, attempt + 1) : null);
          } else {
            RunningRaft.settle(changed, status, "the voters may not have changed");
          }
        };
    if (votes) {
      node.addPeer(Peers.id(voter), done);
      adding.incrementAndGet();
      return changed.whenComplete((_, _) -> adding.decrementAndGet());
    }
    next.remove(voter);
    if (next.stream().filter(alive::contains).count() < Peers.majorityOf(next)) {
      String problem = "without %s, too few voters would be up to commit".formatted(voter);
      return CompletableFuture.failedFuture(new AbreastException(ErrorCode.BAD_REQUEST, problem));
    }
    if (voter.equals(self)) {
      // JRaft's leader would count itself in a read index while it is no longer a voter.
      return handOver
          .get()
          .thenComposeAsync(
              _ -> askForRemoval(System.nanoTime() + MILLISECONDS.toNanos(REMOVAL_MILLIS)),
              workers);
    }
    if (attempt == 1 && alive.contains(voter)) {
      return inheritEpoch(voter).thenCompose(_ -> change(voter, false, attempt + 1));
    }
    node.removePeer(Peers.id(voter), done);
    return changed;
  }

  /**
   * Stores the epoch of a voter that is about to be removed, and may then be stopped at once. This
   * leader may have joined too recently to have been told any.
   */
  private CompletableFuture<Void> inheritEpoch(Address leaving) {
    CompletableFuture<Object> answer = new CompletableFuture<>();
    transport.call(
        leaving,
        Transport.Channel.CONTROL,
        RaftMessages.Ask.STATUS,
        EXPLANATION_MILLIS,
        answer::complete);
    return answer.thenAcceptAsync(
        said -> {
          // One that has gone on without this voter must not seem to be outgrown by it.
          if (said instanceof VoterStatus status && status.voters().contains(self)) {
            try {
              // There are several voters, so it may be about to announce the next even epoch.
              folder.raiseEpoch(status.epoch() + status.epoch() % 2);
            } catch (IOException e) {
              throw new AbreastException(
                  ErrorCode.UNAVAILABLE,
                  "%s was not removed, since the leader can't store its epoch: %s"
                      .formatted(leaving, e.getMessage()));
            }
          }
        },
        workers);
  }

  /**
   * Fails a change whose newcomer did not catch up, with the reason if asking it gives one. One
   * that is there gets the retry, if there is any.
   */
  private void explainAbsence(
      Address voter,
      Status status,
      CompletableFuture<Void> changed,
      @Nullable Supplier<CompletableFuture<Void>> retry) {
    String advice =
        " must be running on an empty folder, with itself and the present voters as its --voters";
    transport.call(
        voter,
        Transport.Channel.CONTROL,
        RaftMessages.Ask.STATUS,
        EXPLANATION_MILLIS,
        answer -> {
          if (answer instanceof ErrorResponse refusal) {
            Status absent = new Status(RaftError.ECATCHUP, "%s", refusal.getErrorMsg());
            RunningRaft.settle(changed, absent, voter + advice);
          } else if (retry == null) {
            RunningRaft.settle(changed, status, voter + advice);
          } else {
            workers.execute(() -> {
              var _ =
                  retry
                      .get()
                      .handle((_, e) ->
                          e == null ? changed.complete(null) : changed.completeExceptionally(e));
            });
          }
        });
  }

  /** Has the leader that this voter has handed over to remove it. */
  private CompletableFuture<Void> askForRemoval(long deadlineNanos) {
    CompletableFuture<Object> answer = new CompletableFuture<>();
    PeerId leader = node.getLeaderId();
    if (leader == null) {
      answer.complete(RaftMessages.refusal("there is no leader"));
    } else {
      Address to = Peers.address(leader.getEndpoint());
      transport.call(
          to,
          Transport.Channel.CONTROL,
          RaftMessages.Ask.REMOVAL,
          REMOVAL_MILLIS,
          answer::complete);
    }
    return answer.thenCompose(said -> {
      if (!(said instanceof ErrorResponse refusal)) {
        return CompletableFuture.completedFuture(null);
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AbreastException(
            ErrorCode.UNAVAILABLE,
            "this voter has handed over, but may not have been removed (%s): ask the new leader"
                .formatted(refusal.getErrorMsg()));
      }
      // A new leader changes no voter until its first entry has committed.
      return new CompletableFuture<Void>()
          .completeOnTimeout(null, RETRY_MILLIS, MILLISECONDS)
          .thenComposeAsync(_ -> askForRemoval(deadlineNanos), workers);
    });
  }
}
