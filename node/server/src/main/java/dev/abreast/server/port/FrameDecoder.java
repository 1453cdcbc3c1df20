package dev.abreast.server.port;

import dev.abreast.model.Limits;
import dev.abreast.replication.peer.Errands;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;

/** Netty's decoder, which also tells the {@link ReadControl} what follows a request. */
final class FrameDecoder extends WebSocket13FrameDecoder {
  static final WebSocketDecoderConfig FRAMES =
      WebSocketDecoderConfig.newBuilder()
          .maxFramePayloadLength(Limits.REQUEST_BYTES)
          .closeOnProtocolViolation(false)
          .build();

  private static final int MOST_KEPT_BYTES = 2 << 10;

  private final ReadControl readControl;

  FrameDecoder(ReadControl readControl) {
    super(FRAMES);
    this.readControl = readControl;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    readControl.decodesWith(this::actualReadableBytes);
  }

  /** The commits of one read travel to the leader together. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    try (Errands _ = Errands.collect()) {
      super.channelRead(context, bytes);
    }
  }

  /** The start of the next frame must not keep all the room that a long one took. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    ByteBuf kept = internalBuffer();
    int length = kept.readableBytes();
    if (length > 0 && kept.capacity() > Math.max(MOST_KEPT_BYTES, 4L * length)) {
      // The emptied buffer is given up for this one. To lower its capacity would free nothing.
      channelRead(context, context.alloc().ioBuffer(length).writeBytes(kept));
    }
    super.channelReadComplete(context);
  }
}
