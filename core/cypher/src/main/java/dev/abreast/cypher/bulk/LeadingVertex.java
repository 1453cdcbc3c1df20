package dev.abreast.cypher.bulk;

import dev.abreast.cypher.grammar.CypherParser;
import dev.abreast.cypher.grammar.CypherParser.ActionContext;
import dev.abreast.cypher.grammar.CypherParser.FillerContext;
import dev.abreast.cypher.grammar.CypherParser.PathContext;
import dev.abreast.cypher.syntax.Literals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/**
 * A vertex in the text of some MATCH clauses, which may lead a {@link BulkStatement}.
 *
 * @param label the first that is written for it, if that stands by itself
 * @param isNamedById whether it has that label, and an id that no variable decides
 * @param followsNamedEdge whether an edge or a path before it may have a variable
 * @param clausePlace where the clause starts that brings in its variable
 * @param place where its opening bracket ends
 */
record LeadingVertex(
    @Nullable String name,
    @Nullable String label,
    boolean isNamedById,
    boolean followsNamedEdge,
    int clausePlace,
    int place) {

  /** Those outside any function, subquery or repetition, in order. A variable may come again. */
  static List<LeadingVertex> allIn(String match) {
    List<LeadingVertex> all = new ArrayList<>();
    Map<String, Integer> firstClauses = new HashMap<>();
    boolean hasNamedEdge = false;
    for (ActionContext clause : ClauseEdits.clausesOf(match)) {
      int start = ClauseEdits.startOf(clause);
      for (PathContext path : clause.clause().match().pattern().path()) {
        for (int i = 0; path.function == null && i < path.node().size(); i++) {
          hasNamedEdge |= i > 0 && hasVariable(path.relationship(i - 1));
          FillerContext inside = path.node(i).filler();
          String name = inside.variable() == null ? null : Literals.name(inside.variable());
          String label = labelOf(inside);
          all.add(
              new LeadingVertex(
                  name,
                  label,
                  label != null && hasConstantId(inside),
                  hasNamedEdge,
                  firstClauses.getOrDefault(name, start),
                  ClauseEdits.startOf(path.node(i)) + 1));
        }
        hasNamedEdge |= path.variable() != null || path.function != null;
        path.node().stream()
            .map(node -> node.filler().variable())
            .filter(Objects::nonNull)
            .forEach(name -> firstClauses.putIfAbsent(Literals.name(name), start));
      }
    }
    return all;
  }

  private static @Nullable String labelOf(FillerContext vertex) {
    ParserRuleContext first = vertex.labels() == null ? null : vertex.labels().anyLabel(0);
    return first != null && first.getStart().equals(first.getStop()) ? Literals.name(first) : null;
  }

  private static boolean hasConstantId(FillerContext vertex) {
    return vertex.map() != null
        && vertex.map().entry().stream()
            .anyMatch(entry ->
                Literals.name(entry.name()).equals("id") && !hasVariable(entry.expression()));
  }

  private static boolean hasVariable(ParserRuleContext part) {
    return !Trees.findAllRuleNodes(part, CypherParser.RULE_variable).isEmpty();
  }

  boolean isSameAs(LeadingVertex other) {
    return name == null ? equals(other) : name.equals(other.name);
  }

  /**
   * The same clauses, in which this vertex is the one that a variable already holds. Its own name
   * means nothing before its clause, since a subquery there may have a variable of that name.
   */
  String boundTo(String variable, String match) {
    return name == null
        ? named(variable, match)
        : ClauseEdits.inserting(
            Map.of(clausePlace, "WITH *, %s AS %s ".formatted(variable, Literals.backquote(name))),
            match);
  }

  /** A text that starts with the clauses, in which this vertex has a name if it had none. */
  String named(String variable, String text) {
    return name == null ? ClauseEdits.inserting(Map.of(place, variable), text) : text;
  }
}
