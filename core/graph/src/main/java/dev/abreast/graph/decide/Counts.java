package dev.abreast.graph.decide;

import java.util.concurrent.atomic.LongAdder;

/** How often so far a leader has had to do more than run a commit once. Any thread may ask. */
public final class Counts {
  /** Runs at the commit's own place, one at a time: after a conflict, or for a long commit. */
  public final LongAdder secondRuns = new LongAdder();

  /** Times that a commit, and all behind it, had to wait until those before it had applied. */
  public final LongAdder waits = new LongAdder();

  /** Commits that the log found {@linkplain Turn#VOID void}. */
  public final LongAdder voids = new LongAdder();

  /** Commits that were refused because too many were waiting. */
  public final LongAdder overloaded = new LongAdder();
}
