package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.replication.peer.Address;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds, removes and replaces voters, on the leader. JRaft's read index asks only the new voters.
 * That is enough while one joins or leaves, but not while one is {@linkplain #replacementSteps
 * replaced}. Any thread may call it.
 */
final class VoterChanges {
  /** A newcomer may lack what the log has gained in this many ticks, so commits wait no longer. */
  private static final int MARGIN_TICKS = 2;

  private static final int MOST_MARGIN = 1_000;
  private static final long REMOVAL_MILLIS = 5_000;
  private static final long SETTLING_MILLIS = 2_000;

  private final Address self;
  private final NodeImpl node;
  private final JraftOverrides overrides;
  private final RaftDisk disk;
  private final ChangeChecks checks;
  private final Transport transport;
  private final Executor workers;
  private final Supplier<CompletableFuture<Void>> handOver;
  private final LongSupplier leadingTerm;
  private final Supplier<List<Address>> listed;
  private final Deque<Long> recentEnds = new ArrayDeque<>();
  private final AtomicInteger adding = new AtomicInteger();
  private final AtomicLong replacementSteps = new AtomicLong();
  private volatile int margin;

  VoterChanges(
      RunningRaft.Parts parts,
      NodeImpl node,
      JraftOverrides overrides,
      Supplier<CompletableFuture<Void>> handOver,
      LongSupplier leadingTerm,
      Supplier<List<Address>> listed) {
    self = parts.config().self();
    disk = parts.disk();
    checks = new ChangeChecks(parts, overrides::logEnd);
    transport = parts.transport();
    workers = parts.workers();
    this.node = node;
    this.overrides = overrides;
    this.handOver = handOver;
    this.leadingTerm = leadingTerm;
    this.listed = listed;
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

  /** {@code vet} throws if the newcomer can't do a voter's work. */
  CompletableFuture<Void> add(Address voter, Consumer<Capabilities> vet) {
    return asLeader(
            voters -> {
              if (voters.contains(voter)) {
                return onceSettled(voters);
              }
              return checks
                  .beforeAdding(voter, voters, vet)
                  .thenComposeAsync(_ -> ifUnchanged(voters, () -> addPeer(voter)), workers);
            })
        .thenCompose(_ -> onceListed(voter, true, settlingDeadline()));
  }

  /** Counts the beginnings and the ends of replacements, and so is odd during one. */
  long replacementSteps() {
    return replacementSteps.get();
  }

  /** As {@link ChangeChecks#obstacleToReplacing}. */
  @Nullable String obstacleToReplacing(List<Address> voters) {
    return checks.obstacleToReplacing(voters);
  }

  /**
   * Makes both changes in one, so that no quorum needs the standby until the absent voter is out.
   * Only one may be under way.
   *
   * @param voters the present ones
   */
  CompletableFuture<Void> replace(
      Address absent, Address standby, List<Address> voters, Consumer<Capabilities> vet) {
    List<Address> next = voters.stream().map(each -> each.equals(absent) ? standby : each).toList();
    Supplier<CompletableFuture<Void>> change =
        () -> {
          replacementSteps.incrementAndGet();
          return letIn(standby, done -> node.changePeers(new Configuration(Peers.ids(next)), done))
              .whenComplete((_, _) -> replacementSteps.incrementAndGet());
        };
    return checks
        .beforeReplacing(absent, standby, voters, vet)
        .thenComposeAsync(_ -> ifUnchanged(voters, change), workers)
        .thenCompose(_ -> onceListed(standby, true, settlingDeadline()));
  }

  CompletableFuture<Void> remove(Address voter) {
    return asLeader(voters -> {
      if (!voters.contains(voter)) {
        return onceSettled(voters);
      }
      List<Address> staying = voters.stream().filter(each -> !each.equals(voter)).toList();
      List<Address> alive =
          Peers.addresses(node.listAlivePeers()).stream()
              .filter(
                  each -> each.equals(self) || transport.isOpen(each, Transport.Channel.CONTROL))
              .toList();
      return checks
          .beforeRemoving(voter, staying, alive)
          .thenComposeAsync(_ -> ifUnchanged(voters, () -> removePeer(voter)), workers);
    });
  }

  /** For a change that the log has already. An earlier request may yet fail to commit it. */
  private CompletableFuture<Void> onceSettled(List<Address> voters) {
    return onceSettled(voters, settlingDeadline());
  }

  private CompletableFuture<Void> onceSettled(List<Address> voters, long deadlineNanos) {
    if (overrides.areVotersSettled()) {
      return CompletableFuture.completedFuture(null);
    }
    if (System.nanoTime() - deadlineNanos > 0) {
      return CompletableFuture.failedFuture(
          new AbreastException(
              ErrorCode.UNAVAILABLE, "a change of the voters has not committed yet: try again"));
    }
    return ChangeChecks.pause()
        .thenComposeAsync(
            _ -> ifUnchanged(voters, () -> onceSettled(voters, deadlineNanos)), workers);
  }

  private CompletableFuture<Void> addPeer(Address voter) {
    return letIn(voter, done -> node.addPeer(Peers.id(voter), done));
  }

  /** Has JRaft make a change, for which it first brings a newcomer up to date. */
  private CompletableFuture<Void> letIn(Address voter, Consumer<Closure> change) {
    CompletableFuture<Status> ended = new CompletableFuture<>();
    long term = leadingTerm.getAsLong();
    change.accept(ended::complete);
    adding.incrementAndGet();
    return ended
        .whenComplete((_, _) -> adding.decrementAndGet())
        .thenComposeAsync(
            status -> {
              if (status.getRaftError() != RaftError.ECATCHUP) {
                return outcome(status);
              }
              // JRaft says the same of a newcomer that this voter has stopped sending to.
              if (!node.isLeader() || leadingTerm.getAsLong() != term) {
                throw new AbreastException(
                    ErrorCode.UNAVAILABLE,
                    "this voter lost the lead before %s had caught up: try again".formatted(voter));
              }
              throw ChangeChecks.absence(voter, status.getErrorMsg());
            },
            workers);
  }

  private CompletableFuture<Void> removePeer(Address voter) {
    if (voter.equals(self)) {
      // JRaft's leader would count itself in a read index while it is no longer a voter.
      return handOver
          .get()
          .thenComposeAsync(
              _ -> askForRemoval(System.nanoTime() + MILLISECONDS.toNanos(REMOVAL_MILLIS)),
              workers);
    }
    CompletableFuture<Status> ended = new CompletableFuture<>();
    node.removePeer(Peers.id(voter), ended::complete);
    return ended
        .thenCompose(VoterChanges::outcome)
        .thenCompose(_ -> onceListed(voter, false, settlingDeadline()));
  }

  /** The list that this voter reports follows its own disk, which a commit need not wait for. */
  private CompletableFuture<Void> onceListed(Address voter, boolean votes, long deadlineNanos) {
    return listed.get().contains(voter) == votes || System.nanoTime() - deadlineNanos > 0
        ? CompletableFuture.completedFuture(null)
        : ChangeChecks.pause().thenCompose(_ -> onceListed(voter, votes, deadlineNanos));
  }

  private static long settlingDeadline() {
    return System.nanoTime() + MILLISECONDS.toNanos(SETTLING_MILLIS);
  }

  private static CompletableFuture<Void> outcome(Status status) {
    CompletableFuture<Void> changed = new CompletableFuture<>();
    RunningRaft.settle(changed, status, "the voters may not have changed");
    return changed;
  }

  /** The checks hold only for the voters that they were made with. */
  private CompletableFuture<Void> ifUnchanged(
      List<Address> checked, Supplier<CompletableFuture<Void>> change) {
    return asLeader(voters ->
        Set.copyOf(voters).equals(Set.copyOf(checked))
            ? change.get()
            : CompletableFuture.failedFuture(
                new AbreastException(
                    ErrorCode.UNAVAILABLE, "another change of the voters came first: try again")));
  }

  /**
   * Takes a step with the present voters. JRaft throws if it is asked for them and doesn't lead.
   */
  private CompletableFuture<Void> asLeader(Function<List<Address>, CompletableFuture<Void>> step) {
    try {
      return step.apply(Peers.addresses(node.listPeers()));
    } catch (IllegalStateException notLeader) {
      return RaftNode.notLeader();
    }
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
      return ChangeChecks.pause().thenComposeAsync(_ -> askForRemoval(deadlineNanos), workers);
    });
  }
}
