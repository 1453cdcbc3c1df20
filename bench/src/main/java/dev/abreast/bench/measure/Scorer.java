package dev.abreast.bench.measure;

import dev.abreast.bench.workload.Workload.Tag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Joins the consoles' samples with the ledger. Samples wait, in order, until the ledger is complete
 * for their revisions. Any thread may call it.
 */
public final class Scorer {
  private static final long STALE_AFTER_NANOS = 100 * Clock.NANOS_PER_MILLI;
  private static final Pattern NUMBER = Pattern.compile("\\d+([.,]\\d+)*");
  private static final int MOST_REASONS = 30;
  private static final long NEVER = Long.MAX_VALUE;

  /** One console's history, so far as it is still needed. */
  private static final class Seat {
    final Cohort cohort;
    final boolean plain;
    long joinedNanos = NEVER;
    long downSinceNanos = NEVER;
    long staleCountedToNanos;
    long staleSinceNanos;
    boolean moved;
    boolean turnedAway;
    boolean lost;

    Seat(Cohort cohort, boolean plain) {
      this.cohort = cohort;
      this.plain = plain;
    }
  }

  private final Window window;
  private final Ledger ledger;
  private final Findings violations;
  private final Findings losses = new Findings();
  private final Findings moves = new Findings();
  private final Cohort plain = new Cohort();
  private final Cohort slow = new Cohort();
  private final Cohort expensive = new Cohort();
  private final List<Seat> seats = new ArrayList<>();
  private final Deque<Sample> waiting = new ArrayDeque<>();
  private final Outages outages;
  private final Series series;
  private final Series fromAckSeries;
  private final Latencies freshFromAck = new Latencies();
  private final StaleSeconds staleSeconds;
  private final StaleSeconds staleFromAck;
  private final ChurnScore churn;
  private final Map<String, Long> movesByReason = new TreeMap<>();
  private Vitals.Reading hostVitals = new Vitals.Reading(0, 0);
  private long emptyPushes;
  private long refusedConsoles;
  private long checked;
  private long unchecked;

  /**
   * Starts with no console joined.
   *
   * @param tags one for each console
   */
  public Scorer(List<Tag> tags, Window window, Ledger ledger, Findings violations) {
    this.window = window;
    this.ledger = ledger;
    this.violations = violations;
    outages = new Outages(window);
    series = new Series(window);
    fromAckSeries = new Series(window);
    staleSeconds = new StaleSeconds(window, tags.size());
    staleFromAck = new StaleSeconds(window, tags.size());
    churn = new ChurnScore(window);
    for (Tag tag : tags) {
      Cohort cohort =
          switch (tag) {
            case PLAIN -> plain;
            case SLOW -> slow;
            case EXPENSIVE -> expensive;
          };
      cohort.consoles++;
      seats.add(new Seat(cohort, tag == Tag.PLAIN));
    }
  }

  public synchronized void accept(List<Sample> samples) {
    waiting.addAll(samples);
    scoreThrough(ledger.settledRevision());
  }

  private void scoreThrough(long revision) {
    while (!waiting.isEmpty()
        && !(waiting.getFirst() instanceof Sample.Pushed push && push.revision() > revision)) {
      score(waiting.removeFirst());
    }
  }

