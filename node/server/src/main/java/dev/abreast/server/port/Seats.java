package dev.abreast.server.port;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Counts a node's open connections. One that has not yet been admitted is a stranger: it does not
 * make the node full, and gives up its file descriptor to a newer connection when there are no
 * more. So idle strangers can't keep out a client that has a token. Safe for any thread.
 */
final class Seats {
  private final int capacity;
  private final SequencedSet<Channel> strangers = new LinkedHashSet<>();
  private int open;

  Seats(int capacity) {
    this.capacity = capacity;
  }

  /**
   * Past {@code spare} more than the capacity, closes the oldest stranger, which may be this one.
   */
  void add(Channel channel, int spare) {
    Channel evicted;
    synchronized (this) {
      strangers.add(channel);
      evicted = ++open > capacity + spare ? strangers.removeFirst() : null;
    }
    var _ = channel.closeFuture().addListener(_ -> remove(channel));
    if (evicted != null) {
      var _ = evicted.close();
    }
  }

  synchronized void admit(Channel channel) {
    strangers.remove(channel);
  }

  synchronized int open() {
    return open;
  }

  synchronized boolean isFull() {
    return open - strangers.size() > capacity;
  }

  private synchronized void remove(Channel channel) {
    strangers.remove(channel);
    open--;
  }
}
