package dev.abreast.graph.decide;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four nodes as one queue of commits, whose lag the leader hears of a quarter second late. */
class FlowControlTest {
  private static final int STEP_MILLIS = 5;
  private static final int TICK_MILLIS = 125;
  private static final int USUAL = 2000;

  private final FlowControl flow = new FlowControl();
  private final RateLimit limit = new RateLimit();
  private final Queue<Long> backlog = new ArrayDeque<>();
  private final Queue<ConsoleLag> reports = new ArrayDeque<>();
  private int capacity = 2400;
  private int groupsOfEach = 1000;
  private int nodes = 4;

  /** A lag that one node, or each, has whatever the commits do. */
  private long lagOfOne;

  private long lagOfAll;
  private long waitMillis;
  private long nowMillis;
  private long offered;
  private long admitted;

  private record Result(double admittedPerSecond, long refused, long modestRefused, long worst) {}

  /** One origin offers the rate, and another a commit at each tick. */
  private Result run(double seconds, int rate) {
    long offeredBefore = offered;
    long admittedBefore = admitted;
    long modestRefused = 0;
    long worst = 0;
    for (long end = nowMillis + (long) (1000 * seconds); nowMillis < end; ) {
      nowMillis += STEP_MILLIS;
      for (int i = 0; i < rate * STEP_MILLIS / 1000; i++) {
        offer(1);
      }
      for (int i = 0; i < capacity * STEP_MILLIS / 1000; i++) {
        backlog.poll();
      }
      long lag = backlog.isEmpty() ? 0 : nowMillis - backlog.element();
      worst = Math.max(worst, lag);
      if (nowMillis % TICK_MILLIS == 0) {
        modestRefused += offer(2) ? 0 : 1;
        tick(lag + lagOfAll);
      }
    }
    long taken = admitted - admittedBefore;
    return new Result(taken / seconds, offered - offeredBefore - taken, modestRefused, worst);
  }

  private boolean offer(long origin) {
    offered++;
    boolean isAdmitted = limit.admits(origin, nowMillis);
    if (isAdmitted) {
      limit.take(origin, 1);
      admitted++;
      backlog.add(nowMillis);
    }
    return isAdmitted;
  }

  private void tick(long lag) {
    ConsoleLag each = ConsoleLag.of(groupsOfEach, lag);
    ConsoleLag all = ConsoleLag.of(groupsOfEach, lag + lagOfOne);
    for (int node = 1; node < nodes; node++) {
      all = all.plus(each);
    }
    reports.add(all);
    ConsoleLag heard = reports.size() > 2 ? reports.remove() : ConsoleLag.NONE;
    limit.setRate(flow.tick(nowMillis, heard, waitMillis, offered, admitted), nowMillis);
  }

  @ParameterizedTest
  @CsvSource({"2200, 2, 1000", "2400, 2, 1000", "3400, 2, 1000", "2400, 4, 3000"})
  void aSurgeIsRefusedAndConsolesStayFresh(int capacity, int factor, long mostLagMillis) {
    this.capacity = capacity;
    run(20, USUAL);
    assertThat(run(15, factor * USUAL).worst).isLessThan(mostLagMillis);
    Result steady = run(45, factor * USUAL);
    assertThat(steady.worst).isLessThan(500);
    assertThat(steady.admittedPerSecond).isGreaterThan(0.95 * capacity);
    assertThat(steady.modestRefused).isZero();
    run(5, USUAL);
    assertThat(limit.rate()).isInfinite();
    assertThat(backlog).hasSizeLessThan(10);
  }

  @Test
  void aHotCommitOrAShortBurstRefusesNothing() {
    run(20, USUAL);
    lagOfAll = 1500;
    long refused = run(1.5, USUAL).refused;
    lagOfAll = 0;
    refused += run(5, USUAL).refused + run(0.25, 4 * USUAL).refused + run(10, USUAL).refused;
    assertThat(refused).isZero();
  }

  @Test
  void aStragglerAmongManyNodesRefusesNothingEvenAsTheLoadBegins() {
    nodes = 100;
    run(20, 0);
    lagOfOne = 1000;
    assertThat(run(60, USUAL).refused).isZero();
  }

  @Test
  void aSurgeIsRefusedAmongManyNodesToo() {
    nodes = 100;
    lagOfOne = 1000;
    run(20, USUAL);
    run(15, 2 * USUAL);
    Result steady = run(45, 2 * USUAL);
    assertThat(steady.worst).isLessThan(1000);
    assertThat(steady.admittedPerSecond).isGreaterThan(0.9 * capacity);
  }

  @Test
  void oneSlowNodeRefusesNothingAtTheUsualRate() {
    run(20, USUAL);
    lagOfOne = 5000;
    assertThat(run(60, USUAL).refused).isZero();
  }

  @Test
  void oneSlowNodeCannotStopASurge() {
    capacity = 100_000;
    run(20, 0);
    lagOfOne = 5000;
    assertThat(run(30, 20_000).admittedPerSecond).isGreaterThan(4500);
  }

  @Test
  void aPassingLagAtTheStartOfTrafficCostsFewCommits() {
    run(20, 0);
    lagOfAll = 1000;
    assertThat(run(5, USUAL).admittedPerSecond).isGreaterThan(USUAL / 4.0);
    lagOfAll = 130;
    run(5, USUAL);
    assertThat(run(5, USUAL).refused).isZero();
  }

  @Test
  void theLeadersOwnQueueSetsALimitOnlyOnceItHasStood() {
    run(20, 0);
    waitMillis = 600;
    assertThat(run(2.5, USUAL).refused).isZero();
    assertThat(run(2, USUAL).refused).isPositive();
  }

  @Test
  void aCrowdIsLeftToTheNodesThatItCameTo() {
    run(20, USUAL);
    groupsOfEach *= 2;
    run(0.25, USUAL);
    lagOfAll = 1000;
    assertThat(run(9, USUAL).refused).isZero();
  }

  @Test
  void nodesThatAllBecomeSlowerCatchUp() {
    run(20, USUAL);
    capacity = 1400;
    run(15, USUAL);
    Result steady = run(30, USUAL);
    assertThat(steady.worst).isLessThan(500);
    assertThat(steady.admittedPerSecond).isGreaterThan(0.95 * capacity);
  }

  @Test
  void aLaterSpellAsLeaderStartsWithNoLimit() {
    run(20, USUAL);
    run(10, 2 * USUAL);
    assertThat(flow.tick(nowMillis + 10_000, ConsoleLag.NONE, 0, offered, admitted)).isInfinite();
  }

  @Test
  void aLoaderOfHugeCommitsIsNotRefused() {
    limit.setRate(100, 0);
    for (long millis = 0; millis < 5000; millis += 25) {
      assertThat(limit.admits(1, millis)).isTrue();
      limit.take(1, 16_000);
    }
  }
}
