package dev.abreast.server.port;

import dev.abreast.live.terms.Refusals;
import dev.abreast.model.Failure;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.util.ReferenceCountUtil;
import org.jspecify.annotations.Nullable;

/**
 * Counts one connection among the node's {@link Backlogs}: what its socket has not taken, and what
 * has been read of short requests and of a TLS record. It stands first in the pipeline, so it sees
 * every read and flush. A connection that keeps up holds nothing after those, and takes no lock.
 * Its socket thread owns it.
 */
final class Backlog extends ChannelDuplexHandler {
  /** So much of what is unsent always counts. The rest does unless it has a share of its own. */
  private static final long SHORT_UNSENT_BYTES = 2L * Backend.LARGE_ANSWER_BYTES;

  private static final Failure NO_ROOM =
      Refusals.overloaded("too many requests are arriving at this node");

  private final Channel channel;
  private final Backlogs all;
  private final MessageMemory largeAnswers;
  private final ReadControl readControl;
  private final @Nullable Tls tls;
  private final SocketThread thread;
  private long countedBytes;
  private long seenUnsentBytes;
  private boolean awaitsDrain;

  Backlog(
      Channel channel,
      Backlogs all,
      MessageMemory largeAnswers,
      ReadControl readControl,
      @Nullable Tls tls,
      SocketThread thread) {
    this.tls = tls;
    this.channel = channel;
    this.all = all;
    this.largeAnswers = largeAnswers;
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

  /** What will be discarded is not decrypted, so that no part of a record is kept for it. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (readControl.isDiscarding()) {
      ReferenceCountUtil.release(message);
    } else {
      context.fireChannelRead(message);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    dropNeedlessRecord(context);
    context.fireChannelReadComplete();
    count();
    thread.runUrgentTasks();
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

  /** Ends the connection, unless it has moved since it was counted. Any thread may call this. */
  void giveWay(long bytesThen) {
    thread.executeUrgently(() -> {
      if (heldBytes() > 0 && heldBytes() == bytesThen && unsentBytes(channel) == seenUnsentBytes) {
        end(channel.pipeline().context(this));
      }
      count();
    });
  }

  /** It may be the node that has not read on, so a client that can be told why is told. */
  private void end(ChannelHandlerContext context) {
    if (!readControl.isDiscarding()
        && unsentBytes(channel) == 0
        && (tls == null || tls.handshakeFuture().isSuccess())) {
      readControl.refuse(NO_ROOM);
      dropNeedlessRecord(context);
    }
    if (heldBytes() > 0) {
      // From here, since TLS would keep the bytes for seconds to say goodbye.
      var _ = context.close();
    }
  }

  /** Only between reads, since TLS may otherwise be at work on those bytes. */
  private void dropNeedlessRecord(ChannelHandlerContext context) {
    if (tls != null && readControl.isDiscarding() && tls.heldBytes() > 0) {
      tls.skipHeldBytes();
      // A decoder frees its buffer when a read leaves that empty.
      context.fireChannelRead(Unpooled.EMPTY_BUFFER);
    }
  }

  private void count() {
    long bytes = heldBytes();
    if (bytes > 0 || countedBytes > 0) {
      countedBytes = bytes;
      seenUnsentBytes = unsentBytes(channel);
      all.count(this, bytes);
    }
  }

  private long withoutShares(long unsent) {
    return unsent <= SHORT_UNSENT_BYTES
        ? unsent
        : Math.max(SHORT_UNSENT_BYTES, unsent - largeAnswers.heldBy(channel));
  }

  private long heldBytes() {
    ChannelOutboundBuffer held = channel.unsafe().outboundBuffer();
    // A buffer is kept whole until all of it has been sent.
    return held == null
        ? 0
        : withoutShares(held.totalPendingWriteBytes())
            + readControl.shortBytes()
            + (tls == null ? 0 : tls.heldBytes());
  }
}
