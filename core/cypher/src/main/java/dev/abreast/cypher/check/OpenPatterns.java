package dev.abreast.cypher.check;

import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import java.util.ArrayList;

/**
 * Whether the patterns of a checked query may come to a label or an edge type that they don't name.
 * Unlike the text, it tells apart two variables that have one name.
 */
public final class OpenPatterns extends Traversal {
  private boolean hasAnyLabel;
  private boolean hasAnyType;

  public OpenPatterns(WritingQuery query) {
    var _ = statement(query.reads().shape(), new ArrayList<>(query.writes()));
  }

  public boolean hasAnyLabel() {
    return hasAnyLabel;
  }

  public boolean hasAnyType() {
    return hasAnyType;
  }

  @Override
  Clause.Match match(Clause.Match match) {
    hasAnyLabel |=
        match.nodes().stream()
            .anyMatch(node ->
                !node.bound() && node.label() == null && !isConfined(node.variable(), match));
    hasAnyType |=
        match.hops().stream()
            .anyMatch(
                hop -> !hop.bound() && hop.types().isEmpty() && !isConfined(hop.edge(), match));
    return super.match(match);
  }

  private static boolean isConfined(Variable element, Clause.Match match) {
    return match.conditions().stream().anyMatch(each -> confines(each, element));
  }

  private static boolean confines(Expr condition, Variable element) {
    return switch (condition) {
      case Expr.HasLabel test -> test.subject().equals(element);
      case Expr.And(var all) -> all.stream().anyMatch(each -> confines(each, element));
      case Expr.Or(var any) -> any.stream().allMatch(each -> confines(each, element));
      default -> false;
    };
  }
}
