package dev.abreast.replication.raft;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;

/**
 * What a voter's state machine can do.
 *
 * @param level the number of the highest feature level that it can follow
 * @param capacityBytes the size of the largest graph that it has room for
 * @param heapBytes the limit of its heap
 */
public record Capabilities(int level, long capacityBytes, long heapBytes) {
  /** Those of this process, with such a graph. */
  public static Capabilities of(GraphOptions options, Graph graph) {
    return new Capabilities(
        FeatureLevel.NEWEST.number(),
        options.roomBytes(graph.stats()),
        Runtime.getRuntime().maxMemory());
  }
}
