package dev.abreast.cli;

import dev.abreast.bench.measure.Latencies.Summary;
import dev.abreast.bench.measure.Report;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A run's report, for a person. */
final class BenchSummary {
  private BenchSummary() {}

  static String of(Report report, @Nullable Summary floor) {
    Table table = new Table(List.of("ms", "p50", "p99", "p999", "max", "count"));
    add(table, "ack", report.ackMs());
    add(table, "  given up as overloaded", report.shedMs());
    add(table, "fresh", report.freshMs());
    add(table, "  from the ack", report.freshFromAckMs());
    add(table, "hot", report.hotMs());
    add(table, "  bare broadcast", floor);
    add(table, "  fresh, untouched meanwhile", report.hot().untouchedFreshMs());
    add(table, "first snapshot", report.firstSnapshotMs());
    add(table, "  under load", report.firstSnapshotUnderLoadMs());
    add(table, "changed panel", report.churn().changeMs());
    add(table, "replacing console", report.churn().joinMs());
    add(table, "fresh, expensive", report.expensive().freshMs());
    add(table, "fresh, slow", report.slow().freshMs());

    StringBuilder text = new StringBuilder(table.toString());
    text.append(
        """

        %,d consoles for %.1f s: %,.0f commits/s (%,.0f refused), %,.0f pushes/s
        %,.0f commits/s had an outcome within 1 s, and %,.0f/s were given up as overloaded
        stale share %.4f%%, %,d resyncs, %,d reconnects, longest gap in answers %,.0f ms
        %,d checked against reads (%,d skipped), %,d violations, %,d consoles lost
        the generator used %.2f cores, and paused for at most %.1f ms
        """
            .formatted(
                report.consoles(),
                report.seconds(),
                report.commitsPerS(),
                report.refusedPerS(),
                report.pushesPerS(),
                report.goodputPerS(),
                report.shedPerS(),
                100 * report.staleShare(),
                report.resyncs(),
                report.reconnects(),
                report.longestAckGapMs(),
                report.checked(),
                report.unchecked(),
                report.violations(),
                report.lostConsoles(),
                report.generator().cores(),
                report.generator().worstPauseMs()));
    for (Report.Outage outage : report.outages()) {
      text.append(
          "at %.1f s, %,d consoles moved, and all were fresh after %,d ms (%s)\n"
              .formatted(
                  outage.atS(),
                  outage.consolesDropped(),
                  outage.allFreshAfterMs(),
                  Table.plain(outage.reason())));
    }
    report
        .moves()
        .forEach((reason, count) ->
            text.append("%,d moves: %s\n".formatted(count, Table.plain(reason))));
    return text.toString();
  }

  private static void add(Table table, String name, @Nullable Summary ms) {
    if (ms != null && ms.count() > 0) {
      table.add(
          name,
          "%.1f".formatted(ms.p50()),
          "%.1f".formatted(ms.p99()),
          "%.1f".formatted(ms.p999()),
          "%.1f".formatted(ms.max()),
          "%,d".formatted(ms.count()));
    }
  }
}
