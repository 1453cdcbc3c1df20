package dev.abreast.view.plan;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Guesses at how many rows a step gives. Small counts are rounded up, so that a plan made for a
 * graph that is still empty prefers an id to an index, and an index to a scan.
 */
record Statistics(Snapshot graph) {
  private static final double FEW = 100;
  static final int SAMPLE = 256;
  private static final double LEAST_PER_VALUE = 4;
  private static final double GREATEST_SHARE = 0.1;

  double vertices(@Nullable String label) {
    return FEW
        + graph.estimateVertices(label == null ? null : Name.of(label))
        + (label == null ? FEW : 0);
  }

  /**
   * How many vertices share one value of a property, from how often two in a sample do. One plan
   * serves every value, rare or common, so even a flag is taken to rule out most of its label.
   */
  double verticesPerValue(String label, String property) {
    Name name = Name.of(property);
    Map<Object, Integer> seen = new HashMap<>();
    Cursor cursor = graph.vertices(Name.of(label), new Cursor());
    double equalPairs = 0;
    for (int i = 0; i < SAMPLE && cursor.next(); i++) {
      Object value = graph.vertexProperty(cursor.vertex(), name);
      equalPairs += value == null ? 0 : seen.merge(value, 1, Integer::sum) - 1;
    }
    double share = equalPairs / (SAMPLE * (SAMPLE - 1) / 2.0);
    return Math.max(LEAST_PER_VALUE, vertices(label) * Math.min(share, GREATEST_SHARE));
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
