package dev.abreast.server.port;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all of a node's connections may hold in large messages, in one direction. While
 * it is short, a connection that has kept its share for long is closed, so stalled clients can't
 * keep it from the others. Safe for any thread.
 */
final class MessageMemory {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** What one message holds. */
  final class Share {
    private final Channel channel;
    private final long bytes;
    private final long sinceNanos = System.nanoTime();
    private boolean evicted;

    private Share(Channel channel, long bytes) {
      this.channel = channel;
      this.bytes = bytes;
    }

    void release() {
      synchronized (MessageMemory.this) {
        if (shares.remove(this)) {
          usedBytes -= bytes;
        }
      }
    }
  }

  private final long capacityBytes;
  private final SequencedSet<Share> shares = new LinkedHashSet<>();
  private long usedBytes;

  MessageMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns null if there is no room now. A message alone always fits. */
  synchronized @Nullable Share tryTake(Channel channel, long bytes) {
    if (!shares.isEmpty() && usedBytes + bytes > capacityBytes) {
      evictOverdue();
      return null;
    }
    Share share = new Share(channel, bytes);
    shares.add(share);
    usedBytes += bytes;
    return share;
  }

  synchronized long usedBytes() {
    return usedBytes;
  }

  private void evictOverdue() {
    long now = System.nanoTime();
    for (Share share : shares) {
      if (now - share.sinceNanos < TIMEOUT_NANOS) {
        return;
      } else if (!share.evicted) {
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
