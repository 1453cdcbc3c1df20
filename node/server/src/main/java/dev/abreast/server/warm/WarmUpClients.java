package dev.abreast.server.warm;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.Limits;
import dev.abreast.protocol.Protocol;
import dev.abreast.replication.peer.TlsFiles;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The clients of a warm-up. They count their answers, and read no more of them than that takes. */
final class WarmUpClients implements AutoCloseable {
  private static final int TIMEOUT_SECONDS = 20;
  private static final int HANDSHAKE_BYTES = 4096;

  /** Enough of a message to show its {@code op}, and an error's code. */
  private static final int HEAD_BYTES = 64;

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("warm-up-client", true), EpollIoHandler.newFactory());
  private final InetSocketAddress node;
  private final @Nullable SslContext tls;
  private final Semaphore answers = new Semaphore(0);
  private volatile @Nullable String problem;

  /** The port is this process's own, so they take whatever certificate it has. */
  WarmUpClients(InetSocketAddress node, @Nullable SslContext tlsOfNode) throws IOException {
    this.node = node;
    SslProvider same = tlsOfNode instanceof JdkSslContext ? SslProvider.JDK : SslProvider.OPENSSL;
    tls = tlsOfNode == null ? null : TlsFiles.forTrustingClient().sslProvider(same).build();
  }

  private static WebSocketClientProtocolConfig handshake(String token) {
    return WebSocketClientProtocolConfig.newBuilder()
        .webSocketUri("ws://localhost" + Protocol.WEBSOCKET_PATH)
        .customHeaders(
            new DefaultHttpHeaders().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token))
        .generateOriginHeader(false)
        .maxFramePayloadLength(Limits.PUSH_BYTES)
        .sendCloseFrame(null)
        .build();
  }

  /** Connects a client, which sends one request once it is greeted. */
  Channel connect(String token, String request) {
    return new Bootstrap()
        .group(loop)
        .channel(EpollSocketChannel.class)
        // Thousands of ports must not be left in TIME_WAIT.
        .option(ChannelOption.SO_LINGER, 0)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (tls != null) {
                  channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                }
                channel
                    .pipeline()
                    .addLast(
                        new HttpClientCodec(),
                        new HttpObjectAggregator(HANDSHAKE_BYTES),
                        new WebSocketClientProtocolHandler(handshake(token)),
                        new Reader(request));
              }
            })
        .connect(node)
        .channel();
  }

  static void send(Channel client, List<String> requests) {
    for (String request : requests) {
      var _ = client.write(new TextWebSocketFrame(request));
    }
    client.flush();
  }

  /** Waits for this many snapshots, results and outcomes of commits. */
  void await(int count) throws IOException, InterruptedException {
    boolean came = answers.tryAcquire(count, TIMEOUT_SECONDS, TimeUnit.SECONDS);
    if (problem != null || !came) {
      throw new IOException(came ? problem : "no answer came in " + TIMEOUT_SECONDS + " s");
    }
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private final class Reader extends SimpleChannelInboundHandler<TextWebSocketFrame> {
    private final String request;

    Reader(String request) {
      this.request = request;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, TextWebSocketFrame frame) {
      int length = Math.min(HEAD_BYTES, frame.content().readableBytes());
      String head = frame.content().toString(frame.content().readerIndex(), length, UTF_8);
      switch (head.substring("{\"op\":\"".length(), head.indexOf('"', "{\"op\":\"".length()))) {
        case "hello" -> send(context.channel(), List.of(request));
        case "snapshot", "result", "committed" -> answers.release();
        case "error" -> {
          problem = head.contains("guard_failed") ? problem : frame.text();
          answers.release();
        }
        default -> {}
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      problem = cause.toString();
      answers.release();
    }
  }
}
