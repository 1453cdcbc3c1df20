package dev.abreast.server.port;

import dev.abreast.graph.decide.Sequencer;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Sends a commit with queries again while the log asks it to wait: for an index, for its share of
 * the log's time, or for the leader's views. Its client then needs to know nothing of that.
 */
final class CommitRetry {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long LONGEST_PAUSE_MILLIS = 200;

  private final Backend backend;
  private final byte[] commit;
  private final int lane;
  private final Executor thread;
  private final BooleanSupplier isInOrder;
  private final Consumer<Outcome> answer;
  private final long sinceNanos = System.nanoTime();

  /**
   * All runs on {@code thread}.
   *
   * @param isInOrder whether it would still land before all that its connection has sent since.
   *     With {@code follows} the log sees to that, but only among one writer's commits
   */
  CommitRetry(
      Backend backend,
      byte[] commit,
      int lane,
      Executor thread,
      BooleanSupplier isInOrder,
      Consumer<Outcome> answer) {
    this.backend = backend;
    this.commit = commit;
    this.lane = lane;
    this.thread = thread;
    this.isInOrder = isInOrder;
    this.answer = answer;
  }

  void send() {
    backend.commit(commit, lane, outcome -> thread.execute(() -> onOutcome(outcome)));
  }

  private void onOutcome(Outcome outcome) {
    long waitedNanos = System.nanoTime() - sinceNanos;
    if (outcome instanceof Failure failure
        && failure.code() == ErrorCode.OVERLOADED
        && !failure.equals(Backend.LEVEL_UNKNOWN)
        && !failure.equals(Sequencer.TOO_MANY)
        && waitedNanos < TIMEOUT_NANOS
        && isInOrder.getAsBoolean()) {
      long pauseMillis =
          Math.max(failure.retryAfterMillis(), TimeUnit.NANOSECONDS.toMillis(waitedNanos) / 4);
      CompletableFuture.delayedExecutor(
              Math.min(pauseMillis, LONGEST_PAUSE_MILLIS), TimeUnit.MILLISECONDS, thread)
          .execute(() -> {
            if (isInOrder.getAsBoolean()) {
              send();
            } else {
              answer.accept(outcome);
            }
          });
    } else {
      answer.accept(outcome);
    }
  }
}
