package dev.abreast.bench.net;

import dev.abreast.bench.measure.Clock;
import dev.abreast.protocol.Response;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.timeout.ReadTimeoutException;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One WebSocket connection. Any thread may call it. */
public final class Socket {
  private static final long SLOW_READ_MILLIS = 1000;

  /** Called on the socket's thread. */
  public interface Listener {
    void onMessage(byte[] json, long readNanos);

    /**
     * Called once, also if the connection never opened.
     *
     * @param silent whether the node stopped sending without closing
     */
    void onClose(String reason, boolean silent, long nanos);
  }

  private final Channel channel;
  private @Nullable Future<?> slowReads;

  Socket(Channel channel) {
    this.channel = channel;
  }

  /** Queues a message until the next {@link #flush}. */
  public void write(byte[] json) {
    var _ =
        channel.write(new TextWebSocketFrame(Unpooled.wrappedBuffer(json)), channel.voidPromise());
  }

  public void flush() {
    channel.flush();
  }

  /** From now on, waits out a silence as long as this greeting asks, if it didn't already. */
  void agreeTo(Response.Hello hello) {
    Runnable lengthen =
        () -> {
          ReadTimeoutHandler timer = channel.pipeline().get(ReadTimeoutHandler.class);
          if (timer != null && timer.getReaderIdleTimeInMillis() < hello.silenceMillis()) {
            var longer = new ReadTimeoutHandler(hello.silenceMillis(), TimeUnit.MILLISECONDS);
            channel.pipeline().replace(timer, null, longer);
          }
        };
    if (channel.isActive()) {
      channel.eventLoop().execute(lengthen);
    }
  }

  /** From now on, reads one buffer a second, or else whatever arrives. */
  synchronized void readSlowly(boolean slowly) {
    channel.config().setAutoRead(!slowly);
    if (slowReads != null) {
      slowReads.cancel(false);
      slowReads = null;
    }
    if (slowly) {
      slowReads =
          channel
              .eventLoop()
              .scheduleWithFixedDelay(
                  channel::read, SLOW_READ_MILLIS, SLOW_READ_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  public void close() {
    readSlowly(false);
    var _ = channel.close();
  }

  /** The end of the pipeline. */
  static final class Reader extends SimpleChannelInboundHandler<TextWebSocketFrame> {
    private final Listener listener;
    private @Nullable Throwable cause;

    Reader(Listener listener) {
      this.listener = listener;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, TextWebSocketFrame frame) {
      long readNanos = Clock.nanos();
      listener.onMessage(ByteBufUtil.getBytes(frame.content()), readNanos);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
      cause = cause == null ? problem : cause;
      var _ = context.channel().close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      boolean silent = cause instanceof ReadTimeoutException;
      String reason = cause == null ? "the node closed the connection" : cause.toString();
      listener.onClose(silent ? "the node fell silent" : reason, silent, Clock.nanos());
    }
  }
}