  private void score(Sample sample) {
    switch (sample) {
      case Sample.Pushed push -> onPush(push);
      case Sample.Joined(int console, long nanos, long waitedNanos) -> {
        Seat seat = seats.get(console);
        seat.joinedNanos = nanos;
        seat.turnedAway = false;
        seat.cohort.firstSnapshot.record(waitedNanos);
        if (window.contains(nanos)) {
          seat.cohort.firstSnapshotUnderLoad.record(waitedNanos);
        }
      }
      case Sample.Replaced(int console, long nanos, long waitedNanos) -> {
        long grace = seats.get(console).turnedAway ? 0 : StaleSeconds.AFTER_NANOS;
        countStaleSeconds(console, nanos - waitedNanos + grace, nanos);
        seats.get(console).turnedAway = false;
        churn.onReplaced(nanos, waitedNanos);
      }
      case Sample.Changed(int console, long nanos, long waitedNanos) -> {
        countStaleSeconds(console, nanos - waitedNanos + StaleSeconds.AFTER_NANOS, nanos);
        countStaleness(seats.get(console), NEVER, nanos);
        churn.onChanged(nanos, waitedNanos);
      }
      case Sample.ChangeRefused(int console, String reason) -> churn.onRefused(console, reason);
      case Sample.TurnedAway(int console, String reason) -> {
        seats.get(console).turnedAway = true;
        countMove(reason);
      }
      case Sample.Dropped(int console, long nanos, String reason) -> {
        countMove(reason);
        Seat seat = seats.get(console);
        if (seat.downSinceNanos == NEVER) {
          seat.downSinceNanos = nanos;
          seat.moved = true;
          seat.cohort.reconnects++;
          String when = nanos < window.from() ? "before" : nanos > window.to() ? "after" : "in";
          moves.add("console %d, %s the window: %s".formatted(console, when, reason));
          if (seat.plain) {
            outages.onDropped(nanos, 1, reason);
          }
        }
      }
      case Sample.Lost(int console, long nanos, String reason) -> {
        Seat seat = seats.get(console);
        refusedConsoles += !seat.lost && (seat.joinedNanos == NEVER || seat.turnedAway) ? 1 : 0;
        seat.downSinceNanos = Math.min(seat.downSinceNanos, seat.joinedNanos == NEVER ? 0 : nanos);
        seat.joinedNanos = seat.joinedNanos == NEVER ? 0 : seat.joinedNanos;
        if (!seat.lost) {
          seat.lost = true;
          losses.add("console " + console + ": " + reason);
        }
      }
      case Sample.Checked(boolean compared) -> {
        checked += compared ? 1 : 0;
        unchecked += compared ? 0 : 1;
      }
      case Sample.Violation(String description) -> violations.add(description);
      case Sample.Finished(Vitals.Reading vitals) -> hostVitals = hostVitals.plus(vitals);
      case Sample.Ready _ -> {}
    }
  }

  /** Reasons that differ only in their numbers are one. */
  private void countMove(String reason) {
    String kind = NUMBER.matcher(reason).replaceAll("N");
    boolean fits = movesByReason.size() < MOST_REASONS || movesByReason.containsKey(kind);
    movesByReason.merge(fits ? kind : "other reasons", 1L, Long::sum);
  }

  private void onPush(Sample.Pushed push) {
    Seat seat = seats.get(push.console());
    seat.cohort.resyncs += push.snapshot() ? 1 : 0;
    if (window.contains(push.nanos())) {
      seat.cohort.pushes++;
      series.at(push.nanos()).events++;
      emptyPushes += push.first() < 0 ? 1 : 0;
    }
    long due = push.first() < 0 ? Ledger.UNKNOWN : ledger.firstDueIn(push.first(), push.revision());
    if (due == Ledger.UNKNOWN) {
      countStaleSeconds(push.console(), NEVER, push.nanos());
    } else {
      long ack = ledger.firstAckIn(push.first(), push.revision());
      countStaleSeconds(staleSeconds, push.console(), due + StaleSeconds.AFTER_NANOS, push.nanos());
      countStaleSeconds(staleFromAck, push.console(), ack + StaleSeconds.AFTER_NANOS, push.nanos());
    }
    countStaleness(seat, due == Ledger.UNKNOWN ? NEVER : due + STALE_AFTER_NANOS, push.nanos());
    if (due != Ledger.UNKNOWN) {
      countLatency(seat, due, push);
    }
  }

  private void countLatency(Seat seat, long due, Sample.Pushed push) {
    if (!seat.moved && due >= window.from()) {
      seat.cohort.unmovedFresh.record(push.nanos() - due);
    }
    if (seat.plain && due >= window.from()) {
      long lateNanos = Math.max(0, push.nanos() - ledger.firstAckIn(push.first(), push.revision()));
      freshFromAck.record(lateNanos);
      fromAckSeries.at(due).latencies.record(lateNanos);
    }
    Long hot = ledger.hotRevisions().floor(push.revision());
    if (hot != null && hot >= push.first()) {
      for (long revision : ledger.hotRevisions().subSet(push.first(), true, hot, true)) {
        if (ledger.dueAt(revision) >= window.from()) {
          seat.cohort.onHotPush(revision, ledger.dueAt(revision), due, push);
        }
      }
    } else if (due >= window.from()) {
      seat.cohort.fresh.record(push.nanos() - due);
      if (seat.plain) {
        series.at(due).latencies.record(push.nanos() - due);
        if (hot != null) {
          seat.cohort.onPushAfterHot(hot, ledger.dueAt(hot), due, push);
        }
      }
    }
  }

