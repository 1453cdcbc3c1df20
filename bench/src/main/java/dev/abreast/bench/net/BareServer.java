package dev.abreast.bench.net;

import dev.abreast.protocol.Protocol;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Accepts WebSockets on a free loopback port, and leaves all else to a handler. */
public final class BareServer implements AutoCloseable {
  private static final int MESSAGE_BYTES = 1 << 20;

  private final EventLoopGroup loops;
  private final URI url;

  public BareServer(int threads, Supplier<ChannelHandler> handlers) {
    loops = new MultiThreadIoEventLoopGroup(threads, EpollIoHandler.newFactory());
    Channel listener =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(),
                            new HttpObjectAggregator(MESSAGE_BYTES),
                            new WebSocketServerProtocolHandler(
                                Protocol.WEBSOCKET_PATH, null, false, MESSAGE_BYTES, false, true),
                            handlers.get());
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    url = URI.create("http://localhost:" + ((InetSocketAddress) listener.localAddress()).getPort());
  }

  public URI url() {
    return url;
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
