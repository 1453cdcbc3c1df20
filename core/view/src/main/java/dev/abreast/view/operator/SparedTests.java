package dev.abreast.view.operator;

import dev.abreast.view.watch.Sieve;

/**
 * The tests that a running view makes in one advance, though its sieves have made them before or
 * were to make them. Their work does not show that the query has run away, so the advance gets it
 * back test by test. All its other work counts as usual.
 */
public final class SparedTests {
  /** An element is tested at two revisions, by several steps, or in each pass of a ranking. */
  private static final int TESTS_AN_ELEMENT = 8;

  private final boolean isBurdened;
  private long testsLeft;
  private long workLeft;

  /**
   * For so many changes, vertices or edges.
   *
   * @param isBurdened whether the node has left the tests to the view. Then any number of them is
   *     excused, and those for these elements may pass the limit on all of an advance's work
   */
  public SparedTests(long elements, boolean isBurdened) {
    this.isBurdened = isBurdened;
    testsLeft = elements * TESTS_AN_ELEMENT;
    workLeft = elements * Sieve.MOST_WORK;
  }

  /** Gives back the work of pairing a row with an element, which a sieve would have held back. */
  public static void excusePairing(Run run, long work) {
    SparedTests tests = run.sparedTests;
    if (tests != null && tests.isBurdened) {
      long spared = Math.min(work, tests.workLeft);
      tests.workLeft -= spared;
      run.excusedWork += work;
      run.allowMoreWork(spared);
    }
  }

  /** Notes a test that took this much. */
  public void add(Run run, long work) {
    long verdict = Math.min(work, Sieve.MOST_WORK);
    long spared = testsLeft-- > 0 ? Math.min(verdict, workLeft) : 0;
    workLeft -= spared;
    run.excusedWork += isBurdened ? verdict : spared;
    run.allowMoreWork(isBurdened ? spared : 0);
  }
}
