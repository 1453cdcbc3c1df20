package dev.abreast.view;

import java.util.stream.LongStream;

/** The seeds of a random test. {@code -Dseeds=N} runs more, and {@code -DfirstSeed=S} others. */
final class Seeds {
  private Seeds() {}

  /** Those asked for, or else the first so many and each that has found a bug. */
  static LongStream of(long usually, long... finders) {
    long first = Long.getLong("firstSeed", 0);
    LongStream asked = LongStream.range(first, first + Long.getLong("seeds", usually));
    return first == 0 && Long.getLong("seeds") == null
        ? LongStream.concat(asked, LongStream.of(finders))
        : asked;
  }
}
