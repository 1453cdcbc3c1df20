package dev.abreast.view;

import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;

/** How a test's views run. A node may hand any row view to the operators, so both must hold. */
enum Strategy {
  AS_ON_A_NODE,
  OPERATORS_ONLY;

  Planner planner() {
    return planner(ViewLimits.DEFAULT);
  }

  Planner planner(ViewLimits limits) {
    return this == AS_ON_A_NODE
        ? new Planner(limits)
        : new Planner(limits, Tuning.DEFAULT.withRows(0, 0), new Interest());
  }
}
