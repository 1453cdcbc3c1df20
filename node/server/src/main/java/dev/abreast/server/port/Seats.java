package dev.abreast.server.port;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.server.access.Grant;
import dev.abreast.server.access.Role;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Counts a node's open connections. One that has not yet been admitted is a stranger: it does not
 * make the node full, and gives up its file descriptor to a newer connection when there are no
 * more. So idle strangers can't keep out a client that has a token. Nor can one console's subject.
 * Safe for any thread.
 */
final class Seats {
  private static final long RETRY_MILLIS = 1000;

  private final int capacity;
  private final SequencedSet<Channel> strangers = new LinkedHashSet<>();
  private final int subjectCapacity;

  /** The subject of each console's connection, and how many connections each has. */
  private final Map<Channel, String> subjects = new HashMap<>();

  private final Map<String, Integer> counts = new HashMap<>();
  private int open;

  Seats(int capacity, int subjectCapacity) {
    this.subjectCapacity = subjectCapacity;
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

  /**
   * Takes a connection's newest token.
   *
   * @throws AbreastException {@code overloaded} if it is a console's, whose subject has no room
   */
  synchronized void admit(Channel channel, Grant grant) {
    leaveSubject(channel);
    if (grant.role() == Role.CONSOLE && channel.isOpen()) {
      if (counts.getOrDefault(grant.subject(), 0) >= subjectCapacity) {
        String problem =
            "this token's subject has its limit of %d connections to this node; give each user a sub of their own"
                .formatted(subjectCapacity);
        throw new AbreastException(
            new Failure(ErrorCode.OVERLOADED, problem).retryAfter(RETRY_MILLIS));
      }
      subjects.put(channel, grant.subject());
      counts.merge(grant.subject(), 1, Integer::sum);
    }
    strangers.remove(channel);
  }

  private void leaveSubject(Channel channel) {
    String subject = subjects.remove(channel);
    if (subject != null) {
      counts.computeIfPresent(subject, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  synchronized int open() {
    return open;
  }

  synchronized boolean isFull() {
    return open - strangers.size() > capacity;
  }

  private synchronized void remove(Channel channel) {
    strangers.remove(channel);
    leaveSubject(channel);
    open--;
  }
}
