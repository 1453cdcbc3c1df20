package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Whichever of its two threads works, a loop is one executor. */
@Timeout(300)
class SocketLoopTest {
  private static final int TASKS = 5000;

  @AutoClose private final ExecutorService standIn = Executors.newSingleThreadExecutor();
  private final SocketLoop loop =
      new SocketLoop(
          null, Thread.ofPlatform().daemon()::start, EpollIoHandler.newFactory(), standIn);

  /** A loop with no timer wakes each second, which would hide a task that nobody saw. */
  @BeforeEach
  void sleepLong() {
    var _ = loop.schedule(() -> {}, 1, HOURS);
  }

  @AfterEach
  void stop() {
    loop.shutdownGracefully(0, 0, HOURS).syncUninterruptibly();
  }

  @Test
  void everyTaskRunsAloneAndInItsCallersOrder() throws Exception {
    List<Integer> done = new ArrayList<>();
    List<Callable<Boolean>> callers = new ArrayList<>();
    for (int sign : List.of(1, -1)) {
      callers.add(() -> {
        boolean wasInLoop = true;
        for (int i = 1; i <= TASKS; i++) {
          int number = sign * i;
          loop.execute(() -> done.add(number));
          wasInLoop &= i % 10 != 0 || loop.submit(() -> loop.inEventLoop()).get();
        }
        return wasInLoop;
      });
    }

    try (var threads = Executors.newCachedThreadPool()) {
      assertThat(threads.invokeAll(callers)).allMatch(Future::resultNow);
    }
    List<Integer> inOrder = IntStream.rangeClosed(1, TASKS).boxed().toList();
    assertThat(done.stream().filter(n -> n > 0).toList()).isEqualTo(inOrder);
    assertThat(done.stream().filter(n -> n < 0).map(n -> -n).toList()).isEqualTo(inOrder);
  }

  @Test
  void aTimerThatATaskSetsCutsTheSleepShort() throws Exception {
    for (int i = 0; i < 200; i++) {
      var fired = new FutureTask<>(() -> loop.inEventLoop());
      loop.execute(() -> {
        var _ = loop.schedule(fired, 200, MICROSECONDS);
      });

      assertThat(fired.get()).isTrue();
    }
  }

  @Test
  void aShutdownEndsTheSleepThoughTheStandInHasTakenEveryTask() {
    var sockets = new ShutdownBeforeSleep();
    sockets.loop.execute(() -> {});

    assertThat(sockets.wouldSleep.join()).isFalse();
  }

  @Test
  void aStandInThatComesAfterTheShutdownDoesNothing() throws Exception {
    var calls = new LinkedBlockingQueue<Runnable>();
    var ending =
        new SocketLoop(
            null, Thread.ofPlatform().daemon()::start, EpollIoHandler.newFactory(), calls::add);
    Runnable late;
    do {
      ending.execute(() -> {});
      late = calls.poll(10, MILLISECONDS);
    } while (late == null);
    ending.shutdownGracefully(0, 0, HOURS).sync();
    // By then it has been too long on its way to do the work itself.
    Thread.sleep(1);

    assertThatCode(late::run).doesNotThrowAnyException();
  }

  /** Has the stand-in work just before each wait, and at last the loop shut down too. */
  private static final class ShutdownBeforeSleep implements IoHandler {
    final CompletableFuture<Boolean> wouldSleep = new CompletableFuture<>();
    final SocketLoop loop =
        new SocketLoop(null, Thread.ofPlatform().daemon()::start, _ -> this, Runnable::run);

    /** A stand-in whose code is cold comes too late to work. */
    private int rehearsals = 100;

    @Override
    public int run(IoHandlerContext context) {
      if (context.canBlock()) {
        if (--rehearsals == 0) {
          var _ = loop.shutdownGracefully(0, 0, HOURS);
        }
        loop.execute(() -> {});
        if (rehearsals == 0) {
          wouldSleep.complete(context.canBlock());
        }
      }
      return 0;
    }

    @Override
    public IoRegistration register(IoHandle handle) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void wakeup() {}

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
      return false;
    }
  }
}
