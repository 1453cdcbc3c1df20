package dev.abreast.replication.voter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.abreast.graph.decide.PlannedEntry;
import dev.abreast.graph.decide.Sequencer;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.replication.raft.CommitRoom;
import dev.abreast.replication.raft.Proposal;
import dev.abreast.replication.raft.RaftNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the {@link Sequencer}'s commits become a log entry. Only a few entries are on their
 * way to a majority at once, and commits that arrive meanwhile share the next. So batches grow with
 * the load, and a lone commit waits for nothing. Any thread may call it.
 */
final class Batcher {
  /** An entry is published whole, so a long one would hold up the revisions at its start. */
  private static final int FULL_ENTRY_BYTES = 256 << 10;

  /**
   * Under load, entries that aren't full are at least this far apart. Each costs every voter a
   * flush and several threads' wake-ups, and every node a round of its views, however few commits
   * it holds.
   */
  private static final long GAP_NANOS = MILLISECONDS.toNanos(1);

  /**
   * Where a majority is far away, a commit would wait up to a round trip for a place in flight. So
   * there are this many times as many places, which are filled evenly over a trip of some length.
   */
  private static final int DISTANT_FACTOR = 4;

  private static final long DISTANT_TRIP_NANOS = MILLISECONDS.toNanos(32);
  private static final int MAX_DISTANT_BYTES = 2 << 20;

  private final RaftNode raft;
  private final StampRules rules;
  private final int maxEntriesInFlight;
  private final int maxDistantEntries;
  private final CommitRoom room;
  private final Sequencer sequencer;
  private int entriesInFlight;
  private long bytesInFlight;
  private long unappliedBytes;
  private long lastEntryNanos = System.nanoTime();
  private boolean lastEntryHadOne = true;
  private boolean timerSet;

  /** One entry that this voter proposed. */
  final class Batch implements Proposal {
    private final PlannedEntry planned;
    private final Entry entry;
    private final long bytes;

    private Batch(PlannedEntry planned) {
      this.planned = planned;
      entry = new Entry(rules.stamp(planned.timeMillis()), planned.turn(), planned.commits());
      bytes = Entry.bytesOf(entry.commits());
    }

    Entry entry() {
      return entry;
    }

    @Override
    public void onCommitted() {
      leaveFlight(bytes);
    }

    void answer(List<Outcome> outcomes) {
      release(bytes);
      sequencer.onApplied(planned, outcomes);
    }

    @Override
    public void onFailed(Failure failure) {
      release(bytes);
      if (!raft.leads()) {
        sequencer.refuseUnlogged(RaftNode.NOT_LEADER);
      }
      sequencer.onFailed(planned, failure);
      leaveFlight(bytes);
    }
  }

  /** It must be {@linkplain #flush told} when the sequencer may have more. */
  Batcher(
      RaftNode raft,
      StampRules rules,
      Sequencer sequencer,
      int maxEntriesInFlight,
      CommitRoom room) {
    this.raft = raft;
    this.rules = rules;
    this.sequencer = sequencer;
    this.room = room;
    this.maxEntriesInFlight = maxEntriesInFlight;
    maxDistantEntries = DISTANT_FACTOR * maxEntriesInFlight;
  }

  private void leaveFlight(long bytes) {
    synchronized (this) {
      entriesInFlight--;
      bytesInFlight -= bytes;
    }
    flush();
  }

  /** An entry has been applied, or has failed. The sequencer hears next, and has this flush. */
  private synchronized void release(long bytes) {
    unappliedBytes -= bytes;
  }

  /** Sending an entry takes a copy for each follower, and applying it takes several more. */
  private boolean isHeapFull() {
    return unappliedBytes >= room.proposedBytes();
  }

  /** Proposes under the lock, which keeps the order, and answers refusals outside it. */
  void flush() {
    Batch refused = null;
    synchronized (this) {
      for (Batch batch; refused == null && (batch = takeBatch()) != null; ) {
        if (raft.propose(batch.entry.encode(), batch)) {
          entriesInFlight++;
          bytesInFlight += batch.bytes;
          unappliedBytes += batch.bytes;
        } else {
          refused = batch;
        }
      }
    }
    if (refused != null) {
      sequencer.refuseUnlogged(RaftNode.NOT_LEADER);
      sequencer.onFailed(refused.planned, RaftNode.NOT_LEADER);
    }
  }

  private boolean hasRoomInFlight() {
    return entriesInFlight < maxEntriesInFlight
        || (entriesInFlight < maxDistantEntries && bytesInFlight < MAX_DISTANT_BYTES);
  }

  /** Whether to send the next entry now. If not, a timer will ask again. */
  private boolean isDue(Sequencer.Backlog backlog) {
    boolean distant = entriesInFlight >= maxEntriesInFlight;
    long gapNanos = distant ? DISTANT_TRIP_NANOS / maxDistantEntries : GAP_NANOS;
    long waitNanos = lastEntryNanos + gapNanos - System.nanoTime();
    boolean quiet = entriesInFlight == 0 && lastEntryHadOne && backlog.isLone();
    if (rules.isUndecided()) {
      waitNanos = GAP_NANOS;
    } else if (waitNanos <= 0 || quiet || backlog.bytes() >= FULL_ENTRY_BYTES) {
      return true;
    }
    // A place may come free meanwhile, after which the shorter gap holds.
    setTimer(Math.min(waitNanos, GAP_NANOS));
    return false;
  }

  private void setTimer(long delayNanos) {
    if (!timerSet) {
      timerSet = true;
      raft.schedule(delayNanos, this::onTimer);
    }
  }

  private void onTimer() {
    synchronized (this) {
      timerSet = false;
    }
    flush();
  }

  /** The next entry, if it is time for one. */
  private @Nullable Batch takeBatch() {
    Sequencer.Backlog backlog = hasRoomInFlight() && !isHeapFull() ? sequencer.backlog() : null;
    PlannedEntry planned =
        backlog != null && isDue(backlog) ? sequencer.take(FULL_ENTRY_BYTES) : null;
    if (planned == null) {
      return null;
    }
    lastEntryNanos = System.nanoTime();
    lastEntryHadOne = planned.isOfOneSubmission();
    if (!lastEntryHadOne) {
      // More will come. This is mostly the timer's own thread, which another would have to wake.
      setTimer(GAP_NANOS);
    }
    return new Batch(planned);
  }
}
