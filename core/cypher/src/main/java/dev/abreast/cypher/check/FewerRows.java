package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Whether some clauses may give a row on a part of the graph, though they give none on all of it.
 */
final class FewerRows {
  private FewerRows() {}

  /** Whether they test a total, or the rows that a slice has kept. To fail is a test too. */
  static boolean mayGainByTotal(List<Clause> clauses, Typing typing) {
    return clauses.stream()
        .dropWhile(clause ->
            !(clause instanceof Clause.Slice
                || (clause instanceof Clause.Aggregate total
                    && total.aggregations().stream()
                        .anyMatch(each -> each.kind() != Aggregation.Kind.FIRST))))
        .skip(1)
        .anyMatch(clause -> mayDropAll(clause) || mayFail(clause, typing));
  }

  /**
   * Whether they may fail on the way to a total that has a row even if nothing is found. Until that
   * total, to fail is the only test that they can make.
   */
  static boolean mayGainByFailing(List<Clause> clauses, Typing typing) {
    boolean hasFallible = false;
    for (Clause clause : clauses) {
      hasFallible |=
          switch (clause) {
            case Clause.Match match ->
                match.conditions().stream().anyMatch(typing::mayFail)
                    || match.hops().stream()
                        .anyMatch(hop -> hop.search() != null && typing.mayFail(hop.search()));
            case Clause.Filter filter -> filter.conditions().stream().anyMatch(typing::mayFail);
            case Clause.Let _ -> mayFail(clause, typing);
            case Clause.Unwind _, Clause.Apply _, Clause.Union _ -> true;
            case Clause.Aggregate _, Clause.Slice _ -> false;
          };
      if (hasFallible && clause instanceof Clause.Aggregate total && total.keys().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private static boolean mayFail(Clause clause, Typing typing) {
    return clause instanceof Clause.Let let
        && !let.bindings().stream().allMatch(each -> typing.neverFails(each.value()));
  }

  /**
   * Whether the first chooses among paths, and the others may test its choice.
   *
   * @param outer how many of the last are of enclosing blocks, where the path may have another name
   */
  static boolean mayGainByPath(List<Clause> clauses, int outer) {
    if (!(clauses.getFirst() instanceof Clause.Match match)) {
      return false;
    }
    Set<Expr> chosen = new HashSet<>();
    for (Hop hop : match.hops()) {
      if (hop.search() != null && hop.search().goal().chooses()) {
        chosen.add(hop.edge());
      }
    }
    boolean isTested = match.conditions().stream().flatMap(Parts::of).anyMatch(chosen::contains);
    boolean isRenamed = false;
    for (int i = 1; i < clauses.size() && !chosen.isEmpty(); i++) {
      Clause next = clauses.get(i);
      boolean reads = Parts.of(List.of(next)).anyMatch(chosen::contains);
      isRenamed |= i >= clauses.size() - outer || (reads && next instanceof Clause.Aggregate);
      isTested |= (reads || isRenamed) && mayDropAll(next);
      if (next instanceof Clause.Let let) {
        let.bindings().stream()
            .filter(binding -> Parts.of(binding.value()).anyMatch(chosen::contains))
            .forEach(binding -> chosen.add(binding.variable()));
      }
    }
    return isTested;
  }

  private static boolean mayDropAll(Clause clause) {
    return !(clause instanceof Clause.Let
        || (clause instanceof Clause.Slice slice && slice.skip() == null)
        || clause instanceof Clause.Aggregate);
  }
}
