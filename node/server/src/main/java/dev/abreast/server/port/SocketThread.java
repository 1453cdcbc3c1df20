package dev.abreast.server.port;

import dev.abreast.graph.CommitCodec;
import dev.abreast.live.console.Lane;
import dev.abreast.replication.peer.Fatal;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One event loop, and what its connections share. Other threads may only give it tasks. */
final class SocketThread implements SessionThread {
  private static final Logger LOG = LoggerFactory.getLogger(SocketThread.class);
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final Lane lane;
  private final SequencedSet<SocketConnection> sockets = new LinkedHashSet<>();
  private final IdleTimers timers;
  private final NodeLagNotifier lagNotifier;
  private final Rebalancer rebalancer;
  private final AcceptQueue<Channel> accepted =
      new AcceptQueue<>(this::afterReading, System::nanoTime);
  private final CommitCodec codec = new CommitCodec();
  private final Buffers buffers = new Buffers();
  private final Queue<Runnable> urgentTasks = new ConcurrentLinkedQueue<>();
  private final byte[] scratch = new byte[Backend.LARGE_REQUEST_BYTES];

  SocketThread(EventLoop loop, Backend backend) {
    this.loop = loop;
    this.lane = backend.engine().lane(new LaneTasks(this));
    this.lagNotifier =
        new NodeLagNotifier(
            backend.engine()::lagMillis, backend.engine()::isOverworked, System::nanoTime);
    this.rebalancer = new Rebalancer(backend::outflow, System::nanoTime, new SplittableRandom());
    this.timers = new IdleTimers(this, backend.replication()::epoch);
  }

  @Override
  public Lane lane() {
    return lane;
  }

  Buffers buffers() {
    return buffers;
  }

  @Override
  public Rebalancer rebalancer() {
    return rebalancer;
  }

  @Override
  public NodeLagNotifier lagNotifier() {
    return lagNotifier;
  }

  IdleTimers timers() {
    return timers;
  }

  /** The WebSockets that have not been asked to leave, oldest first. */
  SequencedSet<SocketConnection> sockets() {
    return sockets;
  }

  /** Runs what sets a new connection up, when it is its turn. Until then it is not read. */
  void startInTurn(Channel channel, Runnable setUp) {
    // A reset is reported even for a connection that is not read. Bytes come too, if its client
    // has left, or with a stale event of the connection that had its file descriptor before.
    Queue<Object> early = new ArrayDeque<>(0);
    var whileWaiting =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object message) {
            early.add(message);
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
            drop(channel, problem);
          }
        };
    channel.pipeline().addLast(whileWaiting);
    Runnable start =
        () -> {
          try {
            channel.pipeline().remove(whileWaiting);
            setUp.run();
            channel.config().setAutoRead(true);
            while (!early.isEmpty()) {
              channel.pipeline().fireChannelRead(early.remove()).fireChannelReadComplete();
            }
          } catch (RuntimeException | OutOfMemoryError problem) {
            drop(channel, problem);
          }
        };
    if (!accepted.add(channel, start)) {
      channel.config().setAutoRead(false);
      var _ =
          channel
              .closeFuture()
              .addListener(_ -> {
                accepted.remove(channel);
                early.forEach(ReferenceCountUtil::release);
                early.clear();
              });
    }
  }

  /** For commits that are not large. */
  CommitCodec codec() {
    return codec;
  }

  /** Room for one message that is not large. */
  byte[] scratch() {
    return scratch;
  }

  @Override
  public void execute(Runnable task) {
    try {
      loop.execute(Fatal.guarded(task));
    } catch (RejectedExecutionException stopped) {
      LOG.trace("Dropped a task after closing", stopped);
    }
  }

  /**
   * For a task that frees memory. Others wait until the loop has read every socket that is ready,
   * and thousands of reads may take all the buffers.
   */
  void executeUrgently(Runnable task) {
    urgentTasks.add(Fatal.guarded(task));
    execute(this::runUrgentTasks);
  }

  /** To be called between two reads, when no handler is at work. */
  void runUrgentTasks() {
    for (Runnable task; (task = urgentTasks.poll()) != null; ) {
      task.run();
    }
  }

  /** Runs a task once the loop has looked at its sockets again, as it does before any timer. */
  void afterReading(Runnable task) {
    if (!loop.isShuttingDown()) {
      schedule(0, task);
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var _ = startTimer(delayNanos, task);
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long unixMillis() {
    return System.currentTimeMillis();
  }

  private Future<?> startTimer(long delayNanos, Runnable task) {
    return loop.schedule(Fatal.guarded(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  /**
   * Ends a connection whose client may still be sending. Closing at once would reset it, and the
   * client could lose our last message.
   */
  void linger(Channel channel) {
    if (!channel.isActive()) {
      return;
    }
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    // Without its close_notify, a TLS client takes the end of the stream for a truncation.
    ChannelFuture ended = tls == null ? channel.newSucceededFuture() : tls.closeOutbound();
    var _ =
        ended.addListener(_ -> {
          var _ = ((SocketChannel) channel).shutdownOutput();
        });
    channel.pipeline().get(ReadControl.class).discardTheRest();
    closeAfter(LINGER_NANOS, channel);
  }

  /** Closes a connection that is still open by then. */
  void closeAfter(long delayNanos, Channel channel) {
    Future<?> timeout =
        startTimer(
            delayNanos,
            () -> {
              var _ = channel.close();
            });
    var _ = channel.closeFuture().addListener(_ -> timeout.cancel(false));
  }

  /** Closes a connection that failed. An error other than a lack of buffers halts the node. */
  static void drop(Channel channel, Throwable problem) {
    if (problem instanceof IOException
        || problem instanceof DecoderException
        || problem instanceof PrematureChannelClosureException) {
      LOG.debug("Lost the connection from {}: {}", channel.remoteAddress(), problem.toString());
    } else if (problem instanceof Error && !(problem instanceof OutOfMemoryError)) {
      Fatal.escalate(problem);
    } else {
      LOG.error("Closed the connection from {} after a fault", channel.remoteAddress(), problem);
    }
    var _ = channel.close();
  }
}
