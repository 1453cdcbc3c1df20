package dev.abreast.bench.net;

import io.netty.channel.IoEventLoop;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Where a link runs.
 *
 * @param thread owns the link
 * @param inbox takes a socket's events to that thread, in order
 * @param urgentInbox the same for the events of connecting, which may pass those of the inbox
 * @param loops gives the thread that reads each new socket
 */
public record LinkOwner(
    Dialer dialer,
    EventExecutor thread,
    Executor inbox,
    Executor urgentInbox,
    Supplier<IoEventLoop> loops) {
  /** An owner whose links are owned by the thread that reads their sockets. */
  public static LinkOwner onSocketThread(Dialer dialer) {
    IoEventLoop loop = dialer.nextLoop();
    return new LinkOwner(dialer, loop, Runnable::run, Runnable::run, () -> loop);
  }

  /** The timer is a socket thread's, since the owner's own wait behind its inbox. */
  void runUrgentlyIn(long millis, Runnable event) {
    var _ = loops.get().schedule(() -> urgentInbox.execute(event), millis, TimeUnit.MILLISECONDS);
  }
}
