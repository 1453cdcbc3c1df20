package dev.abreast.server.port;

import dev.abreast.graph.Verdicts;
import dev.abreast.live.budget.Shares;
import dev.abreast.live.budget.Turns;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Limits;
import dev.abreast.model.Outcome;
import dev.abreast.replication.raft.CommitRoom;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one console's subject to a few commits in flight from this node. The leader has few places
 * for long guards, and can't tell whose they are. It also bounds the open commits of all subjects
 * together, by their size with names and policies put in. Safe for any thread.
 */
final class CommitQuota {
  static final int MOST_IN_FLIGHT = 8;

  /** So a subject has at most 8,192 open commits, as one connection has. */
  private static final int LEAST_BYTES = 4096;

  /** The leader keeps the views of a commit that was given up until they have been idle a while. */
  private static final long ABANDONED_MILLIS = 1000;

  private static final Failure TOO_MANY =
      new Failure(ErrorCode.OVERLOADED, "this token's subject has too many commits in progress")
          .retryAfter(100);

  private static final Failure NO_ROOM =
      new Failure(ErrorCode.OVERLOADED, "consoles have too many commits in progress on this node")
          .retryAfter(100);

  private final Turns<String> turns = new Turns<>(MOST_IN_FLIGHT);
  private final Map<String, Long> openBytes = new HashMap<>();
  private final long mostOpenBytes;
  private final long mostTotalBytes;
  private volatile long totalBytes;

  /** A subject gets half of the node's room, but at least one request's size, and one commit. */
  CommitQuota(CommitRoom room) {
    mostOpenBytes = Math.max(room.pendingBytes() / 2, Limits.REQUEST_BYTES);
    mostTotalBytes = Math.max(room.heapBytes() / 8, 3 * mostOpenBytes);
  }

  /**
   * Whether consoles that await an outcome should be read no further, so that their next commits
   * wait at the client and need not be refused. One subject alone can't bring this about.
   */
  boolean isCrowded() {
    return totalBytes > mostTotalBytes / 2;
  }

  /**
   * Sends a commit when it is its turn. Those of one subject that share a thread keep their order.
   *
   * @param thread runs a task later, and never inside the call
   * @param send sends it, and gives its outcome to the consumer
   */
  void send(
      String subject,
      int commitBytes,
      Executor thread,
      Consumer<Consumer<Outcome>> send,
      Consumer<Outcome> answer) {
    long bytes = Math.max(commitBytes, LEAST_BYTES);
    Failure refusal = take(subject, bytes);
    if (refusal != null) {
      thread.execute(() -> answer.accept(refusal));
      return;
    }
    Turns<String>.Turn turn = turns.newTurn(subject);
    Consumer<Outcome> end =
        outcome -> {
          count(subject, -bytes);
          if (Verdicts.NEEDED.equals(outcome)) {
            CompletableFuture.delayedExecutor(
                    ABANDONED_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(turn::end);
          } else {
            turn.end();
          }
          answer.accept(outcome);
        };
    turn.take(() -> thread.execute(() -> send.accept(end)));
  }

  /** Takes room for a commit, or says why there is none. A commit that is alone always fits. */
  private synchronized @Nullable Failure take(String subject, long bytes) {
    long held = openBytes.getOrDefault(subject, 0L);
    if (held > 0 && held + bytes > mostOpenBytes) {
      return TOO_MANY;
    }
    if (totalBytes > 0 && !Shares.allows(held, mostTotalBytes - totalBytes - bytes)) {
      return NO_ROOM;
    }
    count(subject, bytes);
    return null;
  }

  private synchronized void count(String subject, long change) {
    openBytes.merge(subject, change, (a, b) -> a + b == 0 ? null : a + b);
    totalBytes += change;
  }
}
