package dev.abreast.view.plan;

import dev.abreast.cypher.value.Types;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Name;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.Snapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a plan has assumed about the labels that vertices have besides their first, so that a graph
 * with none pays nothing for them, about those at the ends of some edges, and about the types of
 * some properties. Unlike statistics, it decides whether the plan is right. It changes only while
 * the plan is made.
 */
public final class SchemaBasis {
  private final Map<String, List<String>> carriers = new HashMap<>();
  private final OtherLabels inUse;
  private boolean assumesNone;
  private final Set<OnlyEnd> ends = new HashSet<>();
  private final Set<OnlyTypes> properties = new HashSet<>();

  private record OnlyTypes(Name property, Types types) {
    boolean holds(Snapshot graph) {
      return graph.holdsOnly(property, types);
    }
  }

  /** All edges of a type lead to this first label. */
  private record OnlyEnd(Name type, Direction direction, Name label) {
    boolean holds(Snapshot graph) {
      return graph.leadsOnlyTo(type, direction, label);
    }
  }

  SchemaBasis(OtherLabels inUse) {
    this.inUse = inUse;
  }

  /** The first labels under which the plan must also look for this one. */
  public List<String> carriersOf(String label) {
    return carriers.computeIfAbsent(label, inUse::carriersOf);
  }

  /** Whether the plan must allow for any vertex to have other labels. */
  boolean allowsAny() {
    assumesNone |= inUse.isEmpty();
    return !assumesNone;
  }

  /** The first label that all these edges lead to, if there is one and the plan will rest on it. */
  @Nullable String onlyEnd(
      Name type, Direction direction, Snapshot graph, Predicate<String> isOfUse) {
    for (Name label : graph.labels()) {
      var end = new OnlyEnd(type, direction, label);
      if (end.holds(graph) && isOfUse.test(label.text())) {
        ends.add(end);
        return label.text();
      }
    }
    return null;
  }

  /** As {@link Snapshot#holdsOnly}. If so, the plan rests on that. */
  boolean holdsOnly(Name property, Types types, Snapshot graph) {
    var fact = new OnlyTypes(property, types);
    if (fact.holds(graph)) {
      properties.add(fact);
    }
    return properties.contains(fact);
  }

  /** Whether the plan gives right answers on a graph. */
  public boolean holds(Snapshot graph) {
    return holds(graph.otherLabelsInUse())
        && ends.stream().allMatch(end -> end.holds(graph))
        && properties.stream().allMatch(each -> each.holds(graph));
  }

  private boolean holds(OtherLabels now) {
    return now.isEmpty()
        || (!assumesNone
            && carriers.entrySet().stream()
                .allMatch(each ->
                    Set.copyOf(each.getValue()).containsAll(now.carriersOf(each.getKey()))));
  }
}
