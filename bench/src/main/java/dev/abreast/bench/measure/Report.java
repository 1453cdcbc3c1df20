package dev.abreast.bench.measure;

import dev.abreast.bench.measure.Latencies.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The result of a run; docs/benchmarking.md defines each figure. Latencies, {@code staleShare},
 * {@code resyncs} and {@code reconnects} leave out the tagged consoles, which have their own.
 */
public record Report(
    int consoles,
    double seconds,
    double commitsPerS,
    double goodputPerS,
    double refusedPerS,
    double shedPerS,
    double pushesPerS,
    double emptyPushesPerS,
    long resyncs,
    long reconnects,
    long checked,
    long unchecked,
    long violations,
    long lostConsoles,
    long refusedConsoles,
    long otherRevisions,
    double staleShare,
    Summary ackMs,
    Summary shedMs,
    Summary freshMs,
    Summary freshFromAckMs,
    Summary unmovedFreshMs,
    Summary hotMs,
    Summary firstSnapshotMs,
    Summary firstSnapshotUnderLoadMs,
    double longestAckGapMs,
    List<Outage> outages,
    Map<String, Long> moves,
    HotCommits hot,
    Churn churn,
    Tagged slow,
    Tagged expensive,
    Run run,
    Vitals.Reading generator,
    List<String> violationExamples,
    List<String> lostExamples,
    List<String> reconnectExamples,
    List<Second> timeline,
    List<Stale> stale,
    List<Stale> staleFromAck) {
  private static final double LEAST_SHARE_OF_RATE = 0.99;

  /**
   * How the run was set up, and what came before and after its window.
   *
   * @param rate the commits a second asked for, or 0 for as many as the cluster takes
   * @param nextCommit where in the file a later run on the same data should start
   * @param failedCommits those that got no answer, or an error other than a refusal on the data
   */
  public record Run(
      double rate,
      double warmupS,
      double loadS,
      double connectAllS,
      int consoleHosts,
      long nextCommit,
      long failedCommits,
      List<String> failedExamples) {}

  /** The consoles with one tag. */
  public record Tagged(
      int consoles,
      double pushesPerS,
      long resyncs,
      long reconnects,
      double staleShare,
      Summary freshMs,
      Summary hotMs,
      Summary firstSnapshotMs) {}

  /**
   * The hot commits.
   *
   * @param consolesTouched the mean for one commit
   * @param pushBytes the mean size of their pushes
   * @param untouchedFreshMs of the other consoles, for commits due while a hot one was going out
   */
  public record HotCommits(
      long commits, int consolesTouched, int pushBytes, Summary untouchedFreshMs) {}

  /**
   * The panels that changed their parameters, and the consoles that took another's place.
   *
   * @param changeMs from asking until the console holds the panel
   * @param changesRefused in the whole run
   * @param joinMs from dialling until the first snapshot
   */
  public record Churn(
      double changesPerS,
      Summary changeMs,
      long changesRefused,
      List<String> refusedExamples,
      double replacedPerS,
      Summary joinMs) {}

  /** Connections were lost {@code atS} into the window, the first of them for {@code reason}. */
  public record Outage(
      double atS, int consolesDropped, int allFreshAfterMs, int longestStaleMs, String reason) {}

  /** Answers and pushes received in one second, and the latencies of the commits due in it. */
  public record Second(
      int second,
      long commits,
      long shed,
      long pushes,
      double ackP99,
      double freshP99,
      double freshMax,
      double freshFromAckMax) {}

  /**
   * The time for which consoles were disconnected, refused or over a second behind, in one second.
   *
   * @param longestS the longest such time of one console that began in this second
   */
  public record Stale(int second, double consoleS, double longestS) {}

  /** Why the run counts as failed; empty if it passed. */
  public List<String> problems() {
    List<String> problems = new ArrayList<>();
    if (violations > 0) {
      problems.add(
          "%,d violations, such as: %s".formatted(violations, violationExamples.getFirst()));
    }
    if (lostConsoles > 0) {
      problems.add(
          "%,d consoles lost, such as %s".formatted(lostConsoles, lostExamples.getFirst()));
    }
    if (churn.changesRefused > 0) {
      problems.add(
          "%,d changes of a panel refused, such as for %s"
              .formatted(churn.changesRefused, churn.refusedExamples.getFirst()));
    }
    if (run.failedCommits > 0) {
      problems.add(
          "%,d commits failed, such as %s"
              .formatted(run.failedCommits, run.failedExamples.getFirst()));
    }
    if (commitsPerS + shedPerS < LEAST_SHARE_OF_RATE * run.rate) {
      problems.add(
          "%,.0f commits/s is under 99%% of the %,.0f asked".formatted(commitsPerS, run.rate));
    }
    return problems;
  }
}