  private void countStaleSeconds(int console, long overdueNanos, long nanos) {
    countStaleSeconds(staleSeconds, console, overdueNanos, nanos);
    countStaleSeconds(staleFromAck, console, overdueNanos, nanos);
  }

  /** A resume's {@code first} may lie well before the failure, so that counts from the drop. */
  private void countStaleSeconds(StaleSeconds sum, int console, long overdueNanos, long nanos) {
    Seat seat = seats.get(console);
    if (!seat.cohort.equals(slow)) {
      sum.add(console, seat.downSinceNanos == NEVER ? overdueNanos : seat.downSinceNanos, nanos);
    }
  }

  /** The console was stale from {@code overdueNanos}, or from its drop, until {@code nanos}. */
  private void countStaleness(Seat seat, long overdueNanos, long nanos) {
    long from = Math.max(seat.staleCountedToNanos, Math.min(overdueNanos, seat.downSinceNanos));
    if (from < nanos) {
      seat.cohort.staleNanos += window.overlap(from, nanos);
      // A resume's `first` may lie well before the failure, which is where an outage starts.
      long start = seat.downSinceNanos == NEVER ? from : seat.downSinceNanos;
      seat.staleSinceNanos = start > seat.staleCountedToNanos ? start : seat.staleSinceNanos;
      seat.staleCountedToNanos = nanos;
      if (seat.plain) {
        outages.onStale(seat.staleSinceNanos, start, nanos);
      }
    }
    seat.downSinceNanos = NEVER;
  }

  /**
   * Scores what still waits. Call once, after the window has closed and the hosts have finished.
   */
  public synchronized Report report(Report.Run run, Vitals.Reading coordinatorVitals) {
    scoreThrough(Long.MAX_VALUE);
    IntStream.range(0, seats.size())
        .forEach(console -> countStaleSeconds(console, NEVER, window.to()));
    for (Seat seat : seats) {
      seat.cohort.consoleNanos += window.overlap(seat.joinedNanos, window.to());
      countStaleness(seat, NEVER, window.to());
    }
    Ledger.Totals commits = ledger.totals();
    commits.drops().forEach((nanos, reason) -> outages.onDropped(nanos, 0, reason));
    return new Report(
        seats.size(),
        Math.round(window.seconds() * 1000) / 1000.0,
        window.rate(commits.answersInTime()),
        window.rate(commits.promptAnswers()),
        window.rate(commits.refused()),
        window.rate(commits.shedLatencies().count()),
        window.rate(plain.pushes + slow.pushes + expensive.pushes),
        window.rate(emptyPushes),
        plain.resyncs,
        plain.reconnects,
        checked,
        unchecked,
        violations.count(),
        losses.count(),
        refusedConsoles,
        commits.otherRevisions(),
        plain.staleShare(),
        commits.latencies(),
        commits.shedLatencies(),
        plain.fresh.summary(),
        freshFromAck.summary(),
        plain.unmovedFresh.summary(),
        plain.hotLatencies(),
        plain.firstSnapshot.summary(),
        plain.firstSnapshotUnderLoad.summary(),
        Clock.toMillis(commits.longestGapNanos()),
        outages.report(),
        new TreeMap<>(movesByReason),
        plain.hotCommits(),
        churn.report(),
        slow.report(window),
        expensive.report(window),
        run,
        hostVitals.plus(coordinatorVitals),
        violations.examples(),
        losses.examples(),
        moves.examples(),
        timeline(commits.series(), commits.shedSeries()),
        staleSeconds.report(),
        staleFromAck.report());
  }

  private List<Report.Second> timeline(Series commits, Series shed) {
    return IntStream.range(0, (int) Math.ceil(window.seconds()))
        .mapToObj(index ->
            new Report.Second(
                index,
                commits.second(index).events,
                shed.second(index).events,
                series.second(index).events,
                commits.second(index).latencies.at(99),
                series.second(index).latencies.at(99),
                series.second(index).latencies.at(100),
                fromAckSeries.second(index).latencies.at(100)))
        .toList();
  }
}
