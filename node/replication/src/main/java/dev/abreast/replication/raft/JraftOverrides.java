package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcUtils;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.util.ByteBufferCollector;
import com.google.protobuf.ZeroByteStringHelper;
import dev.abreast.replication.peer.Address;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;

/**
 * Every way in which we make JRaft do what it has no setting for: messages that we forge or alter,
 * and our reach into its parts. Each method gives its reason and its test. Read them all against
 * the source of any new version of JRaft.
 *
 * <p>{@link Exchange} also forges refusals, which JRaft takes for a peer that it could not reach:
 *
 * <ul>
 *   <li>Of a vote, either way, for a candidate below the floor, since a disk may be old. Test:
 *       {@code AdmissionTest.itBacksNobodyBelowTheFloorAndDoesNotStand}.
 *   <li>Of a pre-vote that reaches a leader, which would back a rival whenever its slowest follower
 *       was late. Test: {@code
 *       ElectionTest.aLeaderThatHasAMajorityBacksNoFollowerThatMissedItsHeartbeats}.
 *   <li>In place of a pre-vote that was granted before a leader spoke, which would depose that
 *       leader. Test: {@code
 *       ElectionTest.aPreVoteThatArrivesAfterALeaderHasSpokenStartsNoElection}.
 *   <li>Of every append of a slow leader that cannot hand over, so that the others elect another.
 *       Test: {@code SlowLinkTest.aLeaderThatCannotHandOverFallsSilent}.
 *   <li>Of any vote that reaches a voter which started as the only one. Test: {@code
 *       LoneVoterTest.itBacksNoCandidate}.
 *   <li>Of a leader's offer of its checkpoint while it writes a newer one for a voter that it has
 *       outvoted. Test: {@code VoterTest.aLeaderThatRenewsItsCheckpointOffersNoOlderOne}.
 *   <li>Of every message to or from a voter under {@link Exclusion}. Test: {@code
 *       AbsentVoterTest.aVoterThatReturnsIsTakenBackOnlyByBoth}.
 *   <li>Of a second offer of a checkpoint, on which JRaft would throw. Test: {@code
 *       DownloadTest.anOfferThatIsRepeatedDuringTheLoadIsRefused}.
 * </ul>
 *
 * <p>{@link TimerPlugin} and {@link RpcPlugin} use JRaft's own extension points, and forge nothing.
 * {@link AppendWindow} varies one of its settings by who asks.
 */
final class JraftOverrides {
  /**
   * Well under the length of JRaft's queue for the apply thread, which {@link JraftSettings} sets.
   */
  private static final long MOST_UNAPPLIED_NOTICES = 1_024;

  private static final Class<?> QUEUED_TASK =
      reach(() -> Class.forName(NodeImpl.class.getName() + "$LogEntryAndClosure"));
  private static final Constructor<?> NEW_QUEUED_TASK =
      open(() -> QUEUED_TASK.getDeclaredConstructor());
  private static final Field QUEUED_ENTRY = field(QUEUED_TASK, "entry");
  private static final Field QUEUED_CLOSURE = field(QUEUED_TASK, "done");
  private static final Field QUEUED_TERM = field(QUEUED_TASK, "expectedTerm");
  private static final Method APPEND_QUEUED =
      open(() -> NodeImpl.class.getDeclaredMethod("executeApplyingTasks", List.class));
  private static final Field LOG_MANAGER = field(NodeImpl.class, "logManager");
  private static final Method CLEAR_MEMORY =
      open(() -> LogManagerImpl.class.getDeclaredMethod("clearMemoryLogs", LogId.class));
  private static final Field LOG_LOCK = field(LogManagerImpl.class, "writeLock");
  private static final Field LAST_CUT = field(LogManagerImpl.class, "lastSnapshotId");
  private static final Field BALLOT_BOX = field(NodeImpl.class, "ballotBox");
  private static final Field BALLOT_LISTENER = field(BallotBox.class, "waiter");
  private static final Field APPEND_DATA = field(AppendEntriesRequest.class, "data_");

  private final Address self;
  private final NodeImpl node;
  private final LongEntries longEntries = new LongEntries();

  private interface Reflection<T> {
    T get() throws ReflectiveOperationException;
  }

  JraftOverrides(Address self, NodeImpl node) {
    this.self = self;
    this.node = node;
  }

  /**
   * Gives another pool the tasks that JRaft keeps for its replicators, heartbeats among them. Its
   * own loses a task if the system allows no new thread, and that replicator then never beats
   * again.
   *
   * <p>Test: {@code ThreadLimitTest.aLeadersHeartbeatStillRuns}.
   */
  static void runReplicatorsTasksOn(Executor pool) {
    var own =
        (ThreadPoolExecutor) reach(() -> field(RpcUtils.class, "RPC_CLOSURE_EXECUTOR").get(null));
    // With no thread and no room in its queue, it rejects every task.
    own.setThreadFactory(_ -> null);
    own.setRejectedExecutionHandler((task, _) -> pool.execute(task));
  }

