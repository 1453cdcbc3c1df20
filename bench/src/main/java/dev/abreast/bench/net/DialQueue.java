package dev.abreast.bench.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.abreast.bench.measure.Clock;
import io.netty.channel.IoEventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The sockets that one thread has yet to dial. A real console has a processor of its own, but
 * thousands here share one. If all began at once, none would end before the last, and many would
 * time out on the generator's own account. So it dials a few for each look at its sockets. It never
 * waits for an answer, so a slow node still meets the whole crowd. Only that thread calls it.
 */
final class DialQueue {
  private static final int LEAST_IN_A_TURN = 4;
  private static final int MOST_IN_A_TURN = 32;

  /** A thread whose other work makes its turns long still dials this often. */
  private static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(5);

  private final IoEventLoop loop;
  private final Queue<Runnable> dials = new ArrayDeque<>();
  private boolean isTurnAsked;

  DialQueue(IoEventLoop loop) {
    this.loop = loop;
  }

  void add(Runnable dial) {
    dials.add(dial);
    askForTurn();
  }

  private void askForTurn() {
    if (!isTurnAsked && !dials.isEmpty() && !loop.isShuttingDown()) {
      isTurnAsked = true;
      long askedNanos = Clock.nanos();
      var _ = loop.schedule(() -> takeTurn(askedNanos), 0, NANOSECONDS);
    }
  }

  private void takeTurn(long askedNanos) {
    isTurnAsked = false;
    long due = (Clock.nanos() - askedNanos) / LONGEST_GAP_NANOS;
    for (int n = Math.clamp(due, LEAST_IN_A_TURN, MOST_IN_A_TURN); n > 0 && !dials.isEmpty(); n--) {
      dials.remove().run();
    }
    askForTurn();
  }
}
