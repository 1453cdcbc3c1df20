package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.abreast.live.terms.Refusals;
import dev.abreast.model.Failure;
import dev.abreast.model.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.RecvByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a connection is read. It stands ahead of the decoders, which would otherwise go on
 * reading a paused connection for as long as they hold part of a message.
 *
 * <p>A request is read past its first bytes only with a share of the node's {@link MessageMemory}
 * that would cover the largest, so a request that has a share can always finish. Those first bytes
 * count among the node's {@link Beginnings}, and are fewer while those are many. A slow request
 * that must give up its share goes on among them, while they are few. Its socket thread owns it.
 */
final class ReadControl extends ChannelDuplexHandler implements MessageMemory.Holder {
  /** What a client may send of one request before it has shown a token. */
  static final int STRANGER_BYTES = 16 << 10;

  /** The refusal of a long request that has no share and cannot wait for one. */
  private static final Failure NO_ROOM =
      Refusals.overloaded("too many large requests wait on this node");

  private static final int FREE_BYTES = 128 << 10;

  /** A request of up to this size never waits, and counts only in its {@link Backlog}. */
  private static final int SHORT_BYTES = 16 << 10;

  /** A request that is still arriving this long after it was first counted is a slow one. */
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(2000);

  private static final long RETRY_NANOS = MILLISECONDS.toNanos(10);
  private static final long RETRY_IN_A_CROWD_NANOS = MILLISECONDS.toNanos(100);

  /** The decoders keep it up to date, and it counts wherever the request's bytes do. */
  final DecodedParts parts = new DecodedParts();

  private final Channel channel;
  private final MessageMemory memory;
  private final Beginnings beginnings;
  private final SocketThread thread;
  private final List<MessageMemory.Share> ofWholeRequests = new ArrayList<>(0);
  private MessageMemory.@Nullable Share ofPartialRequest;
  private @Nullable Runnable refuseStranger;
  private IntSupplier undecodedBytes = () -> 0;
  private long partialBytes;
  private int lastReadBytes;

  /** The most room that the partial request keeps in a read's buffer, besides its own bytes. */
  private long spareBytes;

  /** What it has among the beginnings: of the partial request, and of the whole ones. */
  private long countedPartialBytes;

  private long countedWholeBytes;
  private long countedSinceNanos;
  private long heldBackBytes;
  private long begunNanos;

  /** How fast the partial request had come when it last stopped being read. */
  private double bytesPerNano;

  private long bytesInRead;
  private boolean isInGap;
  private boolean paused;
  private boolean awaitsShare;
  private boolean gaveUpShare;
  private boolean discarding;

  ReadControl(Channel channel, MessageMemory memory, Beginnings beginnings, SocketThread thread) {
    this.channel = channel;
    this.memory = memory;
    this.beginnings = beginnings;
    this.thread = thread;
  }

