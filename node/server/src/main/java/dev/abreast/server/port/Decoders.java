package dev.abreast.server.port;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.MessageAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.ReferenceCountUtil;

/** Frees what a refused connection's decoders keep, which no total counts while it lingers. */
final class Decoders {
  private Decoders() {}

  /** The refusal must have been written, and no decoder may be at work. */
  static void remove(ChannelPipeline pipeline) {
    // A decoder that is removed passes on what it has kept.
    pipeline.replace(
        MessageAggregator.class,
        "discard",
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object message) {
            ReferenceCountUtil.release(message);
          }
        });
    ChannelHandler frames = pipeline.get(FrameDecoder.class);
    pipeline.remove(frames == null ? pipeline.get(HttpServerCodec.class) : frames);
  }
}
