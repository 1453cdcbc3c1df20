package dev.abreast.view.pipeline;

import dev.abreast.view.operator.lookup.Extent;

/** What a node needs to know of any plan that its views run. Each is equal only to itself. */
public interface Footprint {
  /** An estimate of the heap that it takes, from half to ten times the truth. */
  long bytes();

  Extent extent();
}
