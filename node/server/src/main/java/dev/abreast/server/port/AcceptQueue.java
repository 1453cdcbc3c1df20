package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The connections that a socket thread has accepted and has yet to read. It starts a few for each
 * look at its sockets, so a crowd's handshakes hold up neither those that it serves, nor each
 * other: some end early, where all would end late. A connection that waits holds no buffer and no
 * TLS state. Only its socket thread calls this.
 */
final class AcceptQueue<C> {
  static final int LEAST_IN_A_TURN = 4;
  static final int MOST_IN_A_TURN = 32;

  /** A thread whose other work makes its turns long still starts one this often. */
  static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(5);

  /**
   * Once the oldest has waited this long, the newest go first. Clients give up after 2 s, so the
   * oldest of a long queue would each leave in the middle of a handshake.
   */
  static final long LONG_WAIT_NANOS = MILLISECONDS.toNanos(500);

  private record Waiting(Runnable start, long sinceNanos) {}

  private final Executor afterReading;
  private final LongSupplier clock;
  private final SequencedMap<C, Waiting> waiting = new LinkedHashMap<>();
  private int startedInTurn;
  private long turnNanos;

  /** Takes what runs a task once the thread has looked at its sockets again. */
  AcceptQueue(Executor afterReading, LongSupplier clock) {
    this.afterReading = afterReading;
    this.clock = clock;
  }

  /** Runs {@code start} now or in a later turn, and says whether it was now. */
  boolean add(C connection, Runnable start) {
    if (startedInTurn >= LEAST_IN_A_TURN) {
      waiting.put(connection, new Waiting(start, clock.getAsLong()));
      return false;
    }
    start(start);
    return true;
  }

  /** Forgets one that has closed, if it still waits. */
  void remove(C connection) {
    waiting.remove(connection);
  }

  private void start(Runnable start) {
    if (startedInTurn++ == 0) {
      turnNanos = clock.getAsLong();
      afterReading.execute(this::takeTurn);
    }
    start.run();
  }

  private void takeTurn() {
    long nowNanos = clock.getAsLong();
    int most =
        Math.clamp((nowNanos - turnNanos) / LONGEST_GAP_NANOS, LEAST_IN_A_TURN, MOST_IN_A_TURN);
    startedInTurn = 0;
    while (startedInTurn < most && !waiting.isEmpty()) {
      boolean isLong = nowNanos - waiting.firstEntry().getValue().sinceNanos() > LONG_WAIT_NANOS;
      Map.Entry<C, Waiting> next = isLong ? waiting.pollLastEntry() : waiting.pollFirstEntry();
      start(next.getValue().start());
    }
  }
}
