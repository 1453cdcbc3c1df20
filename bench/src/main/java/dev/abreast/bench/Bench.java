package dev.abreast.bench;

import dev.abreast.bench.commits.GraphLoader;
import dev.abreast.bench.commits.Pace;
import dev.abreast.bench.commits.Pacer;
import dev.abreast.bench.consoles.Hosts;
import dev.abreast.bench.measure.Clock;
import dev.abreast.bench.measure.Findings;
import dev.abreast.bench.measure.Ledger;
import dev.abreast.bench.measure.Report;
import dev.abreast.bench.measure.Scorer;
import dev.abreast.bench.measure.Vitals;
import dev.abreast.bench.measure.Window;
import dev.abreast.bench.net.Dialer;
import dev.abreast.bench.net.Probe;
import dev.abreast.bench.net.Target;
import dev.abreast.bench.workload.Lines;
import dev.abreast.bench.workload.TaggedLine;
import dev.abreast.bench.workload.Workload.Tag;
import dev.abreast.bench.workload.WorkloadFolder;
import dev.abreast.model.AbreastException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The coordinator of one run. */
public final class Bench {
  /** Lets the last pushes arrive by themselves, before every console asks for the last revision. */
  private static final Duration SETTLE = Duration.ofMillis(500);

  private final Target target;
  private final WorkloadFolder folder;
  private final Pace pace;
  private final Consumer<String> notes;
  private final List<Tag> tags = new ArrayList<>();
  private final Findings violations = new Findings();
  private double loadSeconds;

  /**
   * Checks what it can of the folder, before anything is sent.
   *
   * @param notes hears of progress, in sentences
   */
  public Bench(Target target, WorkloadFolder folder, Pace pace, Consumer<String> notes)
      throws IOException {
    this.target = target;
    this.folder = folder;
    this.pace = pace;
    this.notes = notes;
    folder.commits().close();
    try (Lines lines = folder.groups()) {
      for (byte[] line; (line = lines.next()) != null; ) {
        tags.add(TaggedLine.parseGroup(line, lines).tag());
      }
    }
  }

  public int consoles() {
    return tags.size();
  }

  public void loadGraph() throws IOException, InterruptedException {
    Probe.revisions(target);
    notes.accept("Loading the graph.");
    long start = Clock.nanos();
    try (Dialer dialer = new Dialer(target, 1)) {
      GraphLoader.load(dialer, folder, notes);
    }
    loadSeconds = secondsSince(start);
    notes.accept("Loaded the graph in %.1f s.".formatted(loadSeconds));
  }

  /**
   * Sends the traffic to a cluster that has the graph.
   *
   * @param shares the number of console hosts that will come to {@code hosts}
   */
  public Report run(Hosts hosts, int shares) throws IOException, InterruptedException {
    long base = Collections.max(Probe.revisions(target).values());
    Window window = new Window();
    Ledger ledger = new Ledger(window, base, violations);
    Scorer scorer = new Scorer(tags, window, ledger, violations);
    hosts.gather(shares, consoles(), scorer::accept);

    long connectStart = Clock.nanos();
    hosts.onGraphLoaded(base);
    double connectSeconds = secondsSince(connectStart);
    notes.accept("Connected %,d consoles in %.1f s.".formatted(consoles(), connectSeconds));

    try (Dialer dialer = new Dialer(target, writerThreads());
        Pacer pacer = new Pacer(dialer, folder, pace, ledger)) {
      notes.accept("Sending commits.");
      hosts.onTrafficBegan(base);
      CompletableFuture<Vitals> vitals =
          CompletableFuture.supplyAsync(
              () -> {
                hosts.onWarmupEnded(ledger.highestRevision());
                return Vitals.start();
              },
              CompletableFuture.delayedExecutor(
                  (long) (1000 * pace.warmupSeconds()), TimeUnit.MILLISECONDS));
      pacer.send(window);
      notes.accept("Sent the last commit.");
      pacer.awaitAnswers();
      Thread.sleep(SETTLE);
      Vitals.Reading reading = vitals.join().stop();
      if (pacer.ranOut()
          && window.seconds() < pace.seconds() - 1
          && Double.isFinite(pace.seconds())) {
        notes.accept("The commits ran out after %.1f s.".formatted(window.seconds()));
      }
      hosts.onTrafficEnded(ledger.highestRevision());
      checkNothingIsLost(ledger.highestRevision(), pacer.failures());
      return scorer.report(
          new Report.Run(
              pace.rate(),
              pace.warmupSeconds(),
              loadSeconds,
              connectSeconds,
              shares,
              pace.skip() + ledger.sent(),
              pacer.failures().count(),
              pacer.failures().examples()),
          reading);
    }
  }

  /** One thread keeps up with 100,000 commits a second, and wakes less often than several. */
  private int writerThreads() {
    int wanted = pace.rate() == 0 ? pace.writers() : (int) Math.ceil(pace.rate() / 100_000);
    return Math.min(wanted, Math.min(pace.writers(), Runtime.getRuntime().availableProcessors()));
  }

  /**
   * Revisions are dense, so a lost commit leaves either its revision to another, which the ledger
   * notices, or the cluster short of the highest one acknowledged.
   */
  private void checkNothingIsLost(long acknowledged, Findings failures)
      throws IOException, InterruptedException {
    try {
      Probe.revisions(target)
          .forEach((url, revision) -> {
            if (revision < acknowledged) {
              violations.add(
                  "a fresh read on %s is at revision %d, though %d was acknowledged"
                      .formatted(url, revision, acknowledged));
            }
          });
    } catch (AbreastException e) {
      failures.add("the last one, which could not be read back: " + e.getMessage());
    }
  }

  private static double secondsSince(long startNanos) {
    return Duration.ofNanos(Clock.nanos() - startNanos).toMillis() / 1000.0;
  }
}
