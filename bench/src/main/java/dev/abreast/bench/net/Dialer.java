package dev.abreast.bench.net;

import dev.abreast.bench.measure.Clock;
import dev.abreast.model.Limits;
import dev.abreast.protocol.NodeDirectory;
import dev.abreast.protocol.Protocol;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLException;

/** Opens sockets to a target's nodes, and owns the threads that read them. */
public final class Dialer implements AutoCloseable {
  private static final int SILENCE_MILLIS = (int) Protocol.SILENCE_MILLIS;

  private static final int SLOW_SILENCE_MILLIS = 10_000;
  private static final int SLOW_BUFFER_BYTES = 4096;
  private static final int HANDSHAKE_BYTES = 1 << 16;

  private final Target target;
  private final boolean followsHints;

  /** When each node last sent a push or an acknowledgement. */
  private final Map<URI, AtomicLong> progressNanos = new ConcurrentHashMap<>();

  private final AtomicInteger sockets = new AtomicInteger();
  private final EventLoopGroup loops;
  private final SslContext tls;

  public Dialer(Target target, int threads) throws SSLException {
    this(target, threads, false);
  }

  /** With {@code followsHints}, links also use the nodes that the target's tell them of. */
  public Dialer(Target target, int threads, boolean followsHints) throws SSLException {
    this.target = target;
    this.followsHints = followsHints;
    tls = target.socketTls();
    loops =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory("socket", true), EpollIoHandler.newFactory());
  }

  public EventLoop nextLoop() {
    return loops.next();
  }

  /** The target's nodes, in turn. */
  URI node(int number) {
    return target.urls().get(number % target.urls().size());
  }

  /** What one link knows of the nodes. Each has its own, as each real client does. */
  NodeDirectory newDirectory(RandomGenerator random) {
    return new NodeDirectory(target.urls(), followsHints, Dialer::monotonicMillis, random);
  }

  static long monotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(Clock.nanos());
  }

  int sockets() {
    return sockets.get();
  }

  AtomicLong progressNanos(URI node) {
    return progressNanos.computeIfAbsent(node, _ -> new AtomicLong());
  }

  /**
   * Starts to connect.
   *
   * @param narrow whether the socket gets small buffers, so that slow reading soon blocks the node
   */
  public Socket dial(EventLoop loop, URI url, boolean narrow, Socket.Listener listener) {
    int port = url.getPort() >= 0 ? url.getPort() : Target.isSecure(url) ? 443 : 80;
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, SILENCE_MILLIS)
            // No TIME_WAIT: the last run's sockets would use up the next one's ephemeral ports.
            .option(ChannelOption.SO_LINGER, 0)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    int silence = narrow ? SLOW_SILENCE_MILLIS : SILENCE_MILLIS;
                    ChannelPipeline pipeline = channel.pipeline();
                    pipeline.addLast(new ReadTimeoutHandler(silence, TimeUnit.MILLISECONDS));
                    if (Target.isSecure(url)) {
                      pipeline.addLast(tls.newHandler(channel.alloc(), url.getHost(), port));
                    }
                    pipeline.addLast(
                        new HttpClientCodec(),
                        new HttpObjectAggregator(HANDSHAKE_BYTES),
                        new WebSocketClientProtocolHandler(webSocket(url)),
                        new WebSocketFrameAggregator(Limits.PUSH_BYTES),
                        new Socket.Reader(listener));
                  }
                });
    if (narrow) {
      bootstrap
          .option(ChannelOption.SO_RCVBUF, SLOW_BUFFER_BYTES)
          .option(
              ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(SLOW_BUFFER_BYTES));
    }
    ChannelFuture connecting = bootstrap.connect(url.getHost(), port);
    var _ =
        connecting.addListener(done -> {
          if (!done.isSuccess()) {
            listener.onClose(String.valueOf(done.cause().getMessage()), false, Clock.nanos());
          }
        });
    sockets.incrementAndGet();
    var _ = connecting.channel().closeFuture().addListener(_ -> sockets.decrementAndGet());
    return new Socket(connecting.channel());
  }

  private WebSocketClientProtocolConfig webSocket(URI url) {
    HttpHeaders headers = new DefaultHttpHeaders();
    if (target.token() != null) {
      headers.set(HttpHeaderNames.AUTHORIZATION, "Bearer " + target.token());
    }
    String scheme = Target.isSecure(url) ? "wss://" : "ws://";
    String path = Protocol.WEBSOCKET_PATH + "?" + Protocol.OFFERS;
    return WebSocketClientProtocolConfig.newBuilder()
        .webSocketUri(scheme + url.getRawAuthority() + path)
        .customHeaders(headers)
        .generateOriginHeader(false)
        .maxFramePayloadLength(Limits.PUSH_BYTES)
        .withUTF8Validator(false)
        .build();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
