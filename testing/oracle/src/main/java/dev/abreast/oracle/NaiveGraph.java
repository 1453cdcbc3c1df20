package dev.abreast.oracle;

import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;

/**
 * The whole graph at one revision, with each vertex's and edge's properties. Only vertices with
 * several labels are in {@code otherLabels}. Never changed.
 */
public record NaiveGraph(
    long revision,
    long timeMillis,
    Map<VertexId, Map<String, Object>> vertices,
    Map<EdgeId, Map<String, Object>> edges,
    Map<VertexId, List<String>> otherLabels) {
  public NaiveGraph(
      long revision,
      long timeMillis,
      Map<VertexId, Map<String, Object>> vertices,
      Map<EdgeId, Map<String, Object>> edges) {
    this(revision, timeMillis, vertices, edges, Map.of());
  }

  /** The same data as a query sees it at another time. */
  public NaiveGraph atTime(long millis) {
    return new NaiveGraph(revision, millis, vertices, edges, otherLabels);
  }
}