  /** A connection is stopped only after a read, so that must not bring much. */
  static RecvByteBufAllocator shortReads() {
    return new AdaptiveRecvByteBufAllocator(
        AdaptiveRecvByteBufAllocator.DEFAULT_MINIMUM,
        AdaptiveRecvByteBufAllocator.DEFAULT_INITIAL,
        SHORT_BYTES);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    if (discarding) {
      bytes.release();
      return;
    }
    lastReadBytes = bytes.readableBytes();
    partialBytes += lastReadBytes;
    bytesInRead += lastReadBytes;
    if (ofPartialRequest != null) {
      ofPartialRequest.noteProgress(lastReadBytes);
    }
    int room = bytes.capacity();
    context.fireChannelRead(bytes);
    spareBytes =
        partialBytes == 0 ? 0 : Math.max(spareBytes, room - Math.min(partialBytes, lastReadBytes));
    if (partialBytes > 0 && partialBytes <= lastReadBytes) {
      begunNanos = nowNanos();
    }
    if (refuseStranger != null && partialBytes > STRANGER_BYTES) {
      refuseStranger.run();
    } else if (partialBytes > SHORT_BYTES && ofPartialRequest == null) {
      countedSinceNanos = countedPartialBytes == 0 ? nowNanos() : countedSinceNanos;
      countPartial(partialBytes);
      if (!awaitsShare) {
        bytesPerNano = (double) partialBytes / (nowNanos() - begunNanos);
        askForShare();
        if (awaitsShare && !beginnings.hasPlaceToWait()) {
          refuse(NO_ROOM);
        }
      }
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

  /** Says how to learn what the decoder has yet to consume, as it hands on a request. */
  void decodesWith(IntSupplier undecodedBytes) {
    this.undecodedBytes = undecodedBytes;
  }

  /** The decoders have handed on a whole request, which keeps its share until {@link #release}. */
  void requestRead() {
    partialBytes = discarding ? 0 : undecodedBytes.getAsInt();
    spareBytes = 0;
    parts.endRequest();
    gaveUpShare = false;
    countedWholeBytes += countedPartialBytes;
    countedPartialBytes = 0;
    countHeldBack(0);
    if (ofPartialRequest != null) {
      ofPartialRequest.noteWhole();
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
    if (countedWholeBytes > 0) {
      beginnings.add(-countedWholeBytes);
      countedWholeBytes = 0;
    }
    if (!ofWholeRequests.isEmpty()) {
      ofWholeRequests.forEach(MessageMemory.Share::release);
      ofWholeRequests.clear();
    }
  }

  /** What it holds of short requests: of one that is arriving, or of those that wait their turn. */
  long shortBytes() {
    long arriving = partialBytes == 0 ? 0 : spareBytes + partialBytes;
    return partialBytes > SHORT_BYTES
        ? 0
        : Math.max(arriving, paused ? lastReadBytes : 0) + parts.bytes(partialBytes);
  }

  /** Says whether this changed anything. */
  boolean setPaused(boolean paused) {
    if (!paused) {
      parts.noteNoneWaits();
    }
    if (this.paused == paused) {
      return false;
    }
    this.paused = paused;
    channel.config().setAutoRead(mayRead());
    return true;
  }

  /**
   * Leaves the socket unread for so long. A long read shows that the client is ahead of the node,
   * and is followed by no gap.
   */
  void endRead(long gapNanos) {
    if (gapNanos > 0 && bytesInRead < SHORT_BYTES && partialBytes == 0 && !isInGap) {
      setInGap(true);
      thread.schedule(gapNanos, () -> setInGap(false));
    }
    bytesInRead = 0;
  }

  private void setInGap(boolean isInGap) {
    this.isInGap = isInGap;
    channel.config().setAutoRead(mayRead());
  }

  /** Has the handlers send this as the last answer, and frees what has been read of a request. */
  void refuse(Failure refusal) {
    channel.pipeline().fireUserEventTriggered(refusal);
    if (discarding && channel.isOpen()) {
      Decoders.remove(channel.pipeline());
      parts.clear();
    }
  }

  boolean isDiscarding() {
    return discarding;
  }

  /** Reads on, and drops what comes. */
  void discardTheRest() {
    discarding = true;
    requestRead();
    parts.noteNoneWaits();
    release();
    channel.config().setAutoRead(true);
  }

  private boolean mayRead() {
    return discarding || (!paused && !awaitsShare && !isInGap);
  }

  private void askForShare() {
    boolean isCrowded = beginnings.isShort(nowNanos() - countedSinceNanos > SLOW_NANOS);
    boolean needsShare =
        partialBytes > (isCrowded ? SHORT_BYTES : FREE_BYTES)
            && ofPartialRequest == null
            && !(gaveUpShare && beginnings.isAmple(0));
    if (needsShare) {
      ofPartialRequest = memory.tryTake(channel, Limits.REQUEST_BYTES, bytesPerNano, this);
      countPartial(ofPartialRequest == null ? partialBytes : 0);
    }
    awaitsShare = needsShare && ofPartialRequest == null;
    countHeldBack(awaitsShare && partialBytes <= 2 * SHORT_BYTES ? partialBytes : 0);
    channel.config().setAutoRead(mayRead());
    if (awaitsShare) {
      thread.schedule(isCrowded ? RETRY_IN_A_CROWD_NANOS : RETRY_NANOS, this::askForShare);
    }
  }

  @Override
  public boolean refuseFor(MessageMemory.Share share) {
    if (!share.equals(ofPartialRequest)) {
      return false;
    }
    refuse(NO_ROOM);
    return discarding && Backlog.unsentBytes(channel) == 0;
  }

  @Override
  public boolean makeWay(MessageMemory.Share share) {
    if (!share.equals(ofPartialRequest) || !beginnings.isAmple(partialBytes)) {
      return false;
    }
    share.release();
    ofPartialRequest = null;
    gaveUpShare = true;
    countPartial(partialBytes);
    return true;
  }

  private long nowNanos() {
    return channel.eventLoop().ticker().nanoTime();
  }

  private void countPartial(long readBytes) {
    long bytes = readBytes == 0 ? 0 : readBytes + parts.bytes(readBytes);
    beginnings.add(bytes - countedPartialBytes);
    countedPartialBytes = bytes;
  }

  private void countHeldBack(long bytes) {
    if (bytes != heldBackBytes) {
      beginnings.addHeldBack(bytes - heldBackBytes);
      heldBackBytes = bytes;
    }
  }
}
