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
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all of a node's connections may hold in large messages, in one direction. While
 * it is short, a connection that has kept its share for long must give it up or is closed, so
 * stalled clients can't keep it from the others. The connections of one console's subject count as
 * one client, which must leave room for others, and waits for its own unless they have stalled.
 * Safe for any thread.
 */
final class MessageMemory {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A request that can't go on without its share has this long, unless a much faster one waits. */
  private static final long LONG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final AttributeKey<String> SUBJECT = AttributeKey.valueOf("subject");

  /** The owner of a share that others need. It is asked on its channel's thread. */
  interface Holder {
    /** One that must be closed for its share. */
    Holder RIGID = new Holder() {};

    /** Releases the share if its message can go on without it, and says whether it did. */
    default boolean makeWay(Share share) {
      return false;
    }

    /** Ends the message, and says whether the connection may stay open for that. */
    default boolean refuseFor(Share share) {
      return false;
    }
  }

  /** What one message holds. */
  final class Share {
    private final Channel channel;
    private final @Nullable String subject;
    private final long bytes;
    private final long sinceNanos;
    private final Holder holder;
    private volatile long movedNanos;
    private final AtomicLong movedBytes = new AtomicLong();
    private volatile boolean isWhole;
    private volatile boolean isAsked;
    private boolean evicted;

    /** Only its channel's thread uses it. */
    private boolean hasMadeWay;

    private Share(Channel channel, @Nullable String subject, long bytes, Holder holder) {
      this.holder = holder;
      this.subject = subject;
      this.channel = channel;
      this.bytes = bytes;
      sinceNanos = nowNanos();
      movedNanos = sinceNanos;
    }

    /** More of its request has been read. */
    void noteProgress(long moreBytes) {
      movedBytes.addAndGet(moreBytes);
      movedNanos = nowNanos();
    }

    /** All of its request has been read, so the rest is up to the node. */
    void noteWhole() {
      isWhole = true;
    }

    private boolean hasStalled() {
      return !isWhole && nowNanos() - movedNanos >= TIMEOUT_NANOS;
    }

    /** Nothing is gained by ending one slow request for another. */
    private boolean yieldsTo(double bytesPerNano) {
      long heldNanos = nowNanos() - sinceNanos;
      return heldNanos >= LONG_TIMEOUT_NANOS || bytesPerNano * heldNanos > 2.0 * movedBytes.get();
    }

    /** Later, since releasing it changes the set of shares. */
    private void askToMakeWay() {
      if (!isAsked) {
        isAsked = true;
        channel
            .eventLoop()
            .execute(() -> {
              hasMadeWay = holder.makeWay(this);
              isAsked = hasMadeWay;
            });
      }
    }

    /** Later too, by when it may have made way. */
    private void evict() {
      evicted = true;
      channel
          .eventLoop()
          .execute(() -> {
            if (!hasMadeWay
                && (hasStalled() || !(holder.makeWay(this) || holder.refuseFor(this)))) {
              var _ = channel.close();
            }
          });
    }

    private long nowNanos() {
      return channel.eventLoop().ticker().nanoTime();
    }

    void release() {
      synchronized (MessageMemory.this) {
        if (shares.remove(this)) {
          count(this, -bytes);
        }
      }
    }
  }

  private final BufferAccount.Allowance allowance;
  private final SequencedSet<Share> shares = new LinkedHashSet<>();
  private final Map<String, Long> bytesBySubject = new HashMap<>();
  private final Map<Channel, Long> bytesByChannel = new HashMap<>();

  MessageMemory(BufferAccount.Allowance allowance) {
    this.allowance = allowance;
  }

  /** Says whose a connection's messages are from now on. */
  static void assign(Channel channel, Grant grant) {
    channel.attr(SUBJECT).set(grant.role() == Role.CONSOLE ? grant.subject() : null);
  }

  /** Returns null if there is no room now. A message alone always fits. */
  @Nullable Share tryTake(Channel channel, long bytes) {
    return tryTake(channel, bytes, Double.POSITIVE_INFINITY, Holder.RIGID);
  }

  /**
   * The same for a request that may be able to do without its share.
   *
   * @param bytesPerNano how fast it has come so far
   */
  synchronized @Nullable Share tryTake(
      Channel channel, long bytes, double bytesPerNano, Holder holder) {
    String subject = channel.attr(SUBJECT).get();
    long held = bytesBySubject.getOrDefault(subject, 0L);
    long left = allowance.limitBytes() - usedBytes() - bytes;
    if (!shares.isEmpty() && left < 0) {
      // A subject that is being served already disturbs nothing that still moves.
      overdue()
          .forEach(share -> {
            if (share.hasStalled() || (held == 0 && share.yieldsTo(bytesPerNano))) {
              share.evict();
            } else if (held == 0) {
              share.askToMakeWay();
            }
          });
      return null;
    }
    if (held > 0 && !Shares.allows(held + bytes, left)) {
      overdue()
          .filter(share -> Objects.equals(share.subject, subject) && share.hasStalled())
          .forEach(Share::evict);
      return null;
    }
    Share share = new Share(channel, subject, bytes, holder);
    shares.add(share);
    count(share, bytes);
    return share;
  }

  private void count(Share share, long bytes) {
    allowance.add(bytes);
    bytesByChannel.merge(share.channel, bytes, MessageMemory::sumUnlessZero);
    if (share.subject != null) {
      bytesBySubject.merge(share.subject, bytes, MessageMemory::sumUnlessZero);
    }
  }

  private static @Nullable Long sumUnlessZero(long a, long b) {
    return a + b == 0 ? null : a + b;
  }

  synchronized long heldBy(Channel channel) {
    return bytesByChannel.getOrDefault(channel, 0L);
  }

  long usedBytes() {
    return allowance.usedBytes();
  }

  private Stream<Share> overdue() {
    return shares.stream()
        .takeWhile(share -> share.nowNanos() - share.sinceNanos >= TIMEOUT_NANOS)
        .filter(share -> !share.evicted);
  }
}
