package dev.abreast.view;

import dev.abreast.graph.Graph;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Snapshot;

/** An index that would spare a view from scanning a label. */
public record WantedIndex(IndexDefinition definition) {
  /** Whether it finds values within bounds, rather than equal ones. */
  public boolean isForRanges() {
    return !definition.isOfValues();
  }

  public boolean isIn(Snapshot graph) {
    return graph.indexes().has(definition);
  }

  /** As {@link Graph#buildIndex}. */
  public boolean buildSlice(Graph graph) {
    return graph.buildIndex(definition);
  }
}
