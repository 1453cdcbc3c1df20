package dev.abreast.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.abreast.bench.workload.Workload.Tag;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two plain consoles and a slow one. The window runs from 1 s to 11 s. */
class ScorerTest {
  private static final int SLOW = 2;

  private final Window window = new Window();
  private final Findings violations = new Findings();
  private final Ledger ledger = new Ledger(window, 100, violations);
  private final Scorer scorer =
      new Scorer(List.of(Tag.PLAIN, Tag.PLAIN, Tag.SLOW), window, ledger, violations);
  private long commits;

  @BeforeEach
  void join() {
    window.open(ms(1000));
    for (int console = 0; console < 3; console++) {
      scorer.accept(List.of(new Sample.Joined(console, ms(10), ms(5))));
    }
  }

  @Test
  void timesAMergedPushFromItsFirstCommit() {
    commit(101, 2000, false);
    commit(102, 2040, false);
    push(0, 101, 102, 2050);

    assertThat(report().freshMs().max()).isCloseTo(50, within(0.1));
  }

  @Test
  void countsGoodputAndShedCommitsApartAndTimesPushesFromTheAckToo() {
    ledger.onSent(3);
    ledger.onAccepted(0, ms(2000), false, 101, ms(2010));
    ledger.onShed(1, ms(2001), ms(2006));
    ledger.onAccepted(2, ms(2002), false, 102, ms(5000));
    push(0, 102, 102, 5020);

    Report report = report();

    assertThat(List.of(report.commitsPerS(), report.goodputPerS(), report.shedPerS()))
        .containsExactly(0.2, 0.1, 0.1);
    assertThat(report.shedMs().max()).isCloseTo(5, within(0.1));
    assertThat(report.freshFromAckMs().max()).isCloseTo(20, within(0.1));
  }

  @Test
  void timesTheChangesThatWereAskedForInTheWindow() {
    scorer.accept(
        List.of(new Sample.Changed(0, ms(1100), ms(500)), new Sample.Changed(1, ms(2030), ms(30))));

    Report report = report();

    assertThat(report.churn().changeMs().count()).isEqualTo(1);
    assertThat(report.churn().changeMs().max()).isCloseTo(30, within(0.1));
    assertThat(report.freshMs().count()).isZero();
  }

  @Test
  void countsMovesByReasonAndTellsRefusedConsolesFromOtherLostOnes() {
    scorer.accept(
        List.of(
            new Sample.Dropped(0, ms(2000), "lagged by 1500 ms"),
            new Sample.Dropped(SLOW, ms(2000), "lagged by 1720 ms"),
            new Sample.TurnedAway(1, "overloaded"),
            new Sample.Lost(0, ms(3000), "gone"),
            new Sample.Lost(1, ms(3000), "gone")));

    Report report = report();

    assertThat(report.moves()).isEqualTo(Map.of("lagged by N ms", 2L, "overloaded", 1L));
    assertThat(report.lostConsoles()).isEqualTo(2);
    assertThat(report.refusedConsoles()).isEqualTo(1);
  }

  @Test
  void countsTheSecondsInWhichConsolesAreDownOrOverASecondBehind() {
    commit(101, 2000, false);
    push(1, 101, 101, 2900);
    push(0, 101, 101, 4500);
    push(SLOW, 101, 101, 9000);
    scorer.accept(
        List.of(new Sample.Dropped(1, ms(4250), "closed"), new Sample.Lost(0, ms(10_500), "gone")));
    push(1, 101, 101, 5000);

    assertThat(report().stale().stream().filter(second -> second.consoleS() > 0))
        .containsExactly(
            new Report.Stale(2, 1, 1.5),
            new Report.Stale(3, 1.25, 0.75),
            new Report.Stale(9, 0.5, 0.5));
  }

  @Test
  void waitsForAnAnswerThatComesAfterItsPush() {
    ledger.onSent(2);
    ledger.onAccepted(1, ms(2010), false, 102, ms(2012));
    push(0, 101, 102, 2020);
    ledger.onAccepted(0, ms(2000), false, 101, ms(2500));

    assertThat(report().freshMs().max()).isCloseTo(20, within(0.1));
  }

