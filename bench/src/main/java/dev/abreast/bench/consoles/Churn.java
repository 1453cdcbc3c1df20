package dev.abreast.bench.consoles;

import dev.abreast.bench.measure.Clock;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/** Has consoles, drawn at random, do something at a steady rate. Their thread owns it. */
final class Churn {
  /** A console that is busy with something else passes its turn on, this many times at most. */
  private static final int DRAWS = 32;

  private final List<Console> consoles;
  private final double perSecond;
  private final Predicate<Console> act;
  private final long startNanos = Clock.nanos();
  private long turns;

  /** {@code act} says whether the console could do it. */
  Churn(List<Console> consoles, double perSecond, Predicate<Console> act) {
    this.consoles = consoles;
    this.perSecond = consoles.isEmpty() ? 0 : perSecond;
    this.act = act;
  }

  void takeDueTurns() {
    long due = (long) (perSecond * (Clock.nanos() - startNanos) / Clock.NANOS_PER_SECOND);
    for (; turns < due; turns++) {
      for (int draw = 0; draw < DRAWS; draw++) {
        if (act.test(consoles.get(ThreadLocalRandom.current().nextInt(consoles.size())))) {
          break;
        }
      }
    }
  }
}
