package dev.abreast.transaction;

import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Data.Vertex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a commit that leaves a vertex to others by deleting or changing an edge of an {@linkplain
 * WriteConditions#openTypes open type}. To share a vertex and then leave it hands it over, together
 * with the rows that follow it.
 */
final class Handovers {
  private static final String REASON =
      ", since only an edge whose type has a writable condition can leave a vertex to others";

  /** An edge, as one of its ends has it. */
  private record Side(String type, boolean outgoing) {}

  /** A vertex that is not the caller's by a rule. It may not have been so by these conditions. */
  private record Loss(VertexId end, Rule rule, List<Program> conditions) {}

  private final WriteConditions rules;
  private final Budget budget;
  private final Map<VertexId, Set<Side>> unlinked = new LinkedHashMap<>();
  private final Map<VertexId, Set<String>> linked = new HashMap<>();
  private final List<Loss> losses = new ArrayList<>();

  Handovers(WriteConditions rules, Budget budget) {
    this.rules = rules;
    this.budget = budget;
  }

  boolean isEmpty() {
    return unlinked.isEmpty();
  }

  void noteUnlinked(EdgeId id) {
    note(id.from(), new Side(id.type(), true));
    note(id.to(), new Side(id.type(), false));
  }

  /** Takes each edge that the commit creates or changes, after all that it deletes. */
  void noteLinked(EdgeId id) {
    Stream.of(id.from(), id.to())
        .filter(unlinked::containsKey)
        .forEach(end -> linked.computeIfAbsent(end, _ -> new HashSet<>()).add(id.type()));
  }

  private void note(VertexId end, Side side) {
    if (unlinked.computeIfAbsent(end, _ -> new LinkedHashSet<>()).add(side)) {
      budget.take(HeapBytes.TRACKED);
    }
  }

  /** Goes through the graph that the commit leaves. */
  void findLosses(Judge after) {
    unlinked.forEach((id, sides) -> {
      Vertex end = after.find(id);
      if (end != null) {
        List<String> labels = after.labelsOf(end);
        rules.owning.forEach(rule -> findLoss(after, end, labels, sides, rule));
      }
    });
  }

  private void findLoss(Judge after, Vertex end, List<String> labels, Set<Side> sides, Rule rule) {
    // What the caller could only see is handed over just if the same commit passes it on.
    if (!rule.equals(rules.labels.get(rule.name))
        && linked.getOrDefault(end.id(), Set.of()).stream().noneMatch(rule.patterns::follows)) {
      return;
    }
    List<Program> conditions = new ArrayList<>();
    if (labels.contains(rule.name)) {
      if (after.holds(rule.condition, end)) {
        return;
      } else if (after.edgesOf(end, null).anyMatch(edge -> rule.patterns.follows(edge.type()))) {
        conditions.add(rule.condition);
      }
    }
    List<Rule.Tail> tails = rule.tails().stream().filter(it -> it.mayStartAt(labels)).toList();
    List<Program> cut =
        tails.stream()
            .filter(tail -> sides.stream().anyMatch(it -> tail.startsWith(it.type, it.outgoing)))
            .filter(tail -> !tail.shape().isWithinChain() || hasEdge(after, end, tail, false))
            .map(Rule.Tail::condition)
            .toList();
    if (!cut.isEmpty()
        && tails.stream().anyMatch(tail -> hasEdge(after, end, tail, true))
        && tails.stream().noneMatch(tail -> after.holds(tail.condition(), end))) {
      conditions.addAll(cut);
    }
    if (!conditions.isEmpty()) {
      budget.take(HeapBytes.TRACKED);
      losses.add(new Loss(end.id(), rule, conditions));
    }
  }

  /** Whether it has an edge like a tail's first, which leads away from it or else to it. */
  private static boolean hasEdge(Judge after, Vertex end, Rule.Tail tail, boolean leadsAway) {
    List<String> types = tail.shape().types();
    for (boolean outgoing : List.of(true, false)) {
      for (String type :
          types.isEmpty() ? Collections.<@Nullable String>singletonList(null) : types) {
        if (tail.goes(outgoing == leadsAway)
            && !after.reader.someEdges(end, type, outgoing, 1).isEmpty()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Goes through the graph that it began on, and throws if one of those was the caller's. */
  void requireNone(Judge before) {
    for (Loss loss : losses) {
      Vertex end = before.find(loss.end);
      if (end != null && loss.conditions.stream().anyMatch(each -> before.holds(each, end))) {
        throw loss.rule.refusal(REASON);
      }
    }
  }
}
