package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries a JRaft node's messages in and out, and holds it to what this voter knows and JRaft
 * doesn't. No request for a vote passes, either way, from a candidate below the floor, the
 * checkpoint or the applied state, and no append or checkpoint passes that contradicts the applied
 * state. Nothing goes to a voter under {@link Exclusion}.
 */
final class Exchange implements RpcPlugin.Outbox {
  static final String GROUP = "abreast";

  private static final Object EXCLUDED =
      RaftMessages.refusal("the two other voters still exclude the one that was absent");
  private static final long VOTE_TIMEOUT_MILLIS = 10_000;

  /** Long enough for the others to notice a silent leader, and to elect another. */
  private static final long ABSTAIN_NANOS = SECONDS.toNanos(4);

  private final Address self;
  private final NodeImpl node;
  private final RaftDisk disk;
  private final Admission admission;
  private final Exclusion exclusion;
  private final Transport transport;
  private final Executor workers;
  private final Consumer<Throwable> onFatal;
  private final Supplier<LogPosition> applied;
  private final Predicate<LogPosition> isOutdated;
  private final JraftOverrides overrides;
  private final ChangeGate gate;
  private final AppendWindow window;
  private final ElectionTimeout timeout = new ElectionTimeout();
  private final Object heartbeatAnswers = new Object();

  /** Whether a leader's offer of its checkpoint is still being fetched or loaded. */
  private final AtomicBoolean installing = new AtomicBoolean();

  private volatile boolean alone;
  private volatile long silentTerm = -1;
  private volatile long abstainUntilNanos = System.nanoTime();

  Exchange(
      RunningRaft.Parts parts,
      NodeImpl node,
      JraftOverrides overrides,
      Supplier<LogPosition> applied,
      Predicate<LogPosition> isOutdated) {
    this.isOutdated = isOutdated;
    self = parts.config().self();
    disk = parts.disk();
    admission = parts.admission();
    exclusion = parts.exclusion();
    transport = parts.transport();
    workers = parts.workers();
    onFatal = parts.onFatal();
    this.node = node;
    this.overrides = overrides;
    this.applied = applied;
    gate = new ChangeGate(self, disk, transport, overrides::membership);
    window = new AppendWindow(parts.config().room().appendBytes());
  }

  /** To be called before JRaft starts. */
  void start() {
    alone = disk.isWhole() && logNamesOnlyThisVoter();
  }

  ElectionTimeout timeout() {
    return timeout;
  }

  AppendWindow window() {
    return window;
  }

  /** As {@link ChangeGate#heldByAll}. */
  long heldByAll(List<Address> voters) {
    return gate.heldByAll(voters);
  }

  /**
   * Whether this voter may be a candidate. JRaft would stand on the log and the voters that a
   * checkpoint is about to replace. A voter that is leaving may be named by no other log, so a
   * starting voter would not ask it what it has counted.
   */
  boolean mayStand() {
    Membership members = disk.membership();
    return admission.allows(disk.position())
        && !installing.get()
        && System.nanoTime() - abstainUntilNanos >= 0
        && (members == null || members.voters().contains(self));
  }

  /** Sends nothing more as the leader of this term, and doesn't stand for a few seconds. */
  void fallSilent(long term) {
    abstainUntilNanos = System.nanoTime() + ABSTAIN_NANOS;
    silentTerm = term;
  }

  boolean isSilentIn(long term) {
    return term == silentTerm;
  }

