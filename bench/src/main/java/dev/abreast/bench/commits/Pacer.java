package dev.abreast.bench.commits;

import dev.abreast.bench.measure.Clock;
import dev.abreast.bench.measure.Findings;
import dev.abreast.bench.measure.Ledger;
import dev.abreast.bench.measure.Window;
import dev.abreast.bench.net.Dialer;
import dev.abreast.bench.net.LinkOwner;
import dev.abreast.bench.workload.WorkloadFolder;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sends the traffic. At a fixed rate, commit n is due n / rate seconds after the start whatever the
 * cluster does, so a stall counts against every commit that it delays.
 */
public final class Pacer implements Writer.Listener, AutoCloseable {
  /** Commits that fall due within one tick share a write. The wait counts as latency. */
  private static final long TICK_NANOS = 200_000;

  private static final int BATCH = 256;

  /** Beyond this many unanswered commits, later ones wait in their file. They stay due. */
  private static final int MOST_UNANSWERED = 1_000_000;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Set<ErrorCode> REFUSALS_ON_THE_DATA =
      EnumSet.of(
          ErrorCode.GUARD_FAILED, ErrorCode.MISSING_VERTEX, ErrorCode.BAD_VALUE, ErrorCode.EXPIRED);

  private final Pace pace;
  private final Ledger ledger;
  private final BackgroundReader lines;
  private final List<Writer> writers = new ArrayList<>();
  private final Findings failures = new Findings();
  private @Nullable CommitLine next;
  private int turn;

  /** Connects the writers and starts to read ahead. */
  public Pacer(Dialer dialer, WorkloadFolder folder, Pace pace, Ledger ledger)
      throws IOException, InterruptedException {
    this.pace = pace;
    this.ledger = ledger;
    lines = new BackgroundReader(folder.commits(), pace.skip());
    next = lines.next();
    for (int number = 0; number < pace.writers(); number++) {
      writers.add(new Writer(LinkOwner.onSocketThread(dialer), number, false, this));
    }
    if (!Clock.awaitZero(
        () -> writers.stream().filter(writer -> !writer.isUp()).count(), TIMEOUT)) {
      throw new AbreastException(ErrorCode.UNAVAILABLE, "the writers could not connect");
    }
  }

  /** Opens the window, sends the commits and closes it. */
  public void send(Window window) throws InterruptedException {
    long start = Clock.nanos();
    window.open(start + (long) (pace.warmupSeconds() * Clock.NANOS_PER_SECOND));
    double length = (pace.warmupSeconds() + pace.seconds()) * Clock.NANOS_PER_SECOND;
    long end = (long) (start + length);
    int mostUnanswered = pace.isOpenLoop() ? MOST_UNANSWERED : pace.inFlight();
    long number = 0;
    long lastSentNanos = start;
    long due = start;
    while (next != null && due < end) {
      long now = Clock.nanos();
      if (now - end > pace.patience().toNanos()) {
        break;
      }
      long room = Math.min(BATCH, mostUnanswered - ledger.unanswered());
      List<Writer.Job> batch = new ArrayList<>();
      due = dueNanos(start, number, now);
      while (next != null && due <= now && due < end && batch.size() < room) {
        batch.add(new Writer.Job(number++, due, next));
        next = lines.next();
        due = dueNanos(start, number, now);
      }
      if (!batch.isEmpty()) {
        ledger.onSent(batch.size());
        nextWriter().submit(batch);
        lastSentNanos = now;
      } else if (room <= 0 && now - lastSentNanos > TIMEOUT.toNanos()) {
        break;
      }
      if (batch.size() < BATCH) {
        LockSupport.parkNanos(Math.max(TICK_NANOS, due - Clock.nanos()));
      }
    }
    window.close(Math.min(due, end));
  }

  /** Returns once every commit has an answer or never will. */
  public void awaitAnswers() throws InterruptedException {
    if (!Clock.awaitZero(ledger::unanswered, TIMEOUT, pace.patience())) {
      for (long left = ledger.unanswered(); left > 0; left--) {
        failures.add("one that had no answer when the run gave up");
      }
    }
  }

  private long dueNanos(long start, long number, long now) {
    return pace.isOpenLoop()
        ? start + (long) (pace.dueSeconds(number) * Clock.NANOS_PER_SECOND)
        : now;
  }

  /** Takes the writers in turn, passing over those that are between nodes. */
  private Writer nextWriter() {
    for (int tried = 0; tried < writers.size(); tried++) {
      turn = (turn + 1) % writers.size();
      if (writers.get(turn).isUp()) {
        break;
      }
    }
    return writers.get(turn);
  }

  /** Whether the file ended before the run was meant to. */
  public boolean ranOut() {
    return next == null;
  }

  public Findings failures() {
    return failures;
  }

  @Override
  public void onOutcome(Writer.Job job, Outcome outcome, long nanos) {
    switch (outcome) {
      case Committed committed ->
          ledger.onAccepted(
              job.number(), job.dueNanos(), job.line().hot(), committed.revision(), nanos);
      case Failure failure when failure.code() == ErrorCode.OVERLOADED ->
          ledger.onShed(job.number(), job.dueNanos(), nanos);
      case Failure failure -> {
        ledger.onRefused(job.number(), job.dueNanos(), nanos);
        if (!REFUSALS_ON_THE_DATA.contains(failure.code())) {
          failures.add(
              "commits.jsonl, line %d: %s".formatted(job.line().number(), describe(failure)));
        }
      }
    }
  }

  @Override
  public boolean shedsExcess() {
    return pace.shedsExcess();
  }

  @Override
  public void onDropped(long nanos, String reason) {
    ledger.onDropped(nanos, reason);
  }

  @Override
  public void onFault(Failure failure) {
    failures.add(describe(failure));
  }

  private static String describe(Failure failure) {
    return failure.code().wireName() + ": " + failure.message();
  }

  @Override
  public void close() throws IOException {
    writers.forEach(Writer::close);
    lines.close();
  }
}
