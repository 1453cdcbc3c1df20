package dev.abreast.cypher.ast;

import dev.abreast.cypher.ast.Expr.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Makes one pattern of two. */
public final class Matches {
  private Matches() {}

  /** Whether two hops could take the same edge. */
  public static boolean mayShareEdge(List<Hop> some, List<Hop> others) {
    return some.stream()
        .anyMatch(one ->
            others.stream()
                .anyMatch(other ->
                    one.types().isEmpty()
                        || other.types().isEmpty()
                        || !Collections.disjoint(one.types(), other.types())));
  }

  /** Whether their edges allow it. One match uses no edge twice, and two may. */
  public static boolean canJoin(Clause.Match first, Clause.Match second) {
    return !mayShareEdge(first.hops(), second.hops())
        && concat(first.hops(), second.hops()).stream().allMatch(hop -> hop.search() == null)
        && second.hops().stream().noneMatch(Hop::bound);
  }

  /** Neither may hide anything, and the conditions of the first must be unable to fail. */
  public static Clause.Match joined(Clause.Match first, Clause.Match second) {
    Map<Variable, PatternVertex> nodes = new LinkedHashMap<>();
    List<Expr> conditions = new ArrayList<>(concat(first.conditions(), second.conditions()));
    for (PatternVertex node : concat(first.nodes(), second.nodes())) {
      PatternVertex known = nodes.putIfAbsent(node.variable(), node);
      if (known != null && node.label() != null && known.label() == null) {
        nodes.put(node.variable(), new PatternVertex(node.variable(), known.bound(), node.label()));
      } else if (known != null && node.label() != null && !node.label().equals(known.label())) {
        conditions.add(new Expr.HasLabel(node.variable(), node.label()));
      }
    }
    return new Clause.Match(
            second.stage(),
            List.copyOf(nodes.values()),
            concat(first.hops(), second.hops()),
            List.copyOf(conditions))
        .with(
            Barrier.rejecting(
                concat(first.barrier().permissions(), second.barrier().permissions())));
  }

  private static <T> List<T> concat(List<T> some, List<T> others) {
    return Stream.concat(some.stream(), others.stream()).toList();
  }
}
