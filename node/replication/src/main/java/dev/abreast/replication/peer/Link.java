package dev.abreast.replication.peer;

import org.jspecify.annotations.Nullable;

/** One connection to another node. Any thread may call it, and no call blocks. */
public interface Link {
  /** The longest message. */
  int MAX_MESSAGE_BYTES = 512 << 20;

  /** A message of this length is read only if its listener has room for it. */
  int LONG_MESSAGE_BYTES = 1 << 20;

  /** How much is kept of one that is not read. */
  int KEPT_BYTES = 32;

  /**
   * A link with this much still unsent when another message is added is closed. That is a last
   * resort: whoever sends in bulk keeps to a share of the heap.
   */
  long MAX_QUEUED_BYTES = 256L << 20;

  /**
   * Sends the parts, joined, as one message, which arrives after this thread's earlier ones or not
   * at all. Messages wait until the link is open, and are dropped once it is closed. The caller
   * must not change the arrays afterwards.
   */
  void send(byte[]... parts);

  /**
   * The same, for a sender that bounds what it has waiting here. {@code gone} runs on the network's
   * thread, never inside this call, once the socket has taken the message or it has been dropped.
   */
  void send(byte[][] parts, Runnable gone);

  /** The length of a message with these parts. */
  static long length(byte[][] parts) {
    long length = 0;
    for (byte[] part : parts) {
      length += part.length;
    }
    return length;
  }

  /** Whether both ends have proved themselves, and the link has not closed since. */
  boolean isOpen();

  /** The bytes read so far, which grow while a long message is still on its way. */
  long receivedBytes();

  /** The cluster id that the other end had when the link opened, or null if it had none yet. */
  @Nullable String remoteClusterId();

  /** Whether the link was closed because the other end belongs to another cluster. */
  default boolean isForeign() {
    return false;
  }

  /** Closes the link after what the socket can take at once. The listener hears of it later. */
  void close();

  /** Hears of a link's events, on the network's thread, never from inside a call to the link. */
  interface Listener {
    /** Both ends have proved themselves. */
    default void onOpen(Link link) {}

    /** The next message, in an array that the listener may keep. */
    void onMessage(Link link, byte[] message);

    /** Whether to read a long message that has begun to arrive. It is the next event either way. */
    default boolean reserve(int bytes) {
      return true;
    }

    /** The first few bytes of a message for which there was no room. */
    default void onSkipped(byte[] start) {}

    /** The last event, which a dial that never opened gets too. */
    void onClose(Link link, String reason);
  }
}
