package dev.abreast.server.port;

import dev.abreast.live.budget.Account;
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
import org.jspecify.annotations.Nullable;

/**
 * Counts a node's open connections. One that has not yet been admitted is a stranger: it does not
 * make the node full, and gives up its file descriptor to a newer connection when there are no
 * more. So idle strangers can't keep out a client that has a token. Nor can one console's subject.
 * Safe for any thread.
 */
final class ConnectionCounts {
  private static final long RETRY_MILLIS = 1000;

  private static final class Share {
    final Account account = new Account();
    int connections;
  }

  private final int capacity;
  private final SequencedSet<Channel> strangers = new LinkedHashSet<>();
  private final int subjectCapacity;

  /** The subject of each console's connection, and what those of one subject share. */
  private final Map<Channel, String> subjects = new HashMap<>();

  private final Map<String, Share> shares = new HashMap<>();
  private int open;

  ConnectionCounts(int capacity, int subjectCapacity) {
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
   * Takes a connection's newest token, and gives the account of its subject if it is a console's.
   * Other roles often share one token among many screens, so each connection has its own.
   *
   * @throws AbreastException {@code overloaded} if it is a console's, whose subject has no room
   */
  synchronized @Nullable Account admit(Channel channel, Grant grant) {
    boolean isConsole = grant.role() == Role.CONSOLE && channel.isOpen();
    Share share = isConsole ? shares.computeIfAbsent(grant.subject(), _ -> new Share()) : null;
    if (share == null || !grant.subject().equals(subjects.get(channel))) {
      leaveSubject(channel);
    }
    if (share != null && !subjects.containsKey(channel)) {
      if (share.connections >= subjectCapacity) {
        String problem =
            "this token's subject has its limit of %d connections to this node; give each user a sub of their own"
                .formatted(subjectCapacity);
        throw new AbreastException(
            new Failure(ErrorCode.OVERLOADED, problem).retryAfter(RETRY_MILLIS));
      }
      subjects.put(channel, grant.subject());
      share.connections++;
    }
    strangers.remove(channel);
    MessageMemory.assign(channel, grant);
    return share == null ? null : share.account;
  }

  /** The account of a console's subject that has a connection, or else a new one. */
  synchronized Account accountOf(Grant grant) {
    Share share = grant.role() == Role.CONSOLE ? shares.get(grant.subject()) : null;
    return share == null ? new Account() : share.account;
  }

  private void leaveSubject(Channel channel) {
    String subject = subjects.remove(channel);
    if (subject != null) {
      shares.computeIfPresent(subject, (_, share) -> --share.connections == 0 ? null : share);
    }
  }

  int capacity() {
    return capacity;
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
