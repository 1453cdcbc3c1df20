package dev.abreast.bench.workload.generated;

import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A member that consoles may have.
 *
 * @param exposure for each facet, about how many items there are whose write changes the result. A
 *     write that changes it half of the time counts as half an item
 */
record Panel(
    String name, Scope scope, String query, Parameters parameters, Map<Facet, Double> exposure) {
  /** Where the items that a panel reads are. */
  enum Scope {
    /** On the user's own board, so that several panels often change together. */
    BOARD,
    TENANT,
    ANYWHERE
  }

  /** Draws the parameters of one user's console. */
  interface Parameters {
    Map<String, @Nullable Object> of(int user, SplittableRandom random);
  }

  /** Making an item again exposes a panel to all its facets at once. */
  double exposureTo(Facet facet) {
    return facet == Facet.LIFE
        ? exposure.entrySet().stream()
            .filter(each -> each.getKey() != Facet.ROAD)
            .mapToDouble(Map.Entry::getValue)
            .max()
            .orElse(0)
        : exposure.getOrDefault(facet, 0.0);
  }
}
