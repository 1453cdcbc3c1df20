package dev.abreast.server.port;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Feeds the HTTP decoder so that the {@link ReadControl} can tell what follows a request in a read.
 * The decoder doesn't say, but it consumes the very buffer that it is given, unless it has kept
 * part of a line. So the rest of such a line goes ahead by itself.
 */
final class HttpReads extends ChannelInboundHandlerAdapter {
  private ByteBuf reading = Unpooled.EMPTY_BUFFER;
  private boolean isWithinLine;

  HttpReads(ReadControl readControl) {
    readControl.decodesWith(() -> reading.readableBytes());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    reading = bytes;
    try {
      int restOfLine = isWithinLine ? bytes.bytesBefore((byte) '\n') + 1 : 0;
      if (restOfLine > 0) {
        isWithinLine = false;
        context.fireChannelRead(bytes.readRetainedSlice(restOfLine));
      }
      if (bytes.isReadable()) {
        context.fireChannelRead(bytes.retain());
        isWithinLine |= bytes.isReadable();
      }
    } finally {
      reading = Unpooled.EMPTY_BUFFER;
      bytes.release();
    }
  }
}
