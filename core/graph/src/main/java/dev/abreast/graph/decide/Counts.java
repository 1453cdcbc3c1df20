package dev.abreast.graph.decide;

import java.util.concurrent.atomic.LongAdder;

/** What a leader has done so far. Any thread may ask. */
public final class Counts {
  /** Commits whose queries it has begun to run. */
  public final LongAdder started = new LongAdder();

  /** Runs at the commit's own place, one at a time: after a conflict, or for a long commit. */
  public final LongAdder secondRuns = new LongAdder();

  /** Times that a commit, and all behind it, had to wait until those before it had applied. */
  public final LongAdder waits = new LongAdder();

  /** Commits that the log found {@linkplain Turn#VOID void}. */
  public final LongAdder voids = new LongAdder();

  /** Commits that were refused because too many were waiting. */
  public final LongAdder overloaded = new LongAdder();
}
