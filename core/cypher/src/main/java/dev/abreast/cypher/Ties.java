package dev.abreast.cypher;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How the hops and the conditions of one clause join its variables to one another, and to the
 * claims. It is a graph with a node for each variable, for each condition, and one for all that is
 * trusted. Add everything before asking.
 */
final class Ties {
  /** Tracing takes a walk for each variable, and the log waits while it plans. */
  static final int MOST_TRACED = 32;

  /** Farther than any hops lead. A condition may let many rows through, unless it gives an id. */
  private static final int FAR = 1000;

  private record Condition(Object identity, boolean givesId) {}

  private final Object claims = new Object();
  private final Set<Expr> trusted;
  private final Map<Object, Set<Object>> neighbours = new HashMap<>();

  private final Set<Object> kept = new HashSet<>();

  /** The new vertices that no condition names by id, so that each row may meet many of them. */
  private final Set<Variable> many = new HashSet<>();

  private final Map<Object, Integer> distances = new HashMap<>();
  private final Map<Variable, Set<Variable>> before = new HashMap<>();
  private final Map<Variable, Set<Variable>> between = new HashMap<>();
  private @Nullable Set<Variable> all;

  Ties(Set<Expr> trusted) {
    this.trusted = trusted;
  }

  /**
   * Adds a hop. Its edge is a node of its own even if it is trusted, since it has to be followed.
   */
  void add(Hop hop) {
    for (Variable end : List.of(hop.left(), hop.right())) {
      join(hop.edge(), trusted.contains(end) ? claims : end);
    }
    if (trusted.contains(hop.edge())) {
      join(hop.edge(), claims);
    }
  }

  /** Adds a condition, by the variables that it reads and that are not trusted. */
  void add(Set<Variable> reads, boolean readsTrusted, boolean givesId) {
    Object condition = new Condition(new Object(), givesId);
    reads.forEach(variable -> join(condition, variable));
    if (readsTrusted) {
      join(condition, claims);
    }
  }

  /** Makes the branch to a variable count as part of the way to any other. */
  void keep(Variable variable) {
    kept.add(variable);
  }

  void mayBeMany(Variable vertex) {
    many.add(vertex);
  }

  Set<Variable> variables() {
    if (all == null) {
      all = variables(neighbours.keySet());
    }
    return all;
  }

  /** Whether every variable is taken to be on the way to every other, which is always safe. */
  boolean isCoarse() {
    return variables().size() > MOST_TRACED;
  }

  /** The variables that the claims lead to without passing this one or its peers. */
  Set<Variable> before(Variable variable) {
    return isCoarse()
        ? variables()
        : before.computeIfAbsent(variable, _ -> variables(reachedWithout(variable)));
  }

  /** The same, without the branches that lead nowhere. */
  Set<Variable> between(Variable variable) {
    return isCoarse()
        ? variables()
        : between.computeIfAbsent(
            variable, _ -> variables(pruned(reachedWithout(variable), variable)));
  }

  private Set<Object> reachedWithout(Variable variable) {
    Set<Object> barred = new HashSet<>(Set.of(variable));
    for (Variable other : many) {
      if (isPeer(other, variable)) {
        barred.addAll(neighboursOf(other));
      }
    }
    Set<Object> reached = new HashSet<>(Set.of(claims));
    Deque<Object> pending = new ArrayDeque<>(reached);
    while (!pending.isEmpty()) {
      neighboursOf(pending.pop()).stream()
          .filter(next -> !barred.contains(next) && reached.add(next))
          .forEach(pending::add);
    }
    return reached;
  }

  /**
   * Whether a vertex is another half of the query, and no part of the goal's permission. If two
   * such halves waited for each other, all their pairs would be built before either was filtered.
   * The shortest way from the claims has no peer on it.
   */
  private boolean isPeer(Variable other, Variable goal) {
    Set<Object> touching = neighboursOf(other);
    boolean onlyLeadsOn =
        !Collections.disjoint(touching, neighboursOf(goal))
            && touching.stream().noneMatch(Condition.class::isInstance);
    return !other.equals(goal)
        && !touching.contains(goal)
        && !onlyLeadsOn
        && (!other.isUnnamed() || (goal.isUnnamed() && many.contains(goal)))
        && distance(other) >= distance(goal);
  }

  private int distance(Object node) {
    if (distances.isEmpty()) {
      distances.put(claims, 0);
      for (Deque<Object> pending = new ArrayDeque<>(List.of(claims)); !pending.isEmpty(); ) {
        Object near = pending.pop();
        for (Object next : neighboursOf(near)) {
          int through = distance(near) + (next instanceof Condition tie && !tie.givesId ? FAR : 1);
          if (through < distance(next)) {
            distances.put(next, through);
            pending.add(next);
          }
        }
      }
    }
    return distances.getOrDefault(node, Integer.MAX_VALUE);
  }

  private Set<Object> pruned(Set<Object> nodes, Variable goal) {
    Map<Object, Long> degrees = new HashMap<>();
    for (Object node : nodes) {
      degrees.put(
          node,
          neighboursOf(node).stream()
              .filter(next -> next.equals(goal) || nodes.contains(next))
              .count());
    }
    Deque<Object> pending = new ArrayDeque<>(nodes);
    while (!pending.isEmpty()) {
      Object node = pending.pop();
      boolean isLeaf = degrees.getOrDefault(node, 0L) <= 1;
      if (isLeaf && !node.equals(claims) && !kept.contains(node) && nodes.remove(node)) {
        neighboursOf(node).forEach(next -> degrees.merge(next, -1L, Long::sum));
        pending.addAll(neighboursOf(node));
      }
    }
    return nodes;
  }

  private void join(Object one, Object other) {
    neighbours.computeIfAbsent(one, _ -> new HashSet<>()).add(other);
    neighbours.computeIfAbsent(other, _ -> new HashSet<>()).add(one);
  }

  private Set<Object> neighboursOf(Object node) {
    return neighbours.getOrDefault(node, Set.of());
  }

  private static Set<Variable> variables(Set<Object> nodes) {
    return nodes.stream()
        .filter(Variable.class::isInstance)
        .map(Variable.class::cast)
        .collect(Collectors.toUnmodifiableSet());
  }
}
