package dev.abreast.bench.workload;

import dev.abreast.model.Commit;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The size of a workload.
 *
 * @param commitsPerSecond the rate that the workload is meant to run at, which spaces hot commits
 */
public record WorkloadSize(long edges, int consoles, int commitsPerSecond, long seed) {
  private static final long MIN_EDGES = 2_000;
  private static final long MAX_EDGES = 2_000_000_000;
  private static final int HOT_PERIOD_SECONDS = 10;

  public WorkloadSize {
    if (edges < MIN_EDGES || edges > MAX_EDGES) {
      throw new IllegalArgumentException(
          "a workload has %,d to %,d edges, not %,d".formatted(MIN_EDGES, MAX_EDGES, edges));
    }
    if (consoles < 0) {
      throw new IllegalArgumentException("the number of consoles is negative: " + consoles);
    }
    if (commitsPerSecond < 1) {
      throw new IllegalArgumentException("the rate must be positive, not " + commitsPerSecond);
    }
  }

  /** Whether the commit at this position is a hot one: after 5 s, and then every 10 s. */
  public boolean isHot(long position) {
    long period = (long) HOT_PERIOD_SECONDS * commitsPerSecond;
    return position % period == period / 2;
  }

  /** The endless traffic, from what makes the commit at each position. */
  public Stream<Workload.Step> traffic(LongFunction<Commit> hot, LongFunction<Commit> ordinary) {
    return LongStream.range(0, Long.MAX_VALUE)
        .mapToObj(position -> {
          boolean isHot = isHot(position);
          return new Workload.Step((isHot ? hot : ordinary).apply(position), isHot);
        });
  }

  /** The random numbers of one item of one part, whatever else has been generated. */
  public SplittableRandom random(String part, long item) {
    long partSeed = new SplittableRandom(seed * 31 + part.hashCode()).nextLong();
    return new SplittableRandom(new SplittableRandom(partSeed + item).nextLong());
  }
}
