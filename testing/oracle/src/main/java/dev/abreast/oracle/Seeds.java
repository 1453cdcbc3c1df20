package dev.abreast.oracle;

import java.util.stream.LongStream;

/**
 * The seeds of a random test, which start at 0. {@code -DfirstSeed=S} starts them elsewhere, {@code
 * -Dseeds=N} sets their number, and {@code -Dseed=S} replays one.
 */
public final class Seeds {
  private Seeds() {}

  /** The seeds to run, of which there are {@code usualCount} unless a property says otherwise. */
  public static LongStream of(long usualCount) {
    Long replayed = Long.getLong("seed");
    long first = replayed == null ? Long.getLong("firstSeed", 0) : replayed;
    return LongStream.range(
        first, first + Long.getLong("seeds", replayed == null ? usualCount : 1));
  }
}
