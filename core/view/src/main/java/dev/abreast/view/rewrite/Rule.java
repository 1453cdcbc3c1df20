package dev.abreast.view.rewrite;

import dev.abreast.cypher.ast.Block;

/** The rules, in the order in which they are tried. The class of each gives examples. */
public enum Rule {
  FOLDING(false);

  private final boolean needsEstimates;

  Rule(boolean needsEstimates) {
    this.needsEstimates = needsEstimates;
  }

  /** Whether it only tunes. The others normalize too. */
  boolean needsEstimates() {
    return needsEstimates;
  }

  /**
   * A block that gives the same rows, or this one. The rewriter itself goes into its subqueries,
   * and comes back until nothing changes, so one change at a time is enough.
   */
  Block apply(Block block, Context context) {
    return switch (this) {
      case FOLDING -> Folding.apply(block, context);
    };
  }
}
