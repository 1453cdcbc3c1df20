package dev.abreast.transaction;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the rules that could rest on each other in one commit. What passes any other rule in the
 * graph that the commit leaves also passes once the changes that it can read have been made.
 */
final class Cycles {
  /** The rules of the written elements, each with all the labels that those vertices have. */
  private final Map<Rule, Set<String>> written = new HashMap<>();

  void note(Rule rule, List<String> labels) {
    written.computeIfAbsent(rule, _ -> new HashSet<>()).addAll(labels);
  }

  Set<Rule> circular(Budget budget) {
    Set<Rule> circular = new HashSet<>();
    for (Rule rule : written.keySet()) {
      Set<Rule> found = new HashSet<>();
      Deque<Rule> waiting = new ArrayDeque<>(List.of(rule));
      while (!waiting.isEmpty()) {
        Rule next = waiting.remove();
        budget.tick(written.size());
        written.forEach((other, labels) -> {
          if (reads(next, other, labels) && found.add(other)) {
            waiting.add(other);
          }
        });
      }
      if (found.contains(rule)) {
        circular.add(rule);
      }
    }
    return circular;
  }

  private static boolean reads(Rule rule, Rule other, Set<String> labels) {
    return other.isOfEdges
        ? rule.patterns.follows(other.name)
        : labels.stream().anyMatch(rule.patterns::finds);
  }
}
