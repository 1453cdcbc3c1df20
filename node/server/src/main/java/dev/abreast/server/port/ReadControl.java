package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.abreast.model.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a connection is read. It stands ahead of the decoders, which would otherwise go on
 * reading a paused connection for as long as they hold part of a message.
 *
 * <p>A request is read past its first bytes only with a share of the node's {@link MessageMemory}
 * that would cover the largest, so a request that has a share can always finish. Its socket thread
 * owns it.
 */
final class ReadControl extends ChannelDuplexHandler {
  /** What a client may send of one request before it has shown a token. */
  static final int STRANGER_BYTES = 16 << 10;

  private static final int FREE_BYTES = 128 << 10;
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(10);

  private final Channel channel;
  private final MessageMemory memory;
  private final SocketThread thread;
  private final List<MessageMemory.Share> ofWholeRequests = new ArrayList<>(0);
  private MessageMemory.@Nullable Share ofPartialRequest;
  private @Nullable Runnable refuseStranger;
  private long partialBytes;
  private boolean paused;
  private boolean awaitsShare;
  private boolean discarding;

  ReadControl(Channel channel, MessageMemory memory, SocketThread thread) {
    this.channel = channel;
    this.memory = memory;
    this.thread = thread;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    if (discarding) {
      bytes.release();
      return;
    }
    partialBytes += bytes.readableBytes();
    context.fireChannelRead(bytes);
    if (refuseStranger != null && partialBytes > STRANGER_BYTES) {
      refuseStranger.run();
    } else if (partialBytes > FREE_BYTES && !awaitsShare) {
      askForShare();
    }
  }

  @Override
  public void read(ChannelHandlerContext context) {
    if (mayRead()) {
      context.read();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    discardTheRest();
    context.fireChannelInactive();
  }

  /** Runs {@code refusal} if a request outgrows {@link #STRANGER_BYTES}. Null lifts that limit. */
  void onLongRequest(@Nullable Runnable refusal) {
    refuseStranger = refusal;
  }

  /** The decoders have handed on a whole request, which keeps its share until {@link #release}. */
  void requestRead() {
    partialBytes = 0;
    if (ofPartialRequest != null) {
      ofWholeRequests.add(ofPartialRequest);
      ofPartialRequest = null;
    }
  }

  /** These bytes belonged to no request. */
  void disregard(int bytes) {
    partialBytes = Math.max(0, partialBytes - bytes);
  }

  /** The whole requests have been dealt with. */
  void release() {
    if (!ofWholeRequests.isEmpty()) {
      ofWholeRequests.forEach(MessageMemory.Share::release);
      ofWholeRequests.clear();
    }
  }

  /** Says whether this changed anything. */
  boolean setPaused(boolean paused) {
    if (this.paused == paused) {
      return false;
    }
    this.paused = paused;
    channel.config().setAutoRead(mayRead());
    return true;
  }

  /** Reads on, and drops what comes. */
  void discardTheRest() {
    discarding = true;
    requestRead();
    release();
    channel.config().setAutoRead(true);
  }

  private boolean mayRead() {
    return discarding || (!paused && !awaitsShare);
  }

  private void askForShare() {
    boolean needsShare = partialBytes > FREE_BYTES && ofPartialRequest == null;
    if (needsShare) {
      ofPartialRequest = memory.tryTake(channel, Limits.REQUEST_BYTES);
    }
    awaitsShare = needsShare && ofPartialRequest == null;
    channel.config().setAutoRead(mayRead());
    if (awaitsShare) {
      thread.schedule(RETRY_NANOS, this::askForShare);
    }
  }
}
