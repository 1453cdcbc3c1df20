package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Exemption;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.transaction.Data.Vertex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the vertices that one node of a MERGE may match by an {@link Exemption}. A lookup or a walk
 * that goes by the policy misses them. An index on what the MERGE names would have them, but its
 * work would tell of hidden vertices.
 */
final class ExemptVertices {
  private final String label;
  private final List<String> names = new ArrayList<>();
  private final List<Term> values = new ArrayList<>();

  private ExemptVertices(
      PatternVertex node, List<Expr> conditions, List<Variable> unbound, Terms terms) {
    label = requireNonNull(node.label());
    for (Expr condition : conditions) {
      if (condition instanceof Expr.Binary(var operator, Expr.Property property, var value)
          && operator == BinaryOperator.EQUAL
          && property.subject().equals(node.variable())
          && Collections.disjoint(unbound, Parts.freeVariables(value))) {
        names.add(property.name());
        values.add(terms.of(value));
      }
    }
  }

  /** One for each node that has an exemption, by its slot. The match binds {@code unbound}. */
  static Map<Integer, ExemptVertices> of(Clause.Match match, List<Variable> unbound, Terms terms) {
    List<Variable> exempt = new ArrayList<>();
    for (Expr condition : match.conditions()) {
      if (Exemption.in(condition) instanceof Exemption(Variable element, _)) {
        exempt.add(element);
      }
    }
    Map<Integer, ExemptVertices> bySlot = new HashMap<>();
    for (PatternVertex node : match.nodes()) {
      if (exempt.contains(node.variable())) {
        bySlot.put(
            node.variable().slot(), new ExemptVertices(node, match.conditions(), unbound, terms));
      }
    }
    return bySlot;
  }

  List<Vertex> find(Run run, Row row) {
    Creations creations = requireNonNull(run.creations);
    List<@Nullable Object> sought = new ArrayList<>();
    try {
      values.forEach(value -> sought.add(run.weighed(value, row)));
    } catch (QueryError _) {
      // The MERGE fails in the same way when it creates the vertex.
      return List.of();
    }
    return creations.find(label, names, sought);
  }
}
