package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.PatternVertex;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An EXISTS that is the permission of a whole label, turned round to lead from the claims to the
 * vertices that it accepts. No filter may thin the label before the permission, so the EXISTS
 * itself would run for every vertex in it.
 *
 * @param pattern that of the EXISTS, in which the vertex is now unbound
 * @param imports the other variables that it reads
 */
record Grant(Expr condition, Clause.Match pattern, List<Variable> imports) {
  /** A guess at the least that an EXISTS costs, in visits. */
  private static final double VISITS_PER_EXISTS = 4;

  /** Null unless there is one that costs less than a scan of the node's label with the EXISTS. */
  static @Nullable Grant of(PatternVertex node, Clause.Match match, Filters filters, Draft draft) {
    Variable vertex = node.variable();
    if (!(filters.firstOn(vertex) instanceof Expr.Exists exists)
        || !match.conditions().contains(exists)
        || exists.body().clauses().size() != 1
        || !(exists.body().clauses().getFirst() instanceof Clause.Match inner)) {
      return null;
    }
    List<Variable> imports =
        exists.body().imports().stream().filter(each -> !each.equals(vertex)).toList();
    if (inner.trusted().isEmpty()
        || !imports.stream().allMatch(filters::isBound)
        || inner.hops().stream().anyMatch(hop -> hop.search() != null)
        || inner.nodes().stream().noneMatch(each -> each.variable().equals(vertex))) {
      return null;
    }
    List<PatternVertex> nodes =
        inner.nodes().stream()
            .map(each -> each.variable().equals(vertex) ? unbound(each, node) : each)
            .toList();
    List<Expr> trusted = inner.trusted().stream().filter(each -> !each.equals(vertex)).toList();
    var pattern = inner.with(nodes, inner.hops(), inner.conditions(), trusted);
    MoveOrder.Chosen order = MoveOrder.of(pattern, draft);
    boolean isCheaper =
        order.visits() <= VISITS_PER_EXISTS * draft.statistics.vertices(node.label())
            && order.moves().stream().noneMatch(Move.Scan.class::isInstance);
    return isCheaper ? new Grant(exists, pattern, imports) : null;
  }

  private static PatternVertex unbound(PatternVertex inner, PatternVertex outer) {
    return inner.label() == null
        ? outer
        : new PatternVertex(inner.variable(), false, inner.label(), inner.isFirstLabel());
  }
}
