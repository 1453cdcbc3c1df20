package dev.abreast.graph;

/** Receives the {@link Keys} that a range of revisions touched. */
@FunctionalInterface
public interface KeyVisitor {
  /**
   * Called in ascending order of revision. The same key and detail may come many times.
   *
   * @param mask the aspects that changed, never 0
   * @param detail the vertex or edge concerned, as each method of {@link Keys} says
   */
  void touched(long key, long mask, long detail, long revision);
}
