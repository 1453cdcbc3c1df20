package dev.abreast.graph.decide;

/**
 * What one run made of a commit, as later runs may take it for granted. Its changes are a
 * statement's, so they do the same to each value, whatever the other data are. Only an addition
 * does not: see {@link Footprint#readThrough}.
 */
final class Premise {
  static final long UNSETTLED = Long.MAX_VALUE;

  /** The commit's place in line. */
  final long order;

  final Content content;

  /** The commit's number, once it has been settled with this very content. */
  volatile long number = UNSETTLED;

  // The rest is for the thread that settles.

  /** For each key that it writes, the number of the commit that may have written it before. */
  long[] earlierWriters = {};

  /** The serial of the last overlay that took it in and expected it to apply, or 0. */
  long overlay;

  Premise(long order, Content content) {
    this.order = order;
    this.content = content;
  }
}
