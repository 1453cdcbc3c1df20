package dev.abreast.bench.net;

import dev.abreast.bench.measure.Clock;
import dev.abreast.protocol.NodeDirectory;
import dev.abreast.protocol.Protocol;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** Opens sockets to a target's nodes, and owns the threads that read them. */
public final class Dialer implements AutoCloseable {
  /** The key only guards against caches that know no WebSocket, so one serves every socket. */
  private static final String UPGRADE_HEADERS =
      """
      Connection: upgrade\r
      Upgrade: websocket\r
      Sec-WebSocket-Version: 13\r
      Sec-WebSocket-Key: YWJyZWFzdCBiZW5jaCAxMw==\r
      \r
      """;

  private final Target target;
  private final boolean followsHints;

  /** When each node last sent a push or an acknowledgement. */
  private final Map<URI, AtomicLong> progressNanos = new ConcurrentHashMap<>();

  private final Map<IoEventLoop, DialQueue> queues = new ConcurrentHashMap<>();
  private final AtomicInteger sockets = new AtomicInteger();
  private final IoEventLoopGroup loops;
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

  public IoEventLoop nextLoop() {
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
  public Socket dial(IoEventLoop loop, URI url, boolean narrow, Socket.Listener listener) {
    int port = url.getPort() >= 0 ? url.getPort() : Target.isSecure(url) ? 443 : 80;
    SSLEngine engine =
        Target.isSecure(url) ? tls.newEngine(ByteBufAllocator.DEFAULT, url.getHost(), port) : null;
    sockets.incrementAndGet();
    var socket = new Socket(loop, engine, upgrade(url), narrow, listener, sockets::decrementAndGet);
    socket.connect(url.getHost(), port, queues.computeIfAbsent(loop, DialQueue::new));
    return socket;
  }

  private String upgrade(URI url) {
    return ("GET " + Protocol.WEBSOCKET_PATH + "?" + Protocol.OFFERS + " HTTP/1.1\r\n")
        + ("Host: " + url.getRawAuthority() + "\r\n")
        + (target.token() == null ? "" : "Authorization: Bearer " + target.token() + "\r\n")
        + UPGRADE_HEADERS;
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
