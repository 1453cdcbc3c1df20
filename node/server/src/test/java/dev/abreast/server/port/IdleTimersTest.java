package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.live.LiveEngine;
import dev.abreast.live.console.Lane;
import dev.abreast.live.terms.Host;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.replication.feed.Outflow;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test is the socket thread, and its clock. */
class IdleTimersTest implements SessionThread {
  @AutoClose private final Graph graph = new Graph();
  private final Executor never = _ -> {};
  private final Host host = new Host(never, never, 1, never, 1, () -> 0, () -> 0);
  private final Lane lane =
      new LiveEngine(graph, LiveOptions.forHeap(1L << 30), host, null).lane(never);
  private Runnable sweep;
  private long nanos;

  @ParameterizedTest(name = "a sweep every {0} ms")
  @ValueSource(ints = {20, 100, 400, 800})
  void everyBusyConnectionIsVisitedEach800MillisHoweverLateTheSweepsAre(int gapMillis) {
    var timers = new IdleTimers(this, () -> 0);
    int[] visits = new int[100];
    for (int i = 0; i < visits.length; i++) {
      int slot = i;
      timers.add(_ -> {
        visits[slot]++;
        return 0;
      });
    }

    for (int millis = 0; millis < 1600; millis += gapMillis) {
      nanos += MILLISECONDS.toNanos(gapMillis);
      IntStream.range(0, visits.length).forEach(timers::spoke);
      sweep.run();
    }

    assertThat(visits).containsOnly(2);
  }

  @Test
  void aCrowdThatSpokeAtOnceIsSpreadOutWithinTheProtocolsBounds() {
    var timers = new IdleTimers(this, () -> 0);
    long[] spokeMillis = new long[4600];
    List<Long> silences = new ArrayList<>();
    for (int i = 0; i < spokeMillis.length; i++) {
      int slot = i;
      timers.add(silent -> {
        if (silent) {
          silences.add(unixMillis() - spokeMillis[slot]);
          spokeMillis[slot] = unixMillis();
        }
        return 0;
      });
    }

    while (unixMillis() < 5000) {
      int before = silences.size();
      nanos += MILLISECONDS.toNanos(20);
      sweep.run();
      assertThat(silences.size() - before).isLessThanOrEqualTo(spokeMillis.length / 20);
    }

    assertThat(silences).allMatch(millis -> millis >= 500 && millis <= 940);
    assertThat(silences).hasSizeLessThan(6 * spokeMillis.length);
    assertThat(silences.reversed().subList(0, spokeMillis.length))
        .allMatch(millis -> millis >= 900);
    assertThat(LongStream.of(spokeMillis)).allMatch(millis -> millis > 4000);
  }

  @Test
  void aPatientClientsSilencesAreLongExceptJustAfterItsRequests() {
    var timers = new IdleTimers(this, () -> 0);
    List<Long> broken = new ArrayList<>();
    int slot = timers.add(silent -> silent && broken.add(unixMillis()) ? 1 : 0);

    timers.heardFromPatient(slot);
    sweepUntil(400);
    timers.spoke(slot);
    sweepUntil(5600);
    timers.heardFromPatient(slot);
    sweepUntil(9000);

    assertThat(broken).containsExactly(1320L, 2740L, 4160L, 5580L, 6520L, 7940L);
  }

  @Test
  void aSlotThatWasAPatientClientsHasShortSilencesForTheNext() {
    var timers = new IdleTimers(this, () -> 0);
    int slot = timers.add(_ -> 0);
    timers.heardFromPatient(slot);
    sweepUntil(1000);
    timers.remove(slot);
    List<Long> broken = new ArrayList<>();

    assertThat(timers.add(silent -> silent && broken.add(unixMillis()) ? 1 : 0)).isEqualTo(slot);
    sweepUntil(3000);

    assertThat(broken).containsExactly(1920L, 2840L);
  }

  private void sweepUntil(long millis) {
    while (unixMillis() < millis) {
      nanos += MILLISECONDS.toNanos(20);
      sweep.run();
    }
  }

  @Test
  void afterAStallTheLongestSilencesAreBrokenFirst() {
    var timers = new IdleTimers(this, () -> 0);
    List<Integer> broken = new ArrayList<>();
    for (int slot : List.of(0, 1, 2, 3)) {
      timers.add(_ -> {
        broken.add(slot);
        return 0;
      });
    }
    List<Integer> spoken = List.of(2, 0, 3, 1);
    for (int slot : spoken) {
      nanos += MILLISECONDS.toNanos(1);
      timers.spoke(slot);
    }

    nanos += MILLISECONDS.toNanos(1000);
    sweep.run();

    assertThat(broken).isEqualTo(spoken);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    sweep = task;
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public Lane lane() {
    return lane;
  }

  @Override
  public Rebalancer rebalancer() {
    return new Rebalancer(_ -> Outflow.NONE, () -> 0, () -> 0);
  }

  @Override
  public NodeLagNotifier lagNotifier() {
    return new NodeLagNotifier(() -> 0, () -> false, () -> 0);
  }

  @Override
  public long nanoTime() {
    return nanos;
  }

  @Override
  public long unixMillis() {
    return NANOSECONDS.toMillis(nanos);
  }
}
