package dev.abreast.replication.feed;

/** The feed's periods and timeouts, in nanoseconds. None of them delays a block or a commit. */
final class Timing {
  static final long MICROSECOND = 1_000;
  static final long MILLISECOND = 1_000_000;

  /** How often a node checks its timeouts. */
  static final long TICK = 125 * MILLISECOND;

  /** A node asks for the leader's revision, and speaks to each child, about every other tick. */
  static final long PULSE = 200 * MILLISECOND;

  /** A neighbour that is silent for this long has missed two pulses, and is not relied on. */
  static final long SILENT = 600 * MILLISECOND;

  /** A node that lags by more than this takes no new children. */
  static final long BEHIND = 1_000 * MILLISECOND;

  /** After this long without word, a link is closed, a read fails, and a node is not ready. */
  static final long LOST = 3_000 * MILLISECOND;

  /** An entry that takes longer than this has hung, and is no excuse for silence or for lag. */
  static final long LONGEST_ENTRY = 60_000 * MILLISECOND;

  private Timing() {}
}
