package dev.abreast.cypher.bulk;

import dev.abreast.cypher.grammar.CypherParser;
import dev.abreast.cypher.grammar.CypherParser.ActionContext;
import dev.abreast.cypher.grammar.CypherParser.CallContext;
import dev.abreast.cypher.grammar.CypherParser.FillerContext;
import dev.abreast.cypher.grammar.CypherParser.ImportListContext;
import dev.abreast.cypher.grammar.CypherParser.ItemContext;
import dev.abreast.cypher.grammar.CypherParser.NodeContext;
import dev.abreast.cypher.grammar.CypherParser.PathContext;
import dev.abreast.cypher.grammar.CypherParser.PatternPredicateContext;
import dev.abreast.cypher.grammar.CypherParser.ProjectionContext;
import dev.abreast.cypher.grammar.CypherParser.RelationshipContext;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Syntax;
import dev.abreast.cypher.value.Edition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/** Adds to the text of some clauses, at places that their parse tree gives. */
final class ClauseEdits {
  private ClauseEdits() {}

  static List<ActionContext> clausesOf(String text) {
    return Syntax.parseWriting(text, Edition.NEWEST).action();
  }

  /** The start of a text, up to its first clause that is no MATCH or OPTIONAL MATCH. */
  static String leadingMatches(String text) {
    return text.isEmpty()
        ? text
        : clausesOf(text).stream()
            .filter(action -> action.clause() == null || action.clause().match() == null)
            .findFirst()
            .map(action -> text.substring(0, text.offsetByCodePoints(0, startOf(action))))
            .orElse(text);
  }

  /** The same clauses, in which no WITH drops any of these variables. */
  static String keepingInScope(List<String> names, String text) {
    Map<Integer, String> additions = new TreeMap<>();
    for (ActionContext action : clausesOf(text)) {
      if (action.clause() == null || action.clause().with() == null) {
        continue;
      }
      ProjectionContext with = action.clause().with().projection();
      for (String name : with.STAR() == null ? names : List.<String>of()) {
        if (with.item().stream().noneMatch(item -> passesOn(name, item))) {
          additions.merge(
              startOf(with.item(0)), " " + Literals.backquote(name) + ", ", String::concat);
        }
      }
    }
    return inserting(additions, text);
  }

  private static boolean passesOn(String name, ItemContext item) {
    ParserRuleContext value = item.expression();
    return value.getStart().equals(value.getStop())
        && !Trees.findAllRuleNodes(value, CypherParser.RULE_variable).isEmpty()
        && Literals.name(value).equals(name)
        && (item.name() == null || Literals.name(item.name()).equals(name));
  }

  /**
   * The same clauses, in which no pattern finds the vertices of a label that has no edges.
   *
   * @param boundAfter gives variables that are in scope after some of the clauses. A MATCH doesn't
   *     test those
   */
  static String hiding(String label, String text, Function<String, List<String>> boundAfter) {
    Map<Integer, String> additions = new TreeMap<>();
    for (ActionContext action : clausesOf(text)) {
      List<String> bound =
          action.clause() == null || action.clause().match() == null
              ? List.of()
              : boundAfter.apply(text.substring(0, text.offsetByCodePoints(0, startOf(action))));
      addHiding(label, action, bound, additions);
    }
    return inserting(additions, text);
  }

  private static void addHiding(
      String label, ActionContext action, List<String> bound, Map<Integer, String> additions) {
    for (ParseTree part : Trees.getDescendants(action)) {
      List<FillerContext> vertices =
          switch (part) {
            case PathContext path when mayHaveNoEdge(path.relationship()) ->
                path.node().stream().map(NodeContext::filler).toList();
            case PatternPredicateContext test when mayHaveNoEdge(test.relationship()) ->
                test.filler();
            default -> List.of();
          };
      if (!vertices.isEmpty()
          && vertices.stream().noneMatch(each -> needsLabel(each) || isAmong(bound, each))) {
        FillerContext first = vertices.getFirst();
        ParserRuleContext before = first.labels() != null ? first.labels() : first.variable();
        additions.put(
            before == null ? startOf(first) : before.getStop().getStopIndex() + 1,
            ":!" + Literals.backquote(label) + " ");
      }
    }
  }

  /** Whether a vertex is one of some outer variables, which each CALL around it must import. */
  private static boolean isAmong(List<String> names, FillerContext vertex) {
    if (vertex.variable() == null) {
      return false;
    }
    String name = Literals.name(vertex.variable());
    for (ParserRuleContext part = vertex; part != null; part = part.getParent()) {
      if (part instanceof CallContext call && !imports(call, name)) {
        return false;
      }
    }
    return names.contains(name);
  }

  private static boolean imports(CallContext call, String name) {
    ImportListContext list = call.importList();
    return list != null
        && (list.STAR() != null
            || list.variable().stream().anyMatch(each -> Literals.name(each).equals(name)));
  }

  private static boolean mayHaveNoEdge(List<RelationshipContext> links) {
    return links.stream()
        .allMatch(link ->
            link.repeat() != null || (link.detail() != null && link.detail().length() != null));
  }

  private static boolean needsLabel(FillerContext vertex) {
    return vertex.labels() != null
        && Trees.findAllTokenNodes(vertex.labels(), CypherParser.BANG).isEmpty();
  }

  /** Whether some vertex of a pattern asks for a label. */
  static boolean asksFor(String label, String text) {
    return Trees.getDescendants(Syntax.parseWriting(text, Edition.NEWEST)).stream()
        .filter(part -> part instanceof FillerContext vertex && needsLabel(vertex))
        .flatMap(vertex ->
            Trees.findAllRuleNodes(((FillerContext) vertex).labels(), CypherParser.RULE_name)
                .stream())
        .anyMatch(name -> Literals.name(name.getText()).equals(label));
  }

  /** How many code points come before a part. */
  static int startOf(ParserRuleContext part) {
    return part.getStart().getStartIndex();
  }

  /** Puts each addition after so many code points of a text. */
  static String inserting(Map<Integer, String> additions, String text) {
    StringBuilder edited = new StringBuilder(text);
    new TreeMap<>(additions)
        .descendingMap()
        .forEach((place, added) -> edited.insert(text.offsetByCodePoints(0, place), added));
    return edited.toString();
  }
}
