package dev.abreast.client;

import dev.abreast.model.Failure;
import dev.abreast.protocol.Response;
import org.jspecify.annotations.Nullable;

/** Work that outlives a connection. Its session calls it, on the client's thread. */
abstract sealed class Operation permits Call, Subscription {
  final Session session;

  /** The id of the attempt that is under way. */
  long id;

  /** Refusals since the last progress. */
  int failures;

  /** Starts the next attempt, while it waits for that. */
  Environment.@Nullable Timer retry;

  /** Whether it makes no attempts for now. */
  boolean paused;

  /** Present if it has a node evaluate queries. */
  final @Nullable QueryQuarantine quarantine;

  Operation(Session session, boolean hasQueries) {
    this.session = session;
    quarantine = hasQueries ? new QueryQuarantine(session.environment) : null;
  }

  /** The node is done evaluating its queries. */
  void markAnswered() {
    if (quarantine != null) {
      quarantine.onAnswered();
    }
  }

  /** The node has been given queries to evaluate. */
  void markWorking() {
    if (quarantine != null) {
      quarantine.onStarted();
    }
  }

  /** The one that may be waiting for this one to be sent. */
  @Nullable Operation next() {
    return null;
  }

  void cancelRetry() {
    if (retry != null) {
      retry.cancel();
      retry = null;
    }
  }

  /** Makes an attempt on the current connection, unless it fails or must wait its turn. */
  abstract void start();

  /** Takes an answer to the current attempt, other than a refusal that ends the attempt. */
  abstract void receive(Response response);

  /** The current attempt was refused, and a later one may succeed. */
  abstract void onRefused(Failure failure);

  /** The connection is gone, and any attempt on it too. */
  abstract void onDisconnected(String reason);

  /** Tells the caller that the operation has failed. Its session has already forgotten it. */
  abstract void onFailed(Failure failure);
}
