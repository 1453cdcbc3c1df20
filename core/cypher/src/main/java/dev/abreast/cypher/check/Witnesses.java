package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Reach;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds what each variable of a pattern has to wait for: see {@code Barrier#witnesses}. */
final class Witnesses {
  private Witnesses() {}

  /**
   * A variable waits for the anchors that are joined to it, and for every way between them. One on
   * a branch that leads off those ways waits for its hop towards them, and so, step by step, for
   * the rest. A separate part of the pattern is awaited too, unless it is filtered itself.
   */
  static Map<Variable, Set<Variable>> of(
      Set<Variable> hidden,
      Set<Variable> anchors,
      List<Hop> hops,
      List<Expr> permissions,
      Set<Variable> filtered) {
    Set<Expr> joined = Reach.from(anchors::contains, hops, List.of());
    List<Hop> ways = new ArrayList<>(hops);
    ways.removeIf(hop -> !joined.contains(hop.edge()));
    Map<Variable, Integer> degrees = new HashMap<>();
    ways.forEach(hop -> hop.variables().forEach(each -> degrees.merge(each, 1, Integer::sum)));
    Map<Variable, Set<Variable>> witnesses = new HashMap<>();
    for (int before = -1; before != ways.size(); ) {
      before = ways.size();
      for (Hop hop : List.copyOf(ways)) {
        for (Variable end : List.of(hop.left(), hop.right())) {
          boolean isLoose =
              degrees.getOrDefault(end, 0) == 1
                  && !anchors.contains(end)
                  && !anchors.contains(hop.edge());
          if (isLoose && ways.remove(hop)) {
            hop.variables().forEach(each -> degrees.merge(each, -1, Integer::sum));
            witnesses.put(end, Set.copyOf(hop.variables()));
            witnesses.put(hop.edge(), Set.copyOf(hop.variables()));
          }
        }
      }
    }
    Set<Variable> core = new HashSet<>(anchors);
    ways.forEach(hop -> core.addAll(hop.variables()));
    Set<Variable> gates = new HashSet<>(core);
    gates.removeAll(Reach.from(filtered::contains, hops, permissions));
    for (Variable variable : core) {
      if (!witnesses.containsKey(variable)) {
        Set<Variable> part = new HashSet<>(core);
        part.retainAll(Reach.from(variable::equals, hops, permissions));
        part.add(variable);
        List.copyOf(part).forEach(each -> witnesses.put(each, part));
        part.addAll(gates);
      }
    }
    hidden.forEach(each -> witnesses.putIfAbsent(each, core));
    witnesses.keySet().retainAll(hidden);
    return witnesses;
  }
}
