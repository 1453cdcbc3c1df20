package dev.abreast.bench.net;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Where a link runs.
 *
 * @param thread owns the link
 * @param inbox takes a socket's events to that thread, in order
 * @param urgentInbox the same, in the same order, for the events of connecting, which must not wait
 * @param loops gives the thread that reads each new socket
 */
public record LinkOwner(
    Dialer dialer,
    EventExecutor thread,
    Executor inbox,
    Executor urgentInbox,
    Supplier<EventLoop> loops) {
  /** An owner whose links are owned by the thread that reads their sockets. */
  public static LinkOwner onSocketThread(Dialer dialer) {
    EventLoop loop = dialer.nextLoop();
    return new LinkOwner(dialer, loop, Runnable::run, Runnable::run, () -> loop);
  }
}
