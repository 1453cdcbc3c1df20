package dev.abreast.replication.feed;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.Link;
import dev.abreast.replication.peer.OutdatedPeer;
import java.nio.BufferUnderflowException;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A link that carries {@link Message}s, knows how long it has been silent, and can change hands.
 */
final class Connection implements Link.Listener {
  /** Whoever is using the connection. */
  interface Handler {
    void onMessage(Message message);

    /** As {@link Link.Listener#reserve}. Only a {@link Message.Forward} may be passed over. */
    default boolean reserve(int bytes) {
      return true;
    }

    /** There was no room for so many forwarded commits. */
    default void onSkipped(long id, int commits) {}

    /** The last event, whichever end closed it. */
    void onClose(String reason);
  }

  private final Environment environment;
  private final Link link;
  private @Nullable Handler handler;
  private long bytesHeard;
  private long heardNanos;
  private long sentNanos;
  private boolean isOutdated;

  private Connection(Environment environment, Function<Link.Listener, Link> opener) {
    this.environment = environment;
    heardNanos = environment.nanoTime();
    sentNanos = heardNanos;
    link = opener.apply(this);
  }

  static Connection dial(Environment environment, Address node) {
    return new Connection(environment, listener -> environment.dial(node, listener));
  }

  static Connection accepted(Environment environment, Link link) {
    return new Connection(environment, _ -> link);
  }

  void handWith(Handler next) {
    handler = next;
  }

  void send(Message message) {
    send(MessageWriter.encode(message));
  }

  /** Sends a message that has been encoded once for several links. */
  void send(byte[][] parts) {
    sentNanos = environment.nanoTime();
    link.send(parts);
  }

  /**
   * The same for bulk, whose sender keeps count. {@code tally} is given the message's length now,
   * and its negative once the message has left the link or been dropped.
   */
  void send(Message message, LongConsumer tally) {
    send(MessageWriter.encode(message), tally);
  }

  void send(byte[][] parts, LongConsumer tally) {
    sentNanos = environment.nanoTime();
    long bytes = Link.length(parts);
    tally.accept(bytes);
    link.send(parts, () -> tally.accept(-bytes));
  }

  long receivedBytes() {
    return link.receivedBytes();
  }

  /** Closes it, and tells the handler before returning. */
  void close(String reason) {
    link.close();
    onClose(link, reason);
  }

  /** How long nothing has arrived, not even part of a message. */
  long silenceNanos() {
    if (link.receivedBytes() != bytesHeard) {
      heard();
    }
    return environment.nanoTime() - heardNanos;
  }

  long nanosSinceSend() {
    return environment.nanoTime() - sentNanos;
  }

  /** The other end's cluster, unless it had none yet when the link opened. */
  @Nullable String clusterId() {
    return link.remoteClusterId();
  }

  /** Whether the link was refused because the other end belongs to another cluster. */
  boolean isForeign() {
    return link.isForeign();
  }

  @Override
  public void onMessage(Link from, byte[] message) {
    if (handler != null) {
      heard();
      handler.onMessage(decode(message));
    }
  }

  /** The link logs what this throws, and closes with it as the reason. */
  private Message decode(byte[] message) {
    try {
      return MessageReader.decode(message);
    } catch (BufferUnderflowException _) {
      isOutdated = true;
      throw new OutdatedPeer();
    }
  }

  /** Whether the link has failed because the other end is an {@link OutdatedPeer}. */
  boolean isOutdated() {
    return isOutdated;
  }

  @Override
  public boolean reserve(int bytes) {
    return handler != null && handler.reserve(bytes);
  }

  @Override
  public void onSkipped(byte[] start) {
    if (handler != null) {
      heard();
      MessageReader.decodeStartOfForward(start, handler::onSkipped);
    }
  }

  @Override
  public void onClose(Link from, String reason) {
    Handler last = handler;
    handler = null;
    if (last != null) {
      last.onClose(reason);
    }
  }

  private void heard() {
    bytesHeard = link.receivedBytes();
    heardNanos = environment.nanoTime();
  }
}
