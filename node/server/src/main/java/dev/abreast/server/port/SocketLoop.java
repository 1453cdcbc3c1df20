package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * An event loop whose tasks a stand-in runs while its own thread sleeps. An ordinary batch has a
 * few pushes for each of a node's loops, and to wake a thread costs more than to write those. So
 * one stand-in serves them all, and a loop's own thread wakes only for its sockets, for its timers,
 * and when the stand-in is behind. The two never work at once, so to all other code they are one
 * thread.
 */
final class SocketLoop extends SingleThreadIoEventLoop {
  /** Tasks that have waited longer for the stand-in go to the loop's own thread. */
  private static final long PATIENCE_NANOS = MICROSECONDS.toNanos(500);

  private final Executor standIn;
  private final Sleep sleep = new Sleep();

  /** The right to work, which the loop's own thread holds except while it sleeps. */
  private final Semaphore turn = new Semaphore(0);

  /** Whether nobody would see a new task. */
  private final AtomicBoolean isUnattended = new AtomicBoolean();

  /** How many connections wait to be registered. */
  private final AtomicInteger arrivals = new AtomicInteger();

  private volatile @Nullable Thread standingIn;

  SocketLoop(IoEventLoopGroup group, Executor threads, IoHandlerFactory sockets, Executor standIn) {
    super(group, threads, sockets);
    this.standIn = standIn;
  }

  @Override
  public void execute(Runnable task) {
    lazyExecute(task);
    if (isUnattended.get() && isUnattended.compareAndSet(true, false)) {
      long calledNanos = System.nanoTime();
      standIn.execute(() -> standIn(calledNanos));
    }
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return super.inEventLoop(thread) || thread == standingIn;
  }

  @Override
  public ChannelFuture register(ChannelPromise promise) {
    arrivals.incrementAndGet();
    return super.register(promise.addListener(_ -> arrivals.decrementAndGet()));
  }

  /**
   * The stand-in registers no connection. The loop's own thread may hold an event of a closed one,
   * whose descriptor had the same number.
   */
  @Override
  protected @Nullable Runnable pollTask() {
    return standingIn == null || (hasTasks() && arrivals.get() == 0) ? super.pollTask() : null;
  }

  @Override
  protected int runIo() {
    if (hasTasks() || hasScheduledTasks()) {
      return super.runIo();
    }
    sleep.begin(deadlineNanos());
    try {
      return ioHandler().run(sleep);
    } finally {
      sleep.end();
    }
  }

  private void standIn(long calledNanos) {
    if (System.nanoTime() - calledNanos > PATIENCE_NANOS) {
      wakeOwnThread();
    } else if (!turn.hasQueuedThreads() && turn.tryAcquire()) {
      standingIn = Thread.currentThread();
      runAllTasks(PATIENCE_NANOS);
      boolean wouldOversleep = deadlineNanos() < sleep.untilNanos;
      isUnattended.set(true);
      boolean hasMore = hasTasks();
      standingIn = null;
      turn.release();
      if (hasMore || wouldOversleep) {
        wakeOwnThread();
      }
    }
  }

  private void wakeOwnThread() {
    try {
      super.execute(() -> {});
    } catch (RejectedExecutionException _) {
      // The loop has ended while the stand-in was on its way, and has run its last tasks itself.
    }
  }

  /** What the wait for the sockets may know of the loop while its thread lacks the turn. */
  private final class Sleep implements IoHandlerContext {
    private long untilNanos;
    private boolean isOn;

    void begin(long untilNanos) {
      this.untilNanos = untilNanos;
      isOn = true;
      turn.release();
      isUnattended.set(true);
    }

    void end() {
      if (isOn) {
        isOn = false;
        turn.acquireUninterruptibly();
        isUnattended.set(false);
      }
    }

    /** The stand-in may have taken the task by which Netty announces a shutdown. */
    @Override
    public boolean canBlock() {
      return !hasTasks() && !isShuttingDown();
    }

    @Override
    public long delayNanos(long nowNanos) {
      return Math.max(0, untilNanos - ticker().nanoTime());
    }

    @Override
    public long deadlineNanos() {
      return untilNanos;
    }

    /** Netty asks this after its wait, and before it handles any socket. */
    @Override
    public boolean shouldReportActiveIoTime() {
      end();
      return false;
    }
  }
}
