package dev.abreast.view.watch;

/**
 * Java has no prefetch instruction. Code that wants its cache misses to overlap reads from each
 * object in a loop of its own, and hands the sum here so that the compiler can't skip the reads.
 */
public final class ReadAhead {
  private static final long RARE = 0x5DEECE66D5DEECE6L;

  @SuppressWarnings("UnusedVariable") // It is only there to be written.
  private static volatile long sink;

  private ReadAhead() {}

  public static void keep(long sum) {
    if (sum == RARE) {
      sink = sum;
    }
  }
}
