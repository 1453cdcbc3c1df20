package dev.abreast.cypher.bulk;

import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.Write;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The variables of a statement that several rows may harmlessly delete. Once one row has deleted
 * the element, the others are no longer found, but all that is lost with them is deleting it again.
 */
final class RepeatedDeletes {
  private final Set<Variable> harmless = new HashSet<>();

  /**
   * For an edge among those, the vertex of which it is every edge of its types, if there is one.
   */
  private final Map<Variable, Variable> stripped = new HashMap<>();

  /** Takes a statement's clauses, and the writes among them. */
  RepeatedDeletes(List<Clause> clauses, List<WritingQuery.Step> steps) {
    Set<Expr> targets = new HashSet<>();
    for (WritingQuery.Step step : steps) {
      if (!(step.write() instanceof Write.Delete delete)
          || step.position() < clauses.size()
          || !delete.targets().stream().allMatch(Variable.class::isInstance)) {
        return;
      }
      targets.addAll(delete.targets());
    }
    for (int i = 0; i < clauses.size(); i++) {
      if (clauses.get(i) instanceof Clause.Match match && targets.size() == 1) {
        singleElements(match).filter(targets::contains).forEach(harmless::add);
      } else if (clauses.get(i) instanceof Clause.Apply(_, var body, boolean isOptional)
          && body.clauses().size() == 1
          && body.clauses().getFirst() instanceof Clause.Match match) {
        // The row that an OPTIONAL MATCH starts from stays, whatever that finds.
        boolean standsApart =
            isOptional
                && body.columns().stream().filter(targets::contains).count() == 1
                && Parts.of(clauses.subList(i + 1, clauses.size()))
                    .noneMatch(body.columns()::contains);
        if (standsApart || targets.size() == 1) {
          singleElements(match).filter(targets::contains).forEach(harmless::add);
          noteStripping(match);
        }
      }
    }
  }

  /** Whether one row may delete as the first variable what another would find as the second. */
  boolean isHarmless(Variable deleted, Variable found) {
    return deleted.equals(found) && harmless.contains(deleted);
  }

  /**
   * Whether each row deletes all such edges of a vertex, as in {@code OPTIONAL MATCH (n)-[r]-()
   * DELETE n, r}, and so needs no other row to.
   */
  boolean strips(Variable edge, Variable vertex) {
    return vertex.equals(stripped.get(edge));
  }

  private void noteStripping(Clause.Match match) {
    List<PatternVertex> bound = match.nodes().stream().filter(PatternVertex::bound).toList();
    if (match.hops().size() == 1 && match.nodes().size() == 2 && bound.size() == 1) {
      Hop hop = match.hops().getFirst();
      if (harmless.contains(hop.edge())
          && hop.direction() == Hop.Direction.EITHER
          && !hop.left().equals(hop.right())
          && match.conditions().isEmpty()
          && match.nodes().stream().allMatch(node -> node.label() == null)) {
        stripped.put(hop.edge(), bound.getFirst().variable());
      }
    }
  }

  private static Stream<Variable> singleElements(Clause.Match match) {
    return Stream.concat(
        match.nodes().stream().filter(node -> !node.bound()).map(PatternVertex::variable),
        match.hops().stream().filter(hop -> !hop.bound() && hop.length() == null).map(Hop::edge));
  }
}