  /**
   * The order to stand at once that a leader gives when it hands over, here from the voter to
   * itself. JRaft starts an election in no other way before its timeout. It ignores the order if
   * {@code term} has ended.
   *
   * <p>Test: {@code
   * JraftOverridesTest.aFollowerStandsWithoutAPreVoteWhenAMajorityHasLostTheLeader}.
   */
  TimeoutNowRequest orderToStand(long term) {
    return TimeoutNowRequest.newBuilder()
        .setGroupId(Exchange.GROUP)
        .setServerId(self.toString())
        .setPeerId(self.toString())
        .setTerm(term)
        .build();
  }

  /**
   * Does what {@link NodeImpl#apply} would leave to a thread whose only job is to gather tasks. An
   * entry has gathered its commits already. This waits for the node's lock, but not for the disk.
   *
   * <p>Test: {@code VoterTest}, like all in which a leader commits.
   */
  void appendNow(Task task) {
    LogEntry entry = new LogEntry();
    entry.setData(task.getData());
    if (LongEntries.isLong(task.getData().remaining())) {
      var _ = longEntries.intern(task.getData().array());
    }
    reach(() -> {
      Object queued = NEW_QUEUED_TASK.newInstance();
      QUEUED_ENTRY.set(queued, entry);
      QUEUED_CLOSURE.set(queued, task.getDone());
      QUEUED_TERM.setLong(queued, task.getExpectedTerm());
      return APPEND_QUEUED.invoke(node, List.of(queued));
    });
  }

  /**
   * Swaps the bytes of a long append for equal ones that are on the heap anyway. JRaft makes a copy
   * for each follower, which the request and its callback keep until that has answered.
   *
   * <p>Test: {@code AppendWindowTest.theAppendsOfALongEntryShareItsBytes}.
   */
  void shareBytes(AppendEntriesRequest append, InvokeCallback callback) {
    if (LongEntries.isLong(append.getData().size())) {
      byte[] shared = longEntries.intern(ZeroByteStringHelper.getByteArray(append.getData()));
      reach(() -> {
        APPEND_DATA.set(append, ZeroByteStringHelper.wrap(shared));
        Object closure = field(callback.getClass(), "val$done").get(callback);
        Object copy = field(closure.getClass(), "val$recyclable").get(closure);
        ((ByteBufferCollector) copy).setBuffer(null);
        return append;
      });
    }
  }

  /**
   * Has the thread that completes a leader's majority tell {@code listener} of the newest committed
   * entry. JRaft tells only the apply thread, which has to wake, and may be busy with earlier ones.
   *
   * <p>Test: {@code JraftOverridesTest.aCommitIsAnnouncedWhileTheLeaderAppliesAnEarlierOne}.
   */
  void onCommitAsLeader(Consumer<LogPosition> listener) {
    reach(() -> {
      Object ballots = BALLOT_BOX.get(node);
      Object applyQueue = BALLOT_LISTENER.get(ballots);
      InvocationHandler both =
          (_, method, arguments) -> {
            Object result = method.invoke(applyQueue, arguments);
            if (method.getName().equals("onCommitted") && node.isLeader(false)) {
              long index = (long) arguments[0];
              listener.accept(new LogPosition(log().getTerm(index), index));
            }
            return result;
          };
      Class<?>[] type = {FSMCaller.class};
      BALLOT_LISTENER.set(ballots, Proxy.newProxyInstance(type[0].getClassLoader(), type, both));
      return ballots;
    });
  }

  /**
   * A heartbeat that wants no answer, to tell a follower that an entry of this leader's has
   * committed. JRaft would leave that to the next heartbeat, or to the flush of the next append.
   *
   * <p>Test: {@code JraftOverridesTest.aCommitIsAnnouncedWithoutWaitingForAHeartbeat}.
   */
  AppendEntriesRequest commitNotice(LogPosition committed) {
    return AppendEntriesRequest.newBuilder()
        .setGroupId(Exchange.GROUP)
        .setServerId(self.toString())
        .setPeerId("")
        .setTerm(committed.term())
        .setPrevLogTerm(committed.term())
        .setPrevLogIndex(committed.index())
        .setCommittedIndex(committed.index())
        .build();
  }

  /**
   * A heartbeat that names no entry, with which a leader times its link. It needs a message that
   * travels behind the appends and is answered at once, by voters of any version.
   *
   * <p>Test: {@code SlowLinkTest.aLeaderThatIsHeardLateHandsOverToAFollowerWithABetterLink}.
   */
  AppendEntriesRequest ping(long term) {
    return commitNotice(LogPosition.NONE).toBuilder().setTerm(term).build();
  }

  /**
   * Withholds news of commits while the apply thread is busy far behind them. Each would take a
   * place in its queue. With that full, JRaft waits for room while it holds the node's lock, so the
   * voter could neither vote nor follow a new leader until its replay was over.
   *
   * <p>Test: {@code JraftOverridesTest.aFollowerThatIsBusyApplyingGoesOnAnswering}.
   */
  AppendEntriesRequest sparingTheApplyQueue(AppendEntriesRequest append) {
    long applied = node.getLastAppliedLogIndex();
    return append.getCommittedIndex() - applied > MOST_UNAPPLIED_NOTICES
            && node.getLastCommittedIndex() > applied
        ? append.toBuilder().setCommittedIndex(0).build()
        : append;
  }

