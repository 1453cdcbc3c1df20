package dev.abreast.bench.measure;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * What became of each commit of the traffic, and when the commit at each revision was due. Commits
 * are numbered from 0 in the order sent. Any thread may call it.
 */
public final class Ledger {
  /** The due time of a revision that is not one of the traffic's. */
  static final long UNKNOWN = 0;

  private static final int PAGE_BITS = 16;

  /** How long after the window an answer still counts towards the rate achieved. */
  private static final long GRACE_NANOS = 250 * Clock.NANOS_PER_MILLI;

  /**
   * Once the first {@code sent} commits are answered, no other can have {@code revision} or less.
   */
  private record Mark(long revision, long sent) {}

  private final Window window;
  private final long baseRevision;
  private final Findings violations;

  /** For each revision, when its commit was due and when it was acknowledged. */
  private final List<long[]> duePages = new CopyOnWriteArrayList<>();

  private final NavigableSet<Long> hotRevisions = new ConcurrentSkipListSet<>();
  private final BitSet answered = new BitSet();
  private final Deque<Mark> marks = new ArrayDeque<>();
  private final Map<Long, String> drops = new TreeMap<>();
  private final Latencies latencies = new Latencies();
  private final Latencies shedLatencies = new Latencies();
  private final Series series;
  private final Series shedSeries;
  private long sent;
  private long answers;
  private int lowestUnanswered;
  private long accepted;
  private long refusedInWindow;
  private long answersInTime;
  private long promptAnswers;
  private long highestRevision;
  private long settledRevision;
  private long waitingSinceNanos;
  private long longestGapNanos;

  /**
   * Starts empty.
   *
   * @param baseRevision the cluster's revision before the first commit
   */
  public Ledger(Window window, long baseRevision, Findings violations) {
    this.window = window;
    this.baseRevision = baseRevision;
    this.violations = violations;
    highestRevision = baseRevision;
    settledRevision = baseRevision;
    series = new Series(window);
    shedSeries = new Series(window);
  }

  /** Call before the commits leave. */
  public synchronized void onSent(int count) {
    if (unanswered() == 0) {
      waitingSinceNanos = Clock.nanos();
    }
    sent += count;
  }

  public synchronized void onAccepted(
      long number, long dueNanos, boolean hot, long revision, long nanos) {
    onAnswer(number, dueNanos, nanos);
    if (revision <= baseRevision || dueAt(revision) != UNKNOWN) {
      violations.add(
          "commit %d was acknowledged at revision %d, which an earlier commit had: that one is lost"
              .formatted(number, revision));
      return;
    }
    long offset = revision - baseRevision;
    while (duePages.size() <= offset >> PAGE_BITS) {
      duePages.add(new long[2 << PAGE_BITS]);
    }
    duePages.get((int) (offset >> PAGE_BITS))[slot(offset)] = dueNanos;
    duePages.get((int) (offset >> PAGE_BITS))[slot(offset) + 1] = nanos;
    accepted++;
    highestRevision = Math.max(highestRevision, revision);
    if (hot) {
      hotRevisions.add(revision);
    }
  }

  public synchronized void onRefused(long number, long dueNanos, long nanos) {
    onAnswer(number, dueNanos, nanos);
    if (dueNanos >= window.from()) {
      refusedInWindow++;
    }
  }

  /** It was refused as {@code overloaded}, and given up. It counts in no other figure. */
  public synchronized void onShed(long number, long dueNanos, long nanos) {
    answered.set(Math.toIntExact(number));
    answers++;
    if (dueNanos >= window.from()) {
      shedLatencies.record(nanos - dueNanos);
      shedSeries.at(dueNanos).events++;
    }
  }

  /** A writer's node stopped serving it. */
  public synchronized void onDropped(long nanos, String reason) {
    drops.put(nanos, reason);
  }

  private void onAnswer(long number, long dueNanos, long nanos) {
    answered.set(Math.toIntExact(number));
    answers++;
    if (window.contains(nanos)) {
      series.at(nanos).events++;
    }
    if (dueNanos >= window.from()) {
      latencies.record(nanos - dueNanos);
      series.at(dueNanos).latencies.record(nanos - dueNanos);
      if (nanos - GRACE_NANOS <= window.to()) {
        answersInTime++;
      }
      promptAnswers += nanos - dueNanos <= Clock.NANOS_PER_SECOND ? 1 : 0;
      longestGapNanos = Math.max(longestGapNanos, nanos - waitingSinceNanos);
    }
    waitingSinceNanos = Math.max(waitingSinceNanos, nanos);
  }

  public synchronized long unanswered() {
    return sent - answers;
  }

  public synchronized long sent() {
    return sent;
  }

  public synchronized long highestRevision() {
    return highestRevision;
  }

  /**
   * A revision up to which the ledger is complete, and which the caller may then look up. A push
   * often arrives before its commit's answer, and some revisions are not the traffic's at all.
   */
  synchronized long settledRevision() {
    marks.add(new Mark(highestRevision, sent));
    lowestUnanswered = answered.nextClearBit(lowestUnanswered);
    while (!marks.isEmpty() && marks.getFirst().sent <= lowestUnanswered) {
      settledRevision = marks.removeFirst().revision;
    }
    return settledRevision;
  }

  /** The due time of the traffic's first commit in a span of revisions, or {@link #UNKNOWN}. */
  long firstDueIn(long first, long last) {
    return firstTimeIn(first, last, 0);
  }

  /** The same for the time of its acknowledgement. */
  long firstAckIn(long first, long last) {
    return firstTimeIn(first, last, 1);
  }

  private long firstTimeIn(long first, long last, int column) {
    for (long revision = Math.max(first, baseRevision + 1); revision <= last; revision++) {
      long nanos = timeAt(revision, column);
      if (nanos != UNKNOWN) {
        return nanos;
      }
    }
    return UNKNOWN;
  }

  long dueAt(long revision) {
    return timeAt(revision, 0);
  }

  private long timeAt(long revision, int column) {
    long offset = revision - baseRevision;
    long page = offset >> PAGE_BITS;
    return page < duePages.size() ? duePages.get((int) page)[slot(offset) + column] : UNKNOWN;
  }

  private static int slot(long offset) {
    return 2 * (int) (offset & ((1 << PAGE_BITS) - 1));
  }

  NavigableSet<Long> hotRevisions() {
    return hotRevisions;
  }

  /** The figures of a run that has ended. */
  record Totals(
      long answersInTime,
      long promptAnswers,
      long refused,
      long otherRevisions,
      Latencies.Summary latencies,
      long longestGapNanos,
      Map<Long, String> drops,
      Series series,
      Latencies.Summary shedLatencies,
      Series shedSeries) {}

  synchronized Totals totals() {
    return new Totals(
        answersInTime,
        promptAnswers,
        refusedInWindow,
        highestRevision - baseRevision - accepted,
        latencies.summary(),
        longestGapNanos,
        new TreeMap<>(drops),
        series,
        shedLatencies.summary(),
        shedSeries);
  }
}
