package dev.abreast.faults.cluster;

import dev.abreast.faults.load.Load;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Adds crowds and commits in steps, and requires nodes to end groups and to take them all back.
 *
 * <p>The crowds that it took to make nodes shed must be served at the usual rate of commits. All
 * six may be more than the nodes have time for at that rate, so they must be served at a tenth.
 */
final class Overload {
  private static final int CROWDS = 6;
  private static final int SHED_ENOUGH = 50;

  private final Load load;
  private final Duration stepTime;
  private final Consumer<String> log;
  private final Consumer<String> onFailure;
  private int crowds;
  private long shedBefore;

  Overload(Load load, Duration stepTime, Consumer<String> log, Consumer<String> onFailure) {
    this.load = load;
    this.stepTime = stepTime;
    this.log = log;
    this.onFailure = onFailure;
  }

  /** The crowds are all still there afterwards. */
  void run() throws InterruptedException {
    // Only groups that have been live count as shed, and one that comes with the commits may never.
    load.addCrowd(1, UnaryOperator.identity());
    requireAllLive("before the overload");
    shedBefore = load.shedGroups();
    while (crowds < CROWDS && shed() < SHED_ENOUGH) {
      step();
    }
    if (shed() == 0) {
      onFailure.accept("no node ended a group in an overload");
    }
    load.multiplyRate(1);
    requireAllLive("after the overload");

    // A node that sheds at once must still get over as many crowds as one that needs them all.
    load.multiplyRate(10 * crowds);
    for (; crowds < CROWDS; crowds++) {
      load.addCrowd(3, UnaryOperator.identity());
      Thread.sleep(stepTime.dividedBy(4));
    }
    load.multiplyRate(0.1);
    requireAllLive("after the last crowd");
  }

  private void step() throws InterruptedException {
    crowds++;
    load.addCrowd(3, UnaryOperator.identity());
    load.multiplyRate(10 * crowds);
    Thread.sleep(stepTime);
    log.accept("crowds: " + crowds + ", groups shed: " + shed());
  }

  private long shed() {
    return load.shedGroups() - shedBefore;
  }

  private void requireAllLive(String when) throws InterruptedException {
    if (load.awaitFresh()) {
      log.accept("all consoles were live " + when);
    } else {
      onFailure.accept("some consoles did not become live " + when);
    }
  }
}
