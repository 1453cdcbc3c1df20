package dev.abreast.client;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Failure;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** An operation with many answers. Each attempt has a new id, so late ones are never mixed in. */
abstract sealed class Subscription extends Operation permits Watch, FeedCursor {
  private static final System.Logger LOG = System.getLogger(Client.class.getName());

  final CompletableFuture<Void> ended = new CompletableFuture<>();

  /** Set by any thread, so that a listener hears nothing after its own call to close. */
  private volatile boolean closing;

  private boolean served;

  Subscription(Session session) {
    super(session);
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
    if (closing || failure.equals(Session.CLOSED)) {
      ended.complete(null);
    } else {
      ended.completeExceptionally(new AbreastException(failure));
    }
  }

  /** Ends it at the caller's wish. Any thread may call this. */
  void close(Failure reason) {
    closing = true;
    session.submit(
        () -> {
          if (session.isAttempting(this)) {
            session.send(new Request.Unsubscribe(id));
          }
          session.fail(this, reason);
        },
        () -> {});
  }

  /** Calls the caller's code, whose faults must not break the client's state. */
  <T> void tell(Consumer<T> listener, T event) {
    if (closing) {
      return;
    }
    try {
      listener.accept(event);
    } catch (RuntimeException e) {
      onListenerFailed(e);
    }
  }

  void onListenerFailed(RuntimeException error) {
    LOG.log(System.Logger.Level.ERROR, "a listener threw an exception", error);
  }
}
