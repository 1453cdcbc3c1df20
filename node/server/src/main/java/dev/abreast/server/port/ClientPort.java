package dev.abreast.server.port;

import dev.abreast.replication.peer.Address;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Listens for clients, and owns the socket threads. */
public final class ClientPort implements AutoCloseable {
  /** Connections past a full node's limit that are still answered, with a refusal or a status. */
  public static final int SPARE_CONNECTIONS = 200;

  /** Connections past those, which wait for a thread to close a stranger in their favour. */
  private static final int ARRIVING_CONNECTIONS = 32;

  /** Unsent bytes, in the kernel and again in Netty, past which a console's pushes are merged. */
  private static final int BACKLOG_BYTES = 16 << 10;

  private static final int IDLE_HTTP_SECONDS = 120;

  /** How long a stopping node waits for the clients that it has sent away to close their ends. */
  private static final Duration CLOSING = Duration.ofSeconds(2);

  private final Backend backend;
  private final ThreadFactory threadFactory = new DefaultThreadFactory("socket", true);
  private final ExecutorService standIn = Executors.newSingleThreadExecutor(threadFactory);
  private final EventLoopGroup group;
  private final Map<EventLoop, SocketThread> threads = new LinkedHashMap<>();

  /** Throws if the native library that all of a node's ports need can't be loaded. */
  public static void requireEpoll() throws IOException {
    if (!Epoll.isAvailable()) {
      throw new IOException(
          ("cannot load the network library. A node needs Linux on x86-64, and a temporary folder that allows programs to run. "
                  + "If %s is mounted noexec, add -Djava.io.tmpdir=FOLDER to ABREAST_JAVA_OPTS (%s)")
              .formatted(System.getProperty("java.io.tmpdir"), Epoll.unavailabilityCause()));
    }
  }

  /**
   * To be called before any other thread uses Netty's HTTP. This class and its superclass
   * initialize each other, so two threads that began at either end would wait for good.
   */
  public static void initializeHttp() {
    var _ = EmptyHttpHeaders.INSTANCE;
  }

  /** Starts the threads. */
  public ClientPort(Backend backend, int threadCount) {
    this.backend = backend;
    group =
        new MultiThreadIoEventLoopGroup(threadCount, threadFactory, EpollIoHandler.newFactory()) {
          @Override
          protected IoEventLoop newChild(Executor own, IoHandlerFactory sockets, Object... rest) {
            return threadCount == 1
                ? super.newChild(own, sockets, rest)
                : new SocketLoop(this, own, sockets, standIn);
          }
        };
    group.forEach(executor ->
        threads.put((EventLoop) executor, new SocketThread((EventLoop) executor, backend)));
    // Each starts with its first task, and the system may allow no thread later.
    group.forEach(loop -> loop.execute(() -> {}));
    standIn.execute(() -> {});
  }

  /** Returns the address bound, once clients can connect. */
  public InetSocketAddress listen(
      Address address, @Nullable Supplier<SslContext> tls, List<Route> routes) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(group)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                new Acceptor(
                    backend.traffic().counts.capacity() + SPARE_CONNECTIONS + ARRIVING_CONNECTIONS))
            .childOption(ChannelOption.ALLOCATOR, Buffers.ALLOCATOR)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, ReadControl.shortReads())
            .childOption(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(BACKLOG_BYTES / 2, BACKLOG_BYTES))
            .childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) BACKLOG_BYTES)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    accept(channel, tls, routes);
                  }
                })
            .bind(address.host(), address.port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on %s: %s".formatted(address, bound.cause().getMessage()), bound.cause());
    }
    return (InetSocketAddress) bound.channel().localAddress();
  }

  private void accept(
      SocketChannel channel, @Nullable Supplier<SslContext> tls, List<Route> routes) {
    backend.traffic().counts.add(channel, SPARE_CONNECTIONS);
    if (!channel.isOpen()) {
      return;
    }
    SocketThread thread = Objects.requireNonNull(threads.get(channel.eventLoop()));
    thread.startInTurn(channel, () -> setUp(channel, thread, tls, routes));
  }

  private void setUp(
      SocketChannel channel,
      SocketThread thread,
      @Nullable Supplier<SslContext> tls,
      List<Route> routes) {
    ReadControl readControl =
        new ReadControl(channel, backend.traffic().requests, backend.traffic().beginnings, thread);
    Tls records = tls == null ? null : new Tls(tls.get().newEngine(channel.alloc()));
    channel
        .pipeline()
        .addLast(
            new Backlog(
                channel,
                backend.traffic().backlogs,
                backend.traffic().answers,
                readControl,
                records,
                thread));
    if (records != null) {
      channel.pipeline().addLast(records);
    }
    channel.pipeline().addLast(readControl, new IdleStateHandler(0, 0, IDLE_HTTP_SECONDS));
    HttpConnection.addTo(channel.pipeline(), backend, routes, thread, readControl);
  }

  /**
   * Sends the consoles to other nodes as fast as those take them, and returns when all have gone.
   */
  public void drain() {
    PortCounters traffic = backend.traffic();
    var drain = new Drain(traffic.consoles());
    int onThread = Math.ceilDiv(drain.mostInStep(), threads.size());
    long startNanos = System.nanoTime();
    long latestNanos = Drain.longest().plus(SocketConnection.HANDOVER).plus(CLOSING).toNanos();
    // Counted from the start. Each client that is told puts it off.
    var endNanos = new AtomicLong(CLOSING.toNanos());
    List<SocketThread> inTurn = new ArrayList<>(threads.values());
    while (traffic.consoles() > 0
        && System.nanoTime() - startNanos < Math.min(latestNanos, endNanos.get())) {
      Duration now = Duration.ofNanos(System.nanoTime() - startNanos);
      Collections.rotate(inTurn, 1);
      for (SocketThread thread : inTurn) {
        thread.execute(() -> {
          for (int i = 0; i < onThread && !thread.sockets().isEmpty() && drain.begin(now); i++) {
            boolean isWarned = thread.sockets().removeFirst().leave(drain::onLeft);
            Duration wait = isWarned ? CLOSING.plus(SocketConnection.HANDOVER) : CLOSING;
            endNanos.accumulateAndGet(now.plus(wait).toNanos(), Math::max);
          }
        });
      }
      LockSupport.parkNanos(Drain.STEP.toNanos());
    }
  }

  @Override
  public void close() {
    group.shutdownGracefully(50, 2000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
    standIn.close();
    threads.values().forEach(thread -> thread.buffers().close());
  }
}
