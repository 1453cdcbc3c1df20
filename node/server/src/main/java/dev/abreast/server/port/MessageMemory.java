package dev.abreast.server.port;

import dev.abreast.live.budget.Shares;
import dev.abreast.server.access.Grant;
import dev.abreast.server.access.Role;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all of a node's connections may hold in large messages, in one direction. While
 * it is short, a connection that has kept its share for long is closed, so stalled clients can't
 * keep it from the others. The connections of one console's subject count as one client, which must
 * leave room for others. Safe for any thread.
 */
final class MessageMemory {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final AttributeKey<String> SUBJECT = AttributeKey.valueOf("subject");

  /** What one message holds. */
  final class Share {
    private final Channel channel;
    private final @Nullable String subject;
    private final long bytes;
    private final long sinceNanos = System.nanoTime();
    private boolean evicted;

    private Share(Channel channel, @Nullable String subject, long bytes) {
      this.subject = subject;
      this.channel = channel;
      this.bytes = bytes;
    }

    void release() {
      synchronized (MessageMemory.this) {
        if (shares.remove(this)) {
          count(subject, -bytes);
        }
      }
    }
  }

  private final long capacityBytes;
  private final SequencedSet<Share> shares = new LinkedHashSet<>();
  private final Map<String, Long> bytesBySubject = new HashMap<>();
  private long usedBytes;

  MessageMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Says whose a connection's messages are from now on. */
  static void assign(Channel channel, Grant grant) {
    channel.attr(SUBJECT).set(grant.role() == Role.CONSOLE ? grant.subject() : null);
  }

  /** Returns null if there is no room now. A message alone always fits. */
  synchronized @Nullable Share tryTake(Channel channel, long bytes) {
    if (!shares.isEmpty() && usedBytes + bytes > capacityBytes) {
      evictOverdue(_ -> true);
      return null;
    }
    String subject = channel.attr(SUBJECT).get();
    long held = bytesBySubject.getOrDefault(subject, 0L);
    if (held > 0 && !Shares.allows(held + bytes, capacityBytes - usedBytes - bytes)) {
      evictOverdue(share -> Objects.equals(share.subject, subject));
      return null;
    }
    Share share = new Share(channel, subject, bytes);
    shares.add(share);
    count(subject, bytes);
    return share;
  }

  private void count(@Nullable String subject, long bytes) {
    usedBytes += bytes;
    if (subject != null) {
      bytesBySubject.merge(subject, bytes, (a, b) -> a + b == 0 ? null : a + b);
    }
  }

  synchronized long usedBytes() {
    return usedBytes;
  }

  private void evictOverdue(Predicate<Share> isInTheWay) {
    long now = System.nanoTime();
    for (Share share : shares) {
      if (now - share.sinceNanos < TIMEOUT_NANOS) {
        return;
      } else if (!share.evicted && isInTheWay.test(share)) {
        share.evicted = true;
        // Later, since closing releases shares.
        share
            .channel
            .eventLoop()
            .execute(() -> {
              var _ = share.channel.close();
            });
      }
    }
  }
}
