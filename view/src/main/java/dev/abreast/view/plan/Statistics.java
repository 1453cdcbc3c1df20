package dev.abreast.view.plan;

import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Guesses at how many rows a step gives. Small counts are rounded up, so that a plan made for a
 * graph that is still empty prefers an id to an index, and an index to a scan.
 */
record Statistics(Snapshot graph) {
  private static final double FEW = 100;

  double vertices(@Nullable String label) {
    return FEW
        + graph.estimateVertices(label == null ? null : Name.of(label))
        + (label == null ? FEW : 0);
  }

  /** How many vertices share one value of a property. No index exists yet to ask. */
  double verticesPerValue(String label) {
    return Math.sqrt(vertices(label));
  }

  /** The edges of these types, or of any, for each vertex of a label. */
  double degree(@Nullable String label, List<String> types) {
    double edges = types.isEmpty() ? graph.estimateEdges(null) : 0;
    for (String type : types) {
      edges += graph.estimateEdges(Name.of(type));
    }
    return Math.max(1, (2 * FEW + edges) / vertices(label));
  }
}
