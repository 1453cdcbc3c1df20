package dev.abreast.faults.load;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.RetryKey;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends each commit until it has an outcome, for however long that takes: one commit of unknown
 * fate would leave every later revision unknown to the checker. Any thread may use it.
 */
final class Writer {
  final Client client;

  private final String name;
  private final Consumer<String> onGivenUp;
  private final AtomicLong nextSeq = new AtomicLong();
  private final AtomicInteger unanswered = new AtomicInteger();
  private final AtomicLong accepted = new AtomicLong();
  private final AtomicLong lastRevision = new AtomicLong();
  private volatile boolean stopped;

  /**
   * {@code onGivenUp} hears whenever the client library stops trying before there is an outcome.
   */
  Writer(Client client, String name, Consumer<String> onGivenUp) {
    this.client = client;
    this.name = name;
    this.onGivenUp = onGivenUp;
  }

  /** Gives a commit this writer's next retry key. */
  Commit name(Commit commit) {
    return commit.withRetryKey(new RetryKey(name, nextSeq.getAndIncrement()));
  }

  /** Completes once a named commit has an outcome, whichever that is. */
  CompletableFuture<Void> send(Commit commit) {
    unanswered.incrementAndGet();
    var answered = new CompletableFuture<Void>();
    attempt(commit, answered);
    return answered;
  }

  private void attempt(Commit commit, CompletableFuture<Void> answered) {
    var _ =
        client
            .commit(commit)
            .whenComplete((committed, error) -> settle(commit, answered, committed, error));
  }

  private void settle(
      Commit commit,
      CompletableFuture<Void> answered,
      @Nullable Committed committed,
      @Nullable Throwable error) {
    if (error != null
        && !stopped
        && error.getCause() instanceof AbreastException refusal
        && refusal.code().isTransient()) {
      onGivenUp.accept(refusal.failure().message());
      attempt(commit, answered);
      return;
    }
    if (committed != null) {
      accepted.incrementAndGet();
      lastRevision.accumulateAndGet(committed.revision(), Math::max);
    }
    unanswered.decrementAndGet();
    answered.complete(null);
  }

  int unanswered() {
    return unanswered.get();
  }

  long accepted() {
    return accepted.get();
  }

  long lastRevision() {
    return lastRevision.get();
  }

  /** Stops trying, before the client closes. */
  void stop() {
    stopped = true;
  }
}
