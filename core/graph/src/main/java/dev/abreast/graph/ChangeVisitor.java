package dev.abreast.graph;

/**
 * Receives what some revisions touched, in ascending order of revision. A subject may come many
 * times. A mask holds the {@linkplain Keys aspects} that changed, and is never 0.
 */
public interface ChangeVisitor {
  void vertex(int vertex, Name label, long mask, long revision);

  void edge(long edge, long mask, long revision);

  /** The vertex with the id that this {@linkplain Keys#vertexId key} stands for came or went. */
  default void id(long key, int vertex, long revision) {}
}
