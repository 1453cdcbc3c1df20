package dev.abreast.view.leeway;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.graph.Name;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a plan does once it has joined its own rows with those of its parts.
 *
 * @param mentions the variables in each of the block's clauses
 * @param seeks by their indexes, the clauses that find only one vertex, by its id
 * @param columns those of a part
 * @param kinds one for each of those
 * @param ownSlots where the view's own rows may have each variable, or the handle of its vertex
 */
public record Remainder(
    Block block,
    List<Set<Variable>> mentions,
    Map<Integer, Seek> seeks,
    List<Variable> columns,
    List<ColumnKind> kinds,
    Map<Integer, List<Variable>> ownSlots) {

  /** No vertex has this label but as its first. */
  public record Seek(Variable vertex, Name label, int idParameter) {}
}
