package dev.abreast.client;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.util.function.Consumer;

/** The state behind a {@link ChangeFeed}: the last revision handed on. */
final class FeedCursor extends Subscription {
  private final Consumer<Response.Revision> listener;
  private long revision;

  FeedCursor(Session session, long after, Consumer<Response.Revision> listener) {
    super(session);
    this.listener = listener;
    revision = after;
  }

  @Override
  Request request(long id) {
    return new Request.Changes(id, revision);
  }

  @Override
  void receive(Response response) {
    markServed();
    if (response instanceof Response.Changed changed) {
      for (Response.Revision next : changed.revisions()) {
        if (next.revision() != revision + 1) {
          throw new ProtocolViolation(
              "the change feed went from revision " + revision + " to " + next.revision());
        }
        revision++;
        tell(listener, next);
      }
    }
  }

  @Override
  void onInterrupted(String reason) {}

  /** Going on would lose a revision that the consumer has not dealt with. */
  @Override
  void onListenerFailed(RuntimeException error) {
    ended.completeExceptionally(error);
    close();
  }

  void close() {
    close(new Failure(ErrorCode.UNAVAILABLE, "the change feed is closed"));
  }
}