  @Override
  public void send(Address to, Object request, long timeoutMillis, InvokeCallback callback) {
    Consumer<Object> onAnswer = answer -> workers.execute(() -> callback.complete(answer, null));
    if (exclusion.blocks(to)) {
      onAnswer.accept(EXCLUDED);
      return;
    }
    Transport.Channel channel = Transport.Channel.CONTROL;
    switch (request) {
      case RequestVoteRequest vote when !mayStand() || !mayBack(LogPosition.of(vote)) -> {
        onAnswer.accept(RaftMessages.refusal("this voter may not stand yet"));
        return;
      }
      case AppendEntriesRequest append when isSilentIn(append.getTerm()) -> {
        onAnswer.accept(RaftMessages.refusal("this voter has resigned"));
        return;
      }
      case AppendEntriesRequest append when append.hasData() || append.getEntriesCount() > 0 -> {
        sendEntries(to, append, timeoutMillis, callback);
        return;
      }
      // A heartbeat. JRaft would discard a slow answer, though it proves the follower is there.
      case AppendEntriesRequest _ -> {
        timeoutMillis = timeout.quorumTimeoutMillis();
        onAnswer = answer -> workers.execute(() -> completeInTurn(callback, answer));
      }
      case InstallSnapshotRequest offer when isOutdated.test(LogPosition.of(offer.getMeta())) -> {
        onAnswer.accept(RaftMessages.refusal("a newer checkpoint is being written"));
        return;
      }
      case InstallSnapshotRequest _ -> channel = Transport.Channel.BULK;
      // The vote timer says when a vote is too late.
      case RequestVoteRequest vote when !vote.getPreVote() -> timeoutMillis = VOTE_TIMEOUT_MILLIS;
      case RequestVoteRequest _ ->
          onAnswer = answer -> workers.execute(() -> callback.complete(unlessLed(answer), null));
      default -> {}
    }
    transport.call(to, channel, request, timeoutMillis, onAnswer);
  }

  private void sendEntries(
      Address to, AppendEntriesRequest append, long timeoutMillis, InvokeCallback callback) {
    timeout.note(append);
    overrides.shareBytes(append, callback);
    InvokeCallback charged = window.charge(append.getData().size(), callback);
    Consumer<Object> onAnswer = answer -> workers.execute(() -> charged.complete(answer, null));
    if (append.getPrevLogIndex() >= append.getCommittedIndex() - 1) {
      // This answer may commit an entry, and what follows it is in memory: spare it a hop.
      onAnswer = answer -> charged.complete(answer, null);
    }
    gate.send(to, append, timeoutMillis, onAnswer);
  }

  /** Serves a request on the transport's thread, which keeps appends in order. */
  void receive(Address from, Object request, Consumer<Object> reply) {
    if (exclusion.blocks(from)) {
      reply.accept(EXCLUDED);
    } else {
      // An exclusion may begin while the request is served.
      receive(request, answer -> reply.accept(exclusion.blocks(from) ? EXCLUDED : answer));
    }
  }

  private void receive(Object request, Consumer<Object> reply) {
    RpcRequestClosure done = new RpcRequestClosure(new Reply(reply));

    switch (request) {
      case AppendEntriesRequest append -> append(append, done);
      case RequestVoteRequest _ when answersToNobody() ->
          reply.accept(RaftMessages.refusal("this voter is the only one"));
      case RequestVoteRequest vote when !mayBack(LogPosition.of(vote)) ->
          reply.accept(RaftMessages.refusal("the candidate is below this voter's floor"));
      // JRaft's leader would back a rival whenever its slowest follower was late.
      case RequestVoteRequest vote when vote.getPreVote() && node.isLeader(false) ->
          reply.accept(RaftMessages.refusal("this voter leads"));
      case RequestVoteRequest vote when vote.getPreVote() ->
          aside(done, () -> node.handlePreVoteRequest(overrides.fromAKnownVoter(vote)));
      case RequestVoteRequest vote -> aside(done, () -> node.handleRequestVoteRequest(vote));
      case TimeoutNowRequest stand when mayStand() ->
          aside(done, () -> node.handleTimeoutNowRequest(stand, done));
      // JRaft takes a second offer for a retry, and throws if the first is already being loaded.
      case InstallSnapshotRequest offer when !installing.getAndSet(true) -> install(offer, reply);
      default -> reply.accept(RaftMessages.refusal("this voter can't do that now"));
    }
  }

  /** Starts an election with no pre-vote, unless {@code term} has ended. */
  void stand(long term) {
    receive(overrides.orderToStand(term), _ -> {});
  }

  /** Tells the followers that an entry of this leader's has committed, behind the entry itself. */
  void announce(LogPosition committed, List<Address> voters) {
    AppendEntriesRequest notice = overrides.commitNotice(committed);
    for (Address voter : voters) {
      if (transport.isOpen(voter, Transport.Channel.BULK) && !exclusion.blocks(voter)) {
        transport.tell(voter, Transport.Channel.BULK, notice);
      }
    }
  }

