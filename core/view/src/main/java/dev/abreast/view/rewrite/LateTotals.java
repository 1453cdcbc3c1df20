package dev.abreast.view.rewrite;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a total off the rows of a later match that only groups by it. Each change to the total
 * would run that match twice. As a subquery, it runs again only if what it reads has changed.
 *
 * <pre>{@code
 * WITH me, sum(l.tons) AS total MATCH (me)-->(l)-->(d) WITH d, total, sum(l.tons) AS tons
 *
 * WITH me, sum(l.tons) AS total CALL (me) { MATCH (me)-->(l)-->(d) RETURN d, sum(l.tons) AS tons }
 * }</pre>
 */
final class LateTotals {
  private LateTotals() {}

  static Block apply(Block block, Context context) {
    List<Clause> clauses = block.clauses();
    Set<Variable> totals = new HashSet<>();
    for (int i = 0; i < clauses.size(); i++) {
      if (Trees.addsRows(clauses.get(i)) && !totals.isEmpty()) {
        Block next = nested(block, i, totals, context);
        if (next != null) {
          return next;
        }
      }
      noteTotals(clauses.get(i), totals);
    }
    return block;
  }

  /** Adds the variables of a clause whose values sum up many rows. */
  private static void noteTotals(Clause clause, Set<Variable> totals) {
    switch (clause) {
      case Clause.Aggregate total -> totals.addAll(Trees.binds(total));
      case Clause.Apply apply -> apply.body().clauses().forEach(each -> noteTotals(each, totals));
      case Clause.Let let -> {
        for (Clause.Binding binding : let.bindings()) {
          if (Trees.readsAny(binding.value(), totals)
              || Parts.of(binding.value())
                  .anyMatch(part -> part instanceof Expr.Count || part instanceof Expr.Collect)) {
            totals.add(binding.variable());
          }
        }
      }
      default -> {}
    }
  }

  private static @Nullable Block nested(
      Block block, int start, Set<Variable> totals, Context context) {
    int end = Trees.endOfRun(block.clauses(), start);
    if (end == block.clauses().size()
        || !(block.clauses().get(end) instanceof Clause.Aggregate total)) {
      return null;
    }
    List<Clause> run = block.clauses().subList(start, end);
    Set<Variable> bound = Trees.binds(run);
    List<Clause.Binding> early =
        Trees.bindings(run).stream()
            .filter(each ->
                total.keys().contains(each.variable()) && Trees.readsAny(each.value(), totals))
            .filter(each ->
                !Trees.readsAny(each.value(), bound) && !context.facts().canFail(each.value()))
            .toList();
    if (!early.isEmpty() && !Trees.isGuarded(run)) {
      Clause first = new Clause.Let(run.getFirst().stage(), early);
      return Trees.replace(
          block, start, end, Trees.concat(List.of(first), Trees.withoutBindings(run, early)));
    }
    List<Variable> own = total.keys().stream().filter(bound::contains).toList();
    if (Collections.disjoint(total.keys(), totals)
        || !Collections.disjoint(Trees.concat(Trees.reads(run), Trees.aggregated(total)), totals)) {
      return null;
    }
    boolean isWhole =
        Dependence.before(block, start, context).hasOneRowFor(Trees.without(total.keys(), own));
    Halves halves = Halves.of(total.aggregations(), _ -> context.newVariable());
    List<Aggregation> inner =
        isWhole ? total.aggregations() : halves == null ? null : halves.partial();
    if (inner == null) {
      return null;
    }
    List<Clause> body = new ArrayList<>(run);
    List<Variable> keys = own;
    if (own.isEmpty()) {
      // With no key, a row that matches nothing would have a group.
      keys = List.of(context.newVariable());
      body.add(Trees.let(total.stage(), keys.getFirst(), new Expr.Literal(true)));
    }
    body.add(Trees.regroup(total, keys, inner));
    List<Clause> clauses = new ArrayList<>();
    List<Variable> columns = Trees.concat(own, Trees.binds(body.getLast()));
    clauses.add(new Clause.Apply(total.stage(), Trees.block(body, columns), false));
    if (!isWhole && halves != null) {
      clauses.add(Trees.regroup(total, total.keys(), halves.whole()));
    }
    return Trees.replace(block, start, end + 1, clauses);
  }
}
