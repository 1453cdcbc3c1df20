package dev.abreast.client;

import java.net.URI;
import java.util.random.RandomGenerator;

/**
 * The outside world, as a client sees it. Tasks, timers and socket events all run on one thread,
 * one at a time, and never inside the call that caused them.
 */
public interface Environment {
  /** Queues a task. Any thread may call this; tasks run in order. */
  void execute(Runnable task);

  /** Runs a task later, unless it is cancelled first. */
  Timer schedule(long delayMillis, Runnable task);

  /**
   * Starts to open a WebSocket to the node at this {@code http} or {@code https} URL, keeping its
   * query.
   */
  Socket open(URI node, SocketListener listener);

  /** A clock that never jumps, for measuring durations. */
  long monotonicMillis();

  /** The time of day, for the expiry of tokens. */
  long unixMillis();

  /** Also names writers, so two clients must never draw the same sequence. */
  RandomGenerator random();

  /** A task that waits for its time. */
  interface Timer {
    /** Stands in where no task waits. */
    Timer NONE = () -> {};

    void cancel();
  }

  /** One WebSocket. */
  interface Socket {
    /** Queues a text message, given as UTF-8. Called only after {@link SocketListener#onOpen}. */
    void send(byte[] message);

    /** Closes at once, open or not. Events that are already queued may still arrive. */
    void close();
  }

  /** The events of one socket. */
  interface SocketListener {
    void onOpen();

    /** A part of a long message has arrived, so the connection is not silent. */
    void onProgress();

    /** The next message may have waited this long, over a second, for the client to read it. */
    default void onBacklog(long millis) {}

    void onMessage(byte[] message);

    /** The socket has closed, or failed to open. */
    void onClose(String reason);

    /** The socket has closed with the code of a node that is shutting down. */
    default void onDrain() {
      onClose("is draining");
    }
  }
}
