package dev.abreast.bench.measure;

import org.HdrHistogram.Histogram;

/** A distribution of durations. */
public final class Latencies {
  /** In milliseconds. All are 0 where {@code count} is. */
  public record Summary(double p50, double p99, double p999, double max, long count) {}

  private final Histogram micros;

  /** Exact to 0.1%. */
  public Latencies() {
    this(3);
  }

  Latencies(int significantDigits) {
    micros = new Histogram(significantDigits);
  }

  public void record(long nanos) {
    micros.recordValue(Math.max(0, nanos) / 1000);
  }

  public Summary summary() {
    return new Summary(at(50), at(99), at(99.9), at(100), micros.getTotalCount());
  }

  double at(double percentile) {
    return micros.getValueAtPercentile(percentile) / 1000.0;
  }
}
