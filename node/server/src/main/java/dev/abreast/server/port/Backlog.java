package dev.abreast.server.port;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Counts one connection among the node's {@link Backlogs}: what its socket has not taken, and what
 * has been read of short requests and of a TLS record. It stands first in the pipeline, so it sees
 * every read and flush. A connection that keeps up holds nothing after those, and takes no lock.
 * Its socket thread owns it.
 */
final class Backlog extends ChannelDuplexHandler {
  /** Whatever is unsent beyond this is a large answer, which has a share of its own. */
  private static final long MOST_UNSENT_BYTES = 2L * Backend.LARGE_ANSWER_BYTES;

  private final Channel channel;
  private final Backlogs all;
  private final ReadControl readControl;
  private final @Nullable Tls tls;
  private final Executor thread;
  private long countedBytes;
  private long seenUnsentBytes;
  private boolean awaitsDrain;

  Backlog(
      Channel channel, Backlogs all, ReadControl readControl, @Nullable Tls tls, Executor thread) {
    this.tls = tls;
    this.channel = channel;
    this.all = all;
    this.readControl = readControl;
    this.thread = thread;
  }

  /** What the socket has yet to take. */
  static long unsentBytes(Channel channel) {
    ChannelOutboundBuffer held = channel.unsafe().outboundBuffer();
    return held == null || held.totalPendingWriteBytes() == 0
        ? 0
        : held.totalPendingWriteBytes() - held.currentProgress();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    context.fireChannelReadComplete();
    count();
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    context.flush();
    countUntilDrained(context);
  }

  /** The socket takes the rest with no flush, so an empty write behind it tells when. */
  private void countUntilDrained(ChannelHandlerContext context) {
    if (!awaitsDrain && unsentBytes(channel) > 0) {
      awaitsDrain = true;
      var _ =
          context
              .writeAndFlush(Unpooled.EMPTY_BUFFER)
              .addListener(_ ->
                  thread.execute(() -> {
                    awaitsDrain = false;
                    countUntilDrained(context);
                  }));
    }
    count();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    context.fireChannelInactive();
    count();
  }

  /** Closes the connection, unless it has moved since it was counted. Any thread may call this. */
  void giveWay(long bytesThen) {
    thread.execute(() -> {
      if (heldBytes() > 0 && heldBytes() == bytesThen && unsentBytes(channel) == seenUnsentBytes) {
        // From here, since TLS would keep the bytes for seconds to say goodbye.
        var _ = channel.pipeline().context(this).close();
      }
      count();
    });
  }

  private void count() {
    long bytes = heldBytes();
    if (bytes > 0 || countedBytes > 0) {
      countedBytes = bytes;
      seenUnsentBytes = unsentBytes(channel);
      all.count(this, bytes);
    }
  }

  private long heldBytes() {
    ChannelOutboundBuffer held = channel.unsafe().outboundBuffer();
    // A buffer is kept whole until all of it has been sent.
    return held == null
        ? 0
        : Math.min(held.totalPendingWriteBytes(), MOST_UNSENT_BYTES)
            + readControl.shortBytes()
            + (tls == null ? 0 : tls.heldBytes());
  }
}
