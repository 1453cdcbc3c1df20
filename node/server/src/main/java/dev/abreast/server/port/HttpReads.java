package dev.abreast.server.port;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the HTTP decoder in pieces, and holds the rest back while a request waits its turn. One
 * read may bring a thousand requests, which take far more room once they are decoded.
 *
 * <p>It also tells the {@link ReadControl} what follows a request. The decoder doesn't say, but it
 * consumes the very buffer that it is given, unless it has kept part of a line. So the rest of such
 * a line is a piece by itself.
 */
final class HttpReads extends ChannelInboundHandlerAdapter {
  /**
   * A piece ends at the first line break past this. It then holds fewer than the 128 unanswered
   * requests at which Netty ends a connection, however short they are.
   */
  private static final int PIECE_BYTES = 1024;

  private final ReadControl readControl;
  private final Queue<ByteBuf> unfed = new ArrayDeque<>(1);
  private @Nullable ChannelHandlerContext context;
  private int unfedBytes;
  private ByteBuf piece = Unpooled.EMPTY_BUFFER;
  private boolean isWithinLine;
  private boolean isFeeding;
  private boolean paused;

  HttpReads(ReadControl readControl) {
    this.readControl = readControl;
    readControl.decodesWith(() -> piece.readableBytes() + unfedBytes);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
  }

  /** The connection has closed, or has sent on without waiting for the answer to its handshake. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    this.context = null;
    if (!unfed.isEmpty()) {
      unfed.forEach(ByteBuf::release);
      unfed.clear();
      var _ = context.close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    unfed.add(bytes);
    unfedBytes += bytes.readableBytes();
    feed(context);
  }

  /** The socket is read again only once all that it has brought is decoded. */
  void setPaused(boolean paused) {
    this.paused = paused;
    if (context != null) {
      feed(context);
    }
    readControl.setPaused(this.paused);
  }

  private void feed(ChannelHandlerContext context) {
    while (!isFeeding && !paused && !unfed.isEmpty()) {
      isFeeding = true;
      piece = nextPiece();
      try {
        context.fireChannelRead(piece.retain());
        isWithinLine |= piece.isReadable();
      } finally {
        piece.release();
        piece = Unpooled.EMPTY_BUFFER;
        isFeeding = false;
      }
    }
  }

  private ByteBuf nextPiece() {
    ByteBuf bytes = unfed.element();
    int from =
        Math.min(bytes.readerIndex() + (isWithinLine ? 0 : PIECE_BYTES), bytes.writerIndex());
    int end = bytes.indexOf(from, bytes.writerIndex(), (byte) '\n') + 1;
    isWithinLine &= end == 0;
    ByteBuf next =
        end == 0 || end == bytes.writerIndex()
            ? unfed.remove()
            : bytes.readRetainedSlice(end - bytes.readerIndex());
    unfedBytes -= next.readableBytes();
    return next;
  }
}
