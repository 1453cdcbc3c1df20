package dev.abreast.view;

import dev.abreast.graph.Graph;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;

/**
 * An index that would spare a view from scanning a label.
 *
 * @param isForRanges whether it finds numbers within bounds, rather than equal values
 */
public record WantedIndex(Name label, Name property, boolean isForRanges) {
  public boolean isIn(Snapshot graph) {
    return isForRanges ? graph.hasRangeIndex(label, property) : graph.hasIndex(label, property);
  }

  /** As {@link Graph#buildIndex}. */
  public boolean buildSlice(Graph graph) {
    return isForRanges ? graph.buildRangeIndex(label, property) : graph.buildIndex(label, property);
  }
}