  /**
   * A fetched checkpoint lifts the floor once it is on disk, but JRaft votes by its old log until
   * the checkpoint has loaded. The floor is read first, so that one of the two always holds.
   */
  private boolean mayBack(LogPosition candidate) {
    return admission.allows(candidate)
        && !candidate.isBelow(disk.checkpointPosition())
        && !candidate.isBelow(applied.get());
  }

  private void append(AppendEntriesRequest append, RpcRequestClosure done) {
    LogPosition own = everApplied();
    // The last entry that it names up to the applied one, which JRaft would acknowledge unread.
    long overlap = Math.min(own.index() - append.getPrevLogIndex(), append.getEntriesCount());
    LogPosition theirs = overlap < 0 ? own : LogPosition.in(append, (int) overlap);
    if (diverges(append.getServerId(), append.getTerm(), own, theirs, answersToNobody())) {
      return;
    }
    timeout.note(append);
    for (EntryMeta entry : append.getEntriesList()) {
      if (entry.getOldPeersCount() > 0) {
        exclusion.onChange(Membership.of(entry));
      }
    }
    if (append.getEntriesCount() > 0) {
      overrides.makeRoomFor(append, disk.log());
    }
    answer(done, node.handleAppendEntriesRequest(overrides.sparingTheApplyQueue(append), done));
  }

  /**
   * Ends this voter if it must not take a leader's log in place of its own, and says so.
   *
   * @param isApart whether it may hold commits that no other voter has
   */
  private boolean diverges(
      String leader, long term, LogPosition own, LogPosition theirs, boolean isApart) {
    // A deposed leader may well hold entries that never committed.
    if ((!isApart && own.fitsWith(theirs)) || term < disk.vote().term()) {
      return false;
    }
    String how =
        isApart
            ? "it is from when this was the only voter, but %s leads".formatted(leader)
            : "this voter has applied %s, but the log of the leader %s holds %s"
                .formatted(own, leader, theirs);
    onFatal.accept(new DivergedException(how, List.of(Address.parse(leader))));
    return true;
  }

  /** The last entry that this voter has applied, in this run or an earlier one. */
  private LogPosition everApplied() {
    LogPosition now = applied.get();
    LogPosition witnessed = disk.witness().entry();
    return now.isBelow(witnessed) ? witnessed : now;
  }

  /** Whether the log has named only this voter ever since it started. */
  private boolean isAlone() {
    if (alone && !logNamesOnlyThisVoter()) {
      alone = false;
    }
    return alone;
  }

  private boolean logNamesOnlyThisVoter() {
    Membership members = disk.membership();
    return members != null && members.everyone().equals(List.of(self));
  }

  /**
   * Whether this voter took its own log for the floor, as the only voter. If others turn out to
   * count on it, it has no idea what it promised them, so it may neither vote nor acknowledge.
   */
  private boolean answersToNobody() {
    return alone && admission.allows(disk.position()) && isAlone();
  }

  private void install(InstallSnapshotRequest offer, Consumer<Object> reply) {
    // A checkpoint shows nothing of the log before it, so a lone voter's can't be compared with it.
    LogPosition theirs = LogPosition.of(offer.getMeta());
    if (diverges(offer.getServerId(), offer.getTerm(), everApplied(), theirs, isAlone())) {
      return;
    }
    Consumer<Object> ending =
        answer -> {
          installing.set(false);
          reply.accept(answer);
        };
    RpcRequestClosure done = new RpcRequestClosure(new Reply(ending));
    aside(done, () -> node.handleInstallSnapshot(offer, done));
  }

  /**
   * The heartbeats of one read index share a closure, in which JRaft stores each answer before it
   * takes the closure's lock. Two at once could count a refusal as a yes.
   */
  private void completeInTurn(InvokeCallback callback, Object answer) {
    synchronized (heartbeatAnswers) {
      callback.complete(answer, null);
    }
  }

  /** On a late pre-vote, JRaft would depose a leader that it has begun to follow since it asked. */
  private Object unlessLed(Object preVote) {
    return node.getLeaderId() == null ? preVote : RaftMessages.refusal("there is a leader now");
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
