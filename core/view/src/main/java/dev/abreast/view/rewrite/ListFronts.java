package dev.abreast.view.rewrite;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the collected lists of which a query reads only the first few elements. */
public final class ListFronts {
  private final Rewritten query;
  private final Map<Variable, Expr> lengths = new HashMap<>();

  /** The checker repeats some expressions, so a variable may be bound more than once. */
  private final Set<Variable> met = new HashSet<>();

  private ListFronts(Rewritten query) {
    this.query = query;
  }

  /** Each with the parameter or the literal that says how many. */
  public static Map<Variable, Expr> of(Rewritten query) {
    var fronts = new ListFronts(query);
    fronts.visit(query.tree());
    return fronts.lengths;
  }

  private void visit(Block block) {
    for (int i = 0; i < block.clauses().size(); i++) {
      Trees.blocks(block.clauses().get(i)).forEach(this::visit);
      if (block.clauses().get(i) instanceof Clause.Aggregate total) {
        for (Aggregation each : total.aggregations()) {
          if (each.kind() == Aggregation.Kind.COLLECT && !each.distinct()) {
            visit(block, i, each.result());
          }
        }
      }
    }
  }

  private void visit(Block block, int index, Variable list) {
    var context = new Context(query.tree(), query::answerTo, null);
    List<Portion> portions = Portion.allOf(block, index, list, context);
    if (met.add(list) && portions != null && Set.copyOf(portions).size() == 1 && !portions.getFirst().isFromEnd()) {
      lengths.put(list, portions.getFirst().count());
    } else {
      lengths.remove(list);
    }
  }
}
