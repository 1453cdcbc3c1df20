package dev.abreast.replication.voter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.abreast.graph.Stamp;
import dev.abreast.graph.Verdicts;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.replication.raft.CommitRoom;
import dev.abreast.replication.raft.Proposal;
import dev.abreast.replication.raft.RaftNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Packs commits into log entries. Only a few entries are on their way to a majority at once, and
 * commits that arrive meanwhile share the next. So batches grow with the load, and a lone commit
 * waits for nothing. Any thread may call it.
 */
final class Batcher {
  /** Past this or {@link CommitRoom#backlogBytes}, commits are refused as {@code overloaded}. */
  static final int MAX_QUEUED_COMMITS = 100_000;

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

  private static final Failure OVERLOADED =
      new Failure(ErrorCode.OVERLOADED, "commits arrive faster than the leader can log them")
          .retryAfter(100);

  private final RaftNode raft;
  private final StampRules rules;
  private final int maxEntriesInFlight;
  private final int maxDistantEntries;
  private final CommitRoom room;
  private final Queue<Submission> queue = new ArrayDeque<>();
  private int queuedCommits;
  private long queuedBytes;
  private long overloadedCommits;
  private int entriesInFlight;
  private long bytesInFlight;
  private long unappliedBytes;
  private long lastEntryNanos = System.nanoTime();
  private boolean lastEntryHadOne = true;
  private boolean timerSet;

  private record Submission(List<byte[]> commits, int bytes, Consumer<List<Outcome>> done) {
    void fail(Failure failure) {
      done.accept(Collections.nCopies(commits.size(), failure));
    }
  }

  /** The submissions in one entry that this voter proposed. */
  final class Batch implements Proposal {
    private final List<Submission> submissions;
    private final Entry entry;
    private final long bytes;

    private Batch(List<Submission> submissions, Entry entry, long bytes) {
      this.bytes = bytes;
      this.submissions = submissions;
      this.entry = entry;
    }

    Entry entry() {
      return entry;
    }

    @Override
    public void onCommitted() {
      leaveFlight(bytes);
    }

    void answer(List<Outcome> outcomes) {
      int next = 0;
      for (Submission submission : submissions) {
        int first = next;
        next += submission.commits().size();
        submission.done().accept(outcomes.subList(first, next));
      }
      release(bytes);
    }

    @Override
    public void onFailed(Failure failure) {
      submissions.forEach(submission -> submission.fail(failure));
      leaveFlight(bytes);
      release(bytes);
    }
  }

  Batcher(RaftNode raft, StampRules rules, int maxEntriesInFlight, CommitRoom room) {
    this.raft = raft;
    this.rules = rules;
    this.room = room;
    this.maxEntriesInFlight = maxEntriesInFlight;
    maxDistantEntries = DISTANT_FACTOR * maxEntriesInFlight;
  }

  void submit(List<byte[]> commits, Consumer<List<Outcome>> done) {
    Submission submission = new Submission(commits, Entry.bytesOf(commits), done);
    if (enqueue(submission)) {
      flush();
    } else {
      submission.fail(OVERLOADED);
    }
  }

  synchronized int queuedCommits() {
    return queuedCommits;
  }

  synchronized long overloadedCommits() {
    return overloadedCommits;
  }

  private synchronized boolean enqueue(Submission submission) {
    if (queuedCommits >= MAX_QUEUED_COMMITS || queuedBytes >= room.backlogBytes()) {
      overloadedCommits += submission.commits().size();
      return false;
    }
    queue.add(submission);
    queuedCommits += submission.commits().size();
    queuedBytes += submission.bytes();
    return true;
  }

  private void leaveFlight(long bytes) {
    synchronized (this) {
      entriesInFlight--;
      bytesInFlight -= bytes;
    }
    flush();
  }

  /** An entry has been applied, or has failed. */
  private void release(long bytes) {
    boolean wasFull;
    synchronized (this) {
      wasFull = isHeapFull();
      unappliedBytes -= bytes;
    }
    if (wasFull) {
      flush();
    }
  }

  /** Sending an entry takes a copy for each follower, and applying it takes several more. */
  private boolean isHeapFull() {
    return unappliedBytes >= room.proposedBytes();
  }

  /** Proposes under the lock, which keeps the order, and answers refusals outside it. */
  private void flush() {
    List<Submission> refused = new ArrayList<>();
    synchronized (this) {
      while (!queue.isEmpty() && hasRoomInFlight() && !isHeapFull() && isDue()) {
        Batch batch = takeBatch();
        if (raft.propose(batch.entry.encode(), batch)) {
          entriesInFlight++;
          bytesInFlight += batch.bytes;
          unappliedBytes += batch.bytes;
        } else {
          refused.addAll(batch.submissions);
        }
      }
    }
    refused.forEach(submission -> submission.fail(RaftNode.NOT_LEADER));
  }

  private boolean hasRoomInFlight() {
    return entriesInFlight < maxEntriesInFlight
        || (entriesInFlight < maxDistantEntries && bytesInFlight < MAX_DISTANT_BYTES);
  }

  /** Whether to send the next entry now. If not, a timer will ask again. */
  private boolean isDue() {
    boolean distant = entriesInFlight >= maxEntriesInFlight;
    long gapNanos = distant ? DISTANT_TRIP_NANOS / maxDistantEntries : GAP_NANOS;
    long waitNanos = lastEntryNanos + gapNanos - System.nanoTime();
    boolean quiet = entriesInFlight == 0 && lastEntryHadOne && queue.size() == 1;
    if (rules.isUndecided()) {
      waitNanos = GAP_NANOS;
    } else if (waitNanos <= 0 || quiet || queuedBytes >= FULL_ENTRY_BYTES) {
      return true;
    }
    if (!timerSet) {
      timerSet = true;
      // A place may come free meanwhile, after which the shorter gap holds.
      raft.schedule(Math.min(waitNanos, GAP_NANOS), this::onTimer);
    }
    return false;
  }

  private void onTimer() {
    synchronized (this) {
      timerSet = false;
    }
    flush();
  }

  private Batch takeBatch() {
    List<Submission> submissions = new ArrayList<>();
    List<byte[]> commits = new ArrayList<>();
    long bytes = 0;
    boolean keepsTime = queue.element().commits().stream().anyMatch(Verdicts::readClockIn);
    do {
      Submission next = queue.remove();
      submissions.add(next);
      commits.addAll(next.commits());
      bytes += next.bytes();
    } while (!keepsTime && !queue.isEmpty() && bytes + queue.element().bytes() <= FULL_ENTRY_BYTES);
    queuedCommits -= commits.size();
    queuedBytes -= bytes;
    lastEntryNanos = System.nanoTime();
    lastEntryHadOne = submissions.size() == 1;
    Stamp stamp = keepsTime ? rules.stampAtNewestRevision() : rules.stamp();
    return new Batch(submissions, new Entry(stamp, commits), bytes);
  }
}
