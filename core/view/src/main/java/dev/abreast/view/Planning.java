package dev.abreast.view;

import dev.abreast.view.plan.Plans.Planned;
import dev.abreast.view.plan.Statistics;

/** The plans of one shape, for the graph as it was when they were made. Any thread may use it. */
final class Planning {
  final Shape shape;

  /** It computes everything itself. */
  final Planned alone;

  /** It starts from the shared part, if there is one. */
  final Planned sharing;

  volatile Statistics.Basis basis;

  /** Set once the views that run it should start over with a newer plan. */
  volatile boolean isOutdated;

  Planning(Shape shape, Planned alone, Planned sharing, Statistics.Basis basis) {
    this.shape = shape;
    this.alone = alone;
    this.sharing = sharing;
    this.basis = basis;
  }

  long bytes() {
    return alone.plan().bytes() + (sharing.equals(alone) ? 0 : sharing.plan().bytes());
  }
}
