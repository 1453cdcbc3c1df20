package dev.abreast.client;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Failure;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import java.util.concurrent.CompletableFuture;

/** An operation with many answers. Each attempt has a new id, so late ones are never mixed in. */
abstract sealed class Subscription extends Operation permits Watch, FeedCursor {
  final CompletableFuture<Void> ended = new CompletableFuture<>();

  /** Set by any thread, so that a listener hears nothing after its own call to close. */
  private volatile boolean closing;

  /** Whether its owner is ending it, and needs no error. */
  private volatile boolean stopped;

  private boolean served;

  Subscription(Session session, boolean hasQueries) {
    super(session, hasQueries);
  }

  /** The request that starts or resumes it. */
  abstract Request request(long id);

  /** The attempt is over. */
  abstract void onInterrupted(String reason);

  /** Whether a node has accepted the current attempt. */
  boolean isServed() {
    return served;
  }

  void markServed() {
    served = true;
    failures = 0;
    session.link.confirmWorking();
  }

  @Override
  void start() {
    Request request = request(session.newId());
    session.attempt(this, request.id(), RequestJson.encode(request));
  }

  @Override
  void onRefused(Failure failure) {
    onDisconnected(failure.message());
  }

  @Override
  void onDisconnected(String reason) {
    served = false;
    onInterrupted(reason);
  }

  @Override
  void onFailed(Failure failure) {
    onDisconnected(failure.message());
    if (stopped) {
      ended.complete(null);
    } else {
      ended.completeExceptionally(new AbreastException(failure));
    }
  }

  /** Ends it at the caller's wish. Any thread may call this. */
  void close(Failure reason) {
    stop();
    closing = true;
    session.submit(
        () -> {
          session.unsubscribe(this);
          session.fail(this, reason);
        },
        () -> {});
  }

  void stop() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  boolean isClosing() {
    return closing;
  }
}
