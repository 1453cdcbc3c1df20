package dev.abreast.live.upkeep;

import dev.abreast.live.route.Frontier;
import dev.abreast.live.terms.LiveOptions;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The work that is too much for one turn. A <b>burst</b> is the many views or groups that one cause
 * has woken: a revision, a shared part or a shared view. The coordinator takes a slice of that work
 * in each turn, so later commits, and the groups that a burst leaves alone, do not wait for it.
 *
 * <p>Small jobs pass large ones, but only so many may, so a large one ends too. Coordinator only.
 */
final class Bursts {
  /** Later work may pass a job until it is this many times the job's size, less one. */
  private static final int MOST_PASSING = 4;

  /** A burst is bulk if it is this many times what the coordinator would do itself. */
  private static final int BULK_BATCHES = 24;

  /** The advances of heavy clients wait as if they were this many times as many. */
  private static final int HEAVY_WEIGHT = 16;

  private record Burst<T>(
      Urgency urgency, long serial, List<T> items, int from, Consumer<List<T>> release) {}

  /**
   * What has woken many views. They wait in several lists, by their kinds, and all of those take
   * the urgency of the whole.
   */
  final class Cause {
    int views;
    private @Nullable Urgency urgency;

    /** All its views must have been counted. */
    Urgency urgency() {
      urgency = urgency == null ? rankBurst(views) : urgency;
      return urgency;
    }
  }

  /** So many views or groups of one cause are no burst. */
  final int few;

  private final LiveOptions.Pacing pacing;
  private final Frontier frontier;

  private final Queue<Burst<?>> waiting =
      new PriorityQueue<>(
          Comparator.<Burst<?>>comparingLong(burst -> burst.urgency.rank())
              .thenComparingLong(Burst::serial));
  private long ranked;
  private long serials;

  Bursts(LiveOptions.Pacing pacing, Frontier frontier) {
    this.pacing = pacing;
    this.frontier = frontier;
    few = Math.clamp(pacing.batchWork() / Scheduler.WORK_TO_START / 2, 1, Integer.MAX_VALUE);
  }

  /** Gives a job that is due at once its place after those that have come so far. */
  Urgency rankPrompt(int size) {
    return rank(size, 1, Urgency.Kind.PROMPT);
  }

  Urgency rankBurst(int size) {
    boolean isHuge = (long) size * Scheduler.WORK_TO_START > BULK_BATCHES * pacing.batchWork();
    // A node that is far behind has only huge batches, and would starve all its views.
    boolean isBehind =
        frontier.revision() - frontier.previous.revision() > pacing.mergedRevisions();
    return rank(size, 1, isHuge && !isBehind ? Urgency.Kind.BULK : Urgency.Kind.BURST);
  }

  /** For the views of clients that have lately cost most. */
  Urgency rankHeavy(int size) {
    return rank(size, HEAVY_WEIGHT, Urgency.Kind.BULK);
  }

  /** For some more work that a burst has led to. */
  Urgency rankAgain(Urgency burst, int size) {
    return burst.kind() == Urgency.Kind.BULK ? rankHeavy(size) : rankBurst(size);
  }

  /** For a view that so many groups and views wait for. It passes a few others for each of them. */
  Urgency rankShared(Urgency job, int users) {
    return users <= few
        ? job
        : new Urgency(Math.min(job.rank(), ranked) - (long) MOST_PASSING * users, job.kind());
  }

  private Urgency rank(int size, int weight, Urgency.Kind kind) {
    var urgency = new Urgency(ranked + (long) MOST_PASSING * weight * size, kind);
    ranked += size;
    return urgency;
  }

  /**
   * Adds a burst, or a later step of one. Its items go to {@code release} a few at a time, as their
   * turn comes.
   */
  <T> void add(Urgency urgency, List<T> items, Consumer<List<T>> release) {
    waiting.add(new Burst<>(urgency, serials++, items, 0, release));
  }

  /** That of the burst whose turn it is, if any waits. */
  @Nullable Urgency next() {
    Burst<?> first = waiting.peek();
    return first == null ? null : first.urgency;
  }

  /** Releases the next few items of that burst, and returns how many. */
  int releaseSome() {
    Burst<?> first = waiting.remove();
    Burst<?> second = waiting.peek();
    // A burst takes turns with its own later steps, so that its first pushes go out early.
    boolean isLaterStep = second != null && second.urgency.equals(first.urgency);
    return (isLaterStep ? releaseSome(waiting.remove()) : 0) + releaseSome(first);
  }

  private <T> int releaseSome(Burst<T> burst) {
    int to = Math.min(burst.items.size(), burst.from + pacing.chunkViews());
    burst.release.accept(burst.items.subList(burst.from, to));
    if (to < burst.items.size()) {
      waiting.add(new Burst<>(burst.urgency, burst.serial, burst.items, to, burst.release));
    }
    return to - burst.from;
  }
}
