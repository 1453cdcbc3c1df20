package dev.abreast.replication.peer;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.Security;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread that makes and serves links, and runs its user's tasks and timers between their
 * events. Any thread may call it. What a task throws, and any {@link Error} from a listener, goes
 * to the thread's uncaught-exception handler; a listener's other exceptions close its link.
 */
public final class PeerNetwork implements Executor, AutoCloseable {
  /** Is part of the reason for which a link to a node of another cluster is closed. */
  public static final String OTHER_CLUSTER = "it belongs to cluster";

  private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);
  private static final long WARNING_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final Names NAMES =
      new Names(node -> new InetSocketAddress(node.host(), node.port()));

  /** Well within the file descriptors that a node keeps from its clients. */
  static final int MAX_STRANGERS = 100;

  private final PeerSecurity security;
  private final Supplier<@Nullable String> clusterId;
  private final EventLoopGroup loop;

  /** Accepted links whose other end has yet to prove itself, oldest first. */
  private final SequencedSet<SocketLink> strangers = new LinkedHashSet<>();

  private long nextWarningNanos = System.nanoTime();

  /**
   * Starts the thread.
   *
   * @param clusterId asked before each message; null while this node belongs to no cluster. Two
   *     ends with different ids refuse each other.
   */
  public PeerNetwork(
      String threadName, PeerSecurity security, Supplier<@Nullable String> clusterId) {
    this.security = security;
    this.clusterId = clusterId;
    ThreadFactory threads = new DefaultThreadFactory(threadName, true);
    loop = new MultiThreadIoEventLoopGroup(1, threads, EpollIoHandler.newFactory());
  }

  /**
   * Has this process keep the answer to a name for a second. The JVM's own 30 s would keep a voter
   * out for that long whenever its container gets a new address. While the name service is down,
   * the last answer is used. It must precede the first lookup.
   */
  public static void forgetNamesQuickly() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    Security.setProperty("networkaddress.cache.stale.ttl", "" + TimeUnit.DAYS.toSeconds(7));
  }

  /** Looks a name up in the background, so that there is a last answer to fall back on. */
  public static void lookUp(Address node) {
    var _ = NAMES.find(node);
  }

  /**
   * Accepts links at exactly this host and port, and returns once it does.
   *
   * @param acceptor gives each link its listener, once the other end has proved itself
   */
  public void listen(Address at, Function<Link, Link.Listener> acceptor) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(initializer(socket -> accept(socket, acceptor)))
            .bind(at.host(), at.port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "Cannot listen on %s: %s".formatted(at, bound.cause().getMessage()), bound.cause());
    }
  }

  /** Returns a link to exactly this host and port at once, and connects it in the background. */
  public Link dial(Address to, Link.Listener listener) {
    SocketLink link = SocketLink.dialled(this, to, listener);
    var _ = NAMES.find(to).thenAccept(found -> execute(() -> connect(link, found)));
    return link;
  }

  /** Runs the task on the network's thread, or never if the network is closed. */
  @Override
  public void execute(Runnable task) {
    try {
      loop.execute(Fatal.guarded(task));
    } catch (RejectedExecutionException e) {
      LOG.trace("Dropped a task after closing", e);
    }
  }

  /** Runs the task on the network's thread after a delay, or never if the network is closed. */
  public void schedule(long delayNanos, Runnable task) {
    try {
      var _ = loop.schedule(Fatal.guarded(task), delayNanos, TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException e) {
      LOG.trace("Dropped a timer after closing", e);
    }
  }

  /** Closes every link and port, and waits for the thread to end. Not for that thread to call. */
  @Override
  public void close() {
    loop.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  boolean isCurrentThread() {
    return loop.next().inEventLoop();
  }

  PeerSecurity security() {
    return security;
  }

  @Nullable String clusterId() {
    return clusterId.get();
  }

  /** Logs a refused or faulty link, but rarely: its other end will keep trying. */
  void warn(String remote, String reason, @Nullable Throwable cause) {
    long now = System.nanoTime();
    if (now - nextWarningNanos >= 0) {
      nextWarningNanos = now + WARNING_GAP_NANOS;
      LOG.warn("Dropped the link with {}: {}", remote, reason, cause);
    }
  }

  /** The oldest stranger gives way, so idle ones neither use up descriptors nor keep a peer out. */
  private void accept(SocketChannel socket, Function<Link, Link.Listener> acceptor) {
    SocketLink link =
        SocketLink.accepted(
            this,
            String.valueOf(socket.remoteAddress()),
            proven -> {
              strangers.remove(proven);
              return acceptor.apply(proven);
            });
    link.attach(socket);
    strangers.add(link);
    var _ = socket.closeFuture().addListener(_ -> strangers.remove(link));
    if (strangers.size() > MAX_STRANGERS) {
      strangers.removeFirst().fail("too many links were waiting to prove themselves");
    }
  }

  private void connect(SocketLink link, InetSocketAddress to) {
    if (to.isUnresolved()) {
      link.fail("the name " + to.getHostString() + " is unknown");
      return;
    }
    var _ =
        new Bootstrap()
            .group(loop)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .handler(initializer(link::attach))
            .connect(to)
            .addListener(connected -> {
              if (!connected.isSuccess()) {
                execute(() -> link.fail(describe(connected.cause())));
              }
            });
  }

  /** Netty puts the name of its own call before the system's reason, and may add the address. */
  static String describe(Throwable failure) {
    String reason = Objects.requireNonNullElse(failure.getCause(), failure).getMessage();
    return reason == null
        ? "it can't be reached"
        : reason.replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "").toLowerCase(Locale.ROOT);
  }

  private static ChannelInitializer<SocketChannel> initializer(Consumer<SocketChannel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel socket) {
        setUp.accept(socket);
      }
    };
  }
}
