package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.PatternVertex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Shows a whole query in an explanation, with a line for each clause, in words close to Cypher. */
public final class QueryText {
  private QueryText() {}

  public static String of(Block block) {
    String columns =
        block.columns().isEmpty() ? "" : "RETURN " + Text.of(block.columns(), ", ") + "\n";
    return block.clauses().stream().map(QueryText::of).collect(Collectors.joining()) + columns;
  }

  private static String of(Clause clause) {
    return switch (clause) {
      case Clause.Match match ->
          line(
              "MATCH "
                  + pattern(match)
                  + (match.conditions().isEmpty() ? "" : " " + where(match.conditions())),
              match.conditions());
      case Clause.Filter filter -> line(where(filter.conditions()), filter.conditions());
      case Clause.Let(_, var bindings) ->
          line(
              "LET " + list(bindings, b -> Text.of(b.variable()) + " = " + Text.of(b.value())),
              bindings.stream().map(Clause.Binding::value).toList());
      case Clause.Unwind(_, var list, var element, _) ->
          line("UNWIND " + Text.of(list) + " AS " + Text.of(element), List.of(list));
      case Clause.Aggregate total -> grouping(total) + "\n";
      case Clause.Slice(_, var order, var skip, var limit) ->
          "ORDER BY "
              + Text.ofOrder(order)
              + (skip == null ? "" : " SKIP " + Text.of(skip))
              + (limit == null ? "" : " LIMIT " + Text.of(limit))
              + "\n";
      case Clause.Apply(_, var body, boolean optional) ->
          (optional ? "OPTIONAL " : "")
              + nested("CALL (" + Text.of(body.imports(), ", ") + ")", body);
      case Clause.Union(_, var branches, var columns) ->
          branches.stream()
              .map(each -> nested("UNION ALL AS " + Text.of(columns, ", "), each))
              .collect(Collectors.joining());
    };
  }

  private static String grouping(Clause.Aggregate total) {
    List<String> items = new ArrayList<>(total.keys().stream().map(Text::of).toList());
    total
        .aggregations()
        .forEach(each -> items.add(Text.of(each) + " AS " + Text.of(each.result())));
    return (total.aggregations().isEmpty() ? "WITH DISTINCT " : "WITH ") + String.join(", ", items);
  }

  private static String where(List<Expr> conditions) {
    return "WHERE " + Text.of(conditions, " AND ");
  }

  private static String pattern(Clause.Match match) {
    Map<Variable, PatternVertex> unshown = new HashMap<>();
    match.nodes().forEach(node -> unshown.put(node.variable(), node));
    Function<Variable, String> shown =
        end -> {
          PatternVertex node = unshown.remove(end);
          return node == null ? "(" + Text.of(end) + ")" : Text.of(node);
        };
    List<String> paths = new ArrayList<>();
    for (Hop hop : match.hops()) {
      paths.add(shown.apply(hop.left()) + Text.arrow(hop, true) + shown.apply(hop.right()));
    }
    match.nodes().stream().filter(unshown::containsValue).map(Text::of).forEach(paths::add);
    return String.join(", ", paths);
  }

  /** A line, and below it the subqueries of its expressions. */
  private static String line(String text, List<Expr> expressions) {
    return text + "\n" + subqueries(expressions);
  }

  private static String subqueries(List<Expr> expressions) {
    return expressions.stream()
        .map(each ->
            each instanceof Expr.Subquery subquery
                ? nested("in which " + Text.of(each) + " is", subquery.body()).indent(2)
                : subqueries(each.children()))
        .collect(Collectors.joining());
  }

  private static String nested(String heading, Block body) {
    return heading + " {\n" + of(body).indent(2) + "}\n";
  }

  private static <T> String list(List<T> items, Function<T, String> text) {
    return items.stream().map(text).collect(Collectors.joining(", "));
  }
}
