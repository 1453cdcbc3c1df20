package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.watch.Element;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * A vertex, or an edge and its far end, that a source may have led to or may lead to now.
 *
 * @param lasts whether it is known to do both; this is no part of its identity
 */
record Candidate(Object source, int vertex, long edge, boolean lasts) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Candidate that
        && vertex == that.vertex
        && edge == that.edge
        && source.equals(that.source);
  }

  @Override
  public int hashCode() {
    return (int) HashCommon.mix(edge + vertex) + source.hashCode();
  }

  Element at(Snapshot graph) {
    return load -> load.read(graph, vertex, edge, null);
  }
}