  /**
   * Puts a known voter's name on a pre-vote, so that JRaft judges it by the log alone, as it does a
   * vote. It would ignore a voter whose arrival it has missed, though that may be the only one that
   * can win. A pre-vote changes no state.
   *
   * <p>Test: {@code JraftOverridesTest.aVoterThatTheLogDoesNotNameYetGetsAPreVote}.
   */
  RequestVoteRequest fromAKnownVoter(RequestVoteRequest preVote) {
    Configuration known = node.getCurrentConf();
    return known == null || known.isEmpty()
        ? preVote
        : preVote.toBuilder().setServerId(known.getPeers().getFirst().toString()).build();
  }

  /**
   * Drops flushed entries from JRaft's memory if that is full, and none of them may be applied yet.
   * JRaft keeps entries until they are applied, and takes no more meanwhile. But a leader that has
   * just restarted can commit nothing until a follower has its whole log, however long that is.
   *
   * <p>Only the thread that hands JRaft its appends may call this.
   *
   * <p>Test: {@code
   * JraftOverridesTest.aFollowerTakesALogThatIsLargerThanItsMemoryBeforeAnyCommits}.
   */
  void makeRoomFor(AppendEntriesRequest append, SegmentLog disk) {
    LogManagerImpl entries = log();
    if (entries.hasAvailableCapacityToAppendEntries(1)
        || node.getLastAppliedLogIndex() < append.getCommittedIndex()) {
      return;
    }
    LogPosition flushed = disk.last();
    // Otherwise the disk has yet to catch up with a truncation.
    if (entries.getTerm(flushed.index()) == flushed.term()) {
      reach(() -> CLEAR_MEMORY.invoke(entries, new LogId(flushed.index(), flushed.term())));
    }
  }

  /**
   * Has the next checkpoint drop no entry from this index on. JRaft drops those up to the
   * checkpoint before it, so its log is told that that one was cut earlier. It still holds all
   * entries since.
   *
   * <p>Test: {@code KeptLogTest}.
   */
  void keepLogFrom(long index) {
    LogManagerImpl entries = log();
    Lock lock = (Lock) reach(() -> LOG_LOCK.get(entries));
    lock.lock();
    try {
      long cut = Math.max(index, entries.getFirstLogIndex()) - 1;
      if (cut < ((LogId) reach(() -> LAST_CUT.get(entries))).getIndex()) {
        reach(() -> {
          LAST_CUT.set(entries, new LogId(cut, entries.getTerm(cut)));
          return entries;
        });
      }
    } finally {
      lock.unlock();
    }
  }

  /**
   * Who votes by the newest entry, which may not be on disk yet. JRaft doesn't tell the outgoing
   * voters.
   *
   * <p>Test: {@code VoterChangeTest.aNewVoterGetsTheChangeOnlyAfterAMajorityOfTheOthers}.
   */
  Membership membership() {
    ConfigurationEntry entry = log().getConfiguration(Long.MAX_VALUE);
    return new Membership(
        Peers.addresses(entry.getConf().getPeers()),
        Peers.addresses(entry.getOldConf().getPeers()));
  }

  /**
   * The newest entry, which may not be on disk yet. JRaft tells only its index.
   *
   * <p>Test: {@code VoterChangeTest.aLeaderWhoseDiskIsSlowTakesNoLaggingVoterForCaughtUp}.
   */
  LogPosition logEnd() {
    LogId last = log().getLastLogId(false);
    return new LogPosition(last.getTerm(), last.getIndex());
  }

  /** Whether the newest entry that names the voters has committed, and ends any change. */
  boolean areVotersSettled() {
    ConfigurationEntry entry = log().getConfiguration(Long.MAX_VALUE);
    return entry.isStable() && entry.getId().getIndex() <= node.getLastCommittedIndex();
  }

  /**
   * JRaft keeps the log back to the checkpoint before the last, and sends that to a voter that
   * lags.
   *
   * <p>Test: {@code OverlookedDuplicatesTest.aVoterWithNoWitnessOfThemGetsThemFromTheOthers}.
   */
  void dropLogBeforeCheckpoint() {
    log().clearBufferedLogs();
  }

  private LogManagerImpl log() {
    return (LogManagerImpl) reach(() -> LOG_MANAGER.get(node));
  }

  private static Field field(Class<?> owner, String name) {
    return open(() -> owner.getDeclaredField(name));
  }

  private static <T extends AccessibleObject> T open(Reflection<T> lookUp) {
    T member = reach(lookUp);
    member.setAccessible(true);
    return member;
  }

  private static <T> T reach(Reflection<T> reflection) {
    try {
      return reflection.get();
    } catch (InvocationTargetException e) {
      throw new IllegalStateException("JRaft failed", e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of JRaft is built in another way", e);
    }
  }
}
