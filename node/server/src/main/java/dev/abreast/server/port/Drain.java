package dev.abreast.server.port;

import java.time.Duration;

/**
 * Decides how fast a stopping node sends its clients away. It keeps a window of handovers under
 * way, which grows while the other nodes take them quickly and shrinks while they don't. Only when
 * its time runs out does it go on regardless. Any thread may call it.
 */
final class Drain {
  static final Duration STEP = Duration.ofMillis(20);

  /** After this long, clients are sent away at the top rate. The last is told 5 s later. */
  static final Duration PATIENCE = Duration.ofSeconds(12);

  /** The top rate is 500 a second, or what tells all clients in so many steps. */
  private static final int FEWEST_STEPS = 250;

  private static final int LEAST_TOP_RATE = 10;
  private static final int LEAST_WINDOW = 2;
  private static final int CLIENTS_A_PLACE = 100;
  private static final Duration QUICK = Duration.ofMillis(500);
  private static final Duration SLOW = Duration.ofSeconds(1);

  private final int mostInStep;
  private final int leastWindow;
  private int window;
  private int underWay;

  Drain(int clients) {
    mostInStep = Math.max(LEAST_TOP_RATE, Math.ceilDiv(clients, FEWEST_STEPS));
    leastWindow = Math.max(LEAST_WINDOW, clients / CLIENTS_A_PLACE);
    window = leastWindow;
  }

  /** How long telling all clients may take. */
  static Duration longest() {
    return PATIENCE.plus(STEP.multipliedBy(FEWEST_STEPS));
  }

  /** How many clients may be told in one step. */
  int mostInStep() {
    return mostInStep;
  }

  /** Says whether one more client may be told. If so, {@link #onLeft} must follow. */
  synchronized boolean begin(Duration sinceStart) {
    boolean mayBegin = underWay < window || sinceStart.compareTo(PATIENCE) >= 0;
    underWay += mayBegin ? 1 : 0;
    return mayBegin;
  }

  /** A client has left, so long after it was told. Zero is for one that needs nothing of others. */
  synchronized void onLeft(Duration took) {
    if (took.compareTo(SLOW) > 0) {
      window = Math.max(leastWindow, window - 1);
    } else if (took.isPositive() && took.compareTo(QUICK) < 0 && underWay > window / 2) {
      window++;
    }
    underWay--;
  }
}
