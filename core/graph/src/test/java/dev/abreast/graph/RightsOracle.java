package dev.abreast.graph;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Says by brute force whether a commit grants itself a right. Conditions are Java predicates, so it
 * shares nothing with the product.
 *
 * <p>A commit is sound if its changes have an order in which each passes, with its new values, on
 * what the earlier ones left. A new vertex may also come together with some of its edges, if that
 * gives the caller no right over anything that was there.
 */
final class RightsOracle {
  /** What names a vertex or an edge. */
  sealed interface Part {}

  record Node(String label, String id) implements Part {}

  record Link(Node from, String type, Node to) implements Part {}

  /** An element with its values. A further label is a value that is true. */
  record Item(Part key, Map<String, Object> values) {
    Node node() {
      return (Node) key;
    }

    Link link() {
      return (Link) key;
    }

    boolean has(String name, Object value) {
      return value != null && value.equals(values.get(name));
    }

    String kind() {
      return key instanceof Link link ? link.type : node().label;
    }
  }

  record World(Map<Part, Map<String, Object>> items) {
    boolean has(Part key) {
      return items.containsKey(key);
    }

    Item get(Part key) {
      return new Item(key, items.getOrDefault(key, Map.of()));
    }

    Stream<Item> all(String kind) {
      return items.keySet().stream().map(this::get).filter(item -> item.kind().equals(kind));
    }

    /** This one, with some elements as another has or lacks them. */
    World with(List<Part> keys, World other) {
      Map<Part, Map<String, Object>> next = new HashMap<>(items);
      keys.forEach(key -> next.compute(key, (_, _) -> other.items.get(key)));
      return new World(next);
    }

    boolean hasAllEnds() {
      return items.keySet().stream()
          .allMatch(key -> !(key instanceof Link link) || (has(link.from) && has(link.to)));
    }
  }

  /** A condition, which holds if any of its reasons does. */
  record Condition(String text, List<BiPredicate<Item, World>> reasons) {
    boolean holds(Item item, World world) {
      return reasons.stream().anyMatch(reason -> reason.test(item, world));
    }
  }

  private final Map<String, Condition> conditions;

  /** Rights that need no write, such as to read a team's rows. */
  private final BiPredicate<Node, World> sees;

  RightsOracle(Map<String, Condition> conditions, BiPredicate<Node, World> sees) {
    this.conditions = conditions;
    this.sees = sees;
  }

  static List<Part> changed(World before, World after) {
    return Stream.concat(before.items.keySet().stream(), after.items.keySet().stream())
        .distinct()
        .filter(key -> !Objects.equals(before.items.get(key), after.items.get(key)))
        .toList();
  }

  /** Whether each changed element passes on both sides of the commit, wherever it exists. */
  boolean passesOnBothSides(World before, World after) {
    return changed(before, after).stream()
        .allMatch(key ->
            Stream.of(before, after)
                .allMatch(side -> !side.has(key) || passes(side.get(key), side)));
  }

  boolean hasOrder(World before, World after) {
    return reaches(before, after, new HashSet<>());
  }

  private boolean reaches(World now, World goal, Set<World> tried) {
    List<Part> left = changed(now, goal);
    if (left.isEmpty()) {
      return true;
    }
    if (!tried.add(now)) {
      return false;
    }
    for (Part key : left) {
      for (List<Part> step : stepsFrom(key, left, now)) {
        World next = now.with(step, goal);
        boolean isAllowed =
            step.size() == 1
                ? passesAlone(key, now, goal)
                : step.stream().allMatch(each -> passes(next.get(each), next))
                    && !grantsOverOld(now, next);
        if (next.hasAllEnds() && isAllowed && reaches(next, goal, tried)) {
          return true;
        }
      }
    }
    return false;
  }

  /** A change by itself, and a new vertex with each subset of its edges. */
  private static List<List<Part>> stepsFrom(Part key, List<Part> left, World now) {
    List<List<Part>> steps = new ArrayList<>(List.of(List.of(key)));
    for (Part other : left) {
      if (!now.has(key)
          && other instanceof Link link
          && (link.from.equals(key) || link.to.equals(key))) {
        for (List<Part> step : List.copyOf(steps)) {
          steps.add(Stream.concat(step.stream(), Stream.of(other)).toList());
        }
      }
    }
    return steps;
  }

  /** The reason for changing a stored element must outlast the change. */
  private boolean passesAlone(Part key, World now, World goal) {
    Item item = goal.get(key);
    World next = now.with(List.of(key), goal);
    return !goal.has(key)
        || conditions.get(item.kind()).reasons.stream()
            .anyMatch(
                reason -> reason.test(item, now) && (!now.has(key) || reason.test(item, next)));
  }

  private boolean passes(Item item, World world) {
    return conditions.get(item.kind()).holds(item, world);
  }

  private boolean grantsOverOld(World now, World next) {
    return now.items.keySet().stream()
        .anyMatch(key ->
            (passes(now.get(key), next) && !passes(now.get(key), now))
                || (key instanceof Node node && sees.test(node, next) && !sees.test(node, now)));
  }
}
