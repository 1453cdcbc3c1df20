package dev.abreast.view.plan;

import dev.abreast.graph.OtherLabels;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a plan has assumed about the labels that vertices have besides their first. So a graph with
 * none pays nothing for them. Unlike statistics, it decides whether the plan is right. It changes
 * only while the plan is made.
 */
public final class LabelBasis {
  private final Map<String, List<String>> carriers = new HashMap<>();
  private final OtherLabels inUse;
  private boolean assumesNone;

  LabelBasis(OtherLabels inUse) {
    this.inUse = inUse;
  }

  /** The first labels under which the plan must also look for this one. */
  List<String> carriersOf(String label) {
    return carriers.computeIfAbsent(label, inUse::carriersOf);
  }

  /** Whether the plan must allow for any vertex to have other labels. */
  boolean allowsAny() {
    assumesNone |= inUse.isEmpty();
    return !assumesNone;
  }

  /** Whether the plan gives right answers on the graph that has these labels in use. */
  public boolean holds(OtherLabels now) {
    return now.isEmpty()
        || (!assumesNone
            && carriers.entrySet().stream()
                .allMatch(each ->
                    Set.copyOf(each.getValue()).containsAll(now.carriersOf(each.getKey()))));
  }
}
