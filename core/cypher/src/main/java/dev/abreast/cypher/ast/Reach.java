package dev.abreast.cypher.ast;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Finds what the hops and some conditions of a clause lead to, from given variables or claims. */
public final class Reach {
  private Reach() {}

  /** Some variables, and all that are joined to them. */
  public static Set<Expr> around(
      Set<? extends Expr> starts, List<Hop> hops, List<Expr> conditions) {
    Set<Expr> joined = new HashSet<>(starts);
    if (!starts.isEmpty()) {
      joined.addAll(from(starts::contains, hops, conditions));
    }
    return joined;
  }

  /** The variables and parameters that are joined to a start, with the starts that they mention. */
  public static Set<Expr> from(Predicate<Expr> isStart, List<Hop> hops, List<Expr> conditions) {
    List<Collection<Expr>> joins = new ArrayList<>();
    hops.forEach(hop -> joins.add(List.of(hop.left(), hop.edge(), hop.right())));
    for (Expr condition : conditions) {
      joins.add(
          Parts.inputs(condition).stream()
              .filter(each -> each instanceof Expr.Variable || isStart.test(each))
              .toList());
    }
    Map<Expr, List<Collection<Expr>>> byMember = new HashMap<>();
    for (Collection<Expr> join : joins) {
      join.forEach(each -> byMember.computeIfAbsent(each, _ -> new ArrayList<>()).add(join));
    }
    Set<Expr> reached = new HashSet<>(byMember.keySet().stream().filter(isStart).toList());
    for (Deque<Expr> pending = new ArrayDeque<>(reached); !pending.isEmpty(); ) {
      for (Collection<Expr> join : byMember.getOrDefault(pending.pop(), List.of())) {
        join.stream().filter(reached::add).forEach(pending::add);
      }
    }
    return reached;
  }
}
