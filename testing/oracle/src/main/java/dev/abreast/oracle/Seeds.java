package dev.abreast.oracle;

import java.util.stream.LongStream;

/**
 * The seeds of a random test, which start at 0. {@code -DfirstSeed=S} starts them elsewhere, {@code
 * -Dseeds=N} sets their number, and {@code -Dseed=S} replays one.
 */
public final class Seeds {
  private Seeds() {}

  /** Unless a property says otherwise, {@code usualCount} seeds and those that have found bugs. */
  public static LongStream of(long usualCount, long... proven) {
    Long replayed = Long.getLong("seed");
    long first = replayed == null ? Long.getLong("firstSeed", 0) : replayed;
    long count = Long.getLong("seeds", replayed == null ? usualCount : 1);
    LongStream seeds = LongStream.range(first, first + count);
    boolean isUsual = replayed == null && first == 0 && count >= usualCount;
    return isUsual ? LongStream.concat(seeds, LongStream.of(proven)) : seeds;
  }
}