  @Test
  void leavesOutTheWarmupAndTheTaggedConsoles() {
    commit(101, 900, false);
    commit(102, 2000, false);
    push(0, 101, 101, 950);
    push(SLOW, 102, 102, 2700);

    Report report = report();
    assertThat(report.freshMs().count()).isZero();
    assertThat(report.ackMs().count()).isEqualTo(1);
    assertThat(report.staleShare()).isZero();
    assertThat(report.slow().freshMs().max()).isCloseTo(700, within(1.0));
    assertThat(report.slow().staleShare()).isCloseTo(0.06, within(1e-9));
  }

  @Test
  void countsPushesThatSpanAHotCommitApartAndFromTheirFirst() {
    commit(101, 1990, false);
    commit(102, 2000, true);
    commit(103, 2010, false);
    commit(104, 2500, false);
    push(1, 103, 103, 2017);
    push(0, 101, 103, 2060);
    push(1, 104, 104, 2503);

    Report report = report();
    assertThat(report.hotMs().count()).isEqualTo(1);
    assertThat(report.hotMs().max()).isCloseTo(70, within(0.1));
    assertThat(report.freshMs().count()).isEqualTo(2);
    assertThat(report.hot().untouchedFreshMs().count()).isEqualTo(1);
    assertThat(report.hot().untouchedFreshMs().max()).isCloseTo(7, within(0.1));
  }

  @Test
  void countsLateAndDisconnectedTimeOnce() {
    commit(101, 2000, false);
    commit(102, 2100, false);
    commit(103, 5500, false);
    push(0, 101, 101, 2400);
    push(0, 102, 102, 2600);
    scorer.accept(List.of(new Sample.Dropped(1, ms(5000), "closed")));
    push(1, 103, 103, 6500);

    Report report = report();
    assertThat(report.staleShare()).isCloseTo((500 + 1500) / 20_000.0, within(1e-9));
    assertThat(report.outages()).containsExactly(new Report.Outage(4.0, 1, 1500, 1500, "closed"));
    assertThat(report.unmovedFreshMs().count()).isEqualTo(2);
  }

  @Test
  void tellsALongOutageFromTheWaitOfEachConsole() {
    commit(101, 5000, false);
    commit(102, 5100, false);
    scorer.accept(List.of(new Sample.Dropped(0, ms(5000), "closed")));
    push(0, 101, 101, 5300);
    push(0, 102, 102, 5400);
    scorer.accept(List.of(new Sample.Dropped(1, ms(5350), "closed")));
    push(1, 101, 102, 5700);

    assertThat(report().outages()).containsExactly(new Report.Outage(4.0, 2, 700, 400, "closed"));
  }

  @Test
  void failsARunThatFallsShortOfItsRate() {
    commit(101, 2000, false);

    assertThat(report().problems()).singleElement().asString().contains("under 99%");
  }

  @Test
  void neverUnderstatesATimeFromAnotherMachine() {
    RemoteClock clock = new RemoteClock();
    long offset = ms(-3_600_000);
    for (long tripMillis : new long[] {9, 2, 30}) {
      clock.observe(ms(4_000_000), ms(4_000_000) + offset + ms(tripMillis));
    }

    assertThat(clock.offsetNanos()).isEqualTo(offset + ms(2));
  }

  @Test
  void takesABacklogOfMessagesForNoShiftOfTheClock() {
    RemoteClock clock = new RemoteClock();
    for (long second = 0; second <= 10; second++) {
      clock.observe(ms(1000 * second), ms(1000 * second + 2 + 500 * second));
    }

    assertThat(clock.offsetNanos()).isBetween(ms(2), ms(7));
  }

  private void commit(long revision, long dueMillis, boolean hot) {
    ledger.onSent(1);
    ledger.onAccepted(commits++, ms(dueMillis), hot, revision, ms(dueMillis + 1));
  }

  private void push(int console, long first, long revision, long millis) {
    scorer.accept(List.of(new Sample.Pushed(console, ms(millis), first, revision, 100, false)));
  }

  private Report report() {
    window.close(ms(11_000));
    return scorer.report(
        new Report.Run(1, 1, 0, 0, 1, commits, 0, List.of()), new Vitals.Reading(0, 0));
  }

  private static long ms(long millis) {
    return millis * Clock.NANOS_PER_MILLI;
  }
}
