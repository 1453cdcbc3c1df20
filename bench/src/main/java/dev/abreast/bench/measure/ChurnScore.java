package dev.abreast.bench.measure;

/** The figures of the panels that change and the consoles that are replaced, within the window. */
final class ChurnScore {
  private final Window window;
  private final Latencies changes = new Latencies();
  private final Latencies replacements = new Latencies();
  private final Findings refusals = new Findings();

  ChurnScore(Window window) {
    this.window = window;
  }

  void onChanged(long nanos, long waitedNanos) {
    record(changes, nanos, waitedNanos);
  }

  void onReplaced(long nanos, long waitedNanos) {
    record(replacements, nanos, waitedNanos);
  }

  void onRefused(int console, String reason) {
    refusals.add("console " + console + ": " + reason);
  }

  private void record(Latencies latencies, long nanos, long waitedNanos) {
    if (window.contains(nanos - waitedNanos)) {
      latencies.record(waitedNanos);
    }
  }

  Report.Churn report() {
    return new Report.Churn(
        window.rate(changes.summary().count()),
        changes.summary(),
        refusals.count(),
        refusals.examples(),
        window.rate(replacements.summary().count()),
        replacements.summary());
  }
}
