package dev.abreast.replication.feed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * This node's own fresh reads. Each gets the leader's revision only once this node's history is
 * known to pass through it.
 */
final class FreshReads {
  /** Past this many, a node is too far behind for another to be worth holding. */
  private static final int MAX_WAITING = 1 << 16;

  private record Read(long revision, long deadlineNanos, LongConsumer answer) {}

  private final Feed feed;

  /** In the order of the leader's answers, and so of their revisions. */
  private final ArrayDeque<Read> waiting = new ArrayDeque<>();

  private boolean stopped;

  FreshReads(Feed feed) {
    this.feed = feed;
  }

  /** Answers with a revision, {@link Feed#UNCONFIRMED} or {@link Feed#BEHIND}. */
  void confirm(long waitNanos, LongConsumer answer) {
    if (stopped) {
      answer.accept(Feed.UNCONFIRMED);
      return;
    }
    long askedNanos = feed.environment.nanoTime();
    feed.freshness.ask(
        true,
        leader -> {
          long now = feed.environment.nanoTime();
          if (leader != null && waiting.size() < MAX_WAITING) {
            waiting.add(new Read(leader.revision(), now + waitNanos, answer));
            release();
          } else if (leader == null && !feed.wasLeaderBusy()) {
            answer.accept(Feed.UNCONFIRMED);
          } else if (leader == null && now - askedNanos < waitNanos) {
            confirm(waitNanos - (now - askedNanos), answer);
          } else {
            answer.accept(Feed.BEHIND);
          }
        });
  }

  /** More of the history may have been checked. */
  void release() {
    while (!waiting.isEmpty()
        && waiting.getFirst().revision() <= feed.freshness.checkedRevision()) {
      Read read = waiting.remove();
      read.answer().accept(read.revision());
    }
  }

  void onTick() {
    release();
    long now = feed.environment.nanoTime();
    boolean hopeless = stopped || feed.freshness.distrust() != null;
    List<Read> late = new ArrayList<>();
    waiting.removeIf(read -> (hopeless || now - read.deadlineNanos() >= 0) && late.add(read));
    late.forEach(read -> read.answer().accept(Feed.BEHIND));
  }

  void stop() {
    stopped = true;
    onTick();
  }

  int waiting() {
    return waiting.size();
  }
}
