package dev.abreast.transaction;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Finds the variables of a MATCH that later clauses only count. Rows that differ only in those can
 * be one row with a {@link Row#weight}, so that a hub's edges needn't be listed.
 */
final class Counting {
  private final IdentityHashMap<Hop, List<Variable>> counted = new IdentityHashMap<>();

  boolean onlyCounts(Move.Expand expand) {
    return counted
        .getOrDefault(expand.hop(), List.of())
        .containsAll(List.of(expand.hop().edge(), expand.far().variable()));
  }

  /**
   * Looks at a clause.
   *
   * @param later the clauses after it, up to a write or the end of the block
   * @param endsInCount whether the rows that leave those are only counted
   */
  void add(Clause clause, List<Clause> later, boolean endsInCount) {
    if (clause instanceof Clause.Apply apply && apply.body().clauses().size() == 1) {
      add(apply.body().clauses().getFirst(), later, endsInCount);
    } else if (clause instanceof Clause.Match match && match.barrier().equals(Barrier.NONE)) {
      for (Hop hop : match.hops()) {
        counted.put(
            hop,
            hop.variables().stream()
                .filter(each -> isOnlyCounted(each, later, endsInCount))
                .toList());
      }
    }
  }

  private static boolean isOnlyCounted(Variable variable, List<Clause> later, boolean endsInCount) {
    Set<Expr> names = new HashSet<>(Set.of(variable));
    for (Clause clause : later) {
      if (clause instanceof Clause.Aggregate total) {
        return Collections.disjoint(names, total.keys())
            && total.firstOrder().stream().noneMatch(key -> names.contains(key.variable()))
            && total.aggregations().stream()
                .filter(each -> each.kind() != Aggregation.Kind.FIRST)
                .allMatch(each -> each.kind() == Aggregation.Kind.COUNT && !each.distinct());
      }
      if (!(clause instanceof Clause.Let let)) {
        return false;
      }
      for (Clause.Binding binding : let.bindings()) {
        Expr value = binding.value();
        if (value instanceof Variable && names.contains(value)) {
          names.add(binding.variable());
        } else if (Forms.drawsUuid(value)
            || !Collections.disjoint(names, Parts.freeVariables(value))) {
          return false;
        }
      }
    }
    return endsInCount;
  }
}
