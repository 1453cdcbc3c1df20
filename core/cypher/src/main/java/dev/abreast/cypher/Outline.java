package dev.abreast.cypher;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.SortKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An expression without what tells two copies of one text apart: the places of its literals, its
 * own variables, and the stages of its clauses. Expressions with equal outlines have equal values.
 */
final class Outline {
  private final Query query;
  private final Set<Variable> free;
  private final Map<Variable, Variable> own = new HashMap<>();

  private Outline(Query query, Set<Variable> free) {
    this.query = query;
    this.free = free;
  }

  /** It is only to be compared. */
  static Expr of(Expr expr, Query query) {
    return new Outline(query, Parts.freeVariables(expr)).expr(expr);
  }

  private Variable variable(Variable old) {
    if (!free.contains(old) && !own.containsKey(old)) {
      own.put(old, Variable.unnamed(-1 - own.size()));
    }
    return own.getOrDefault(old, old);
  }

  private Expr expr(Expr old) {
    return switch (old) {
      case Variable variable -> variable(variable);
      case Expr.Parameter parameter -> query.asWritten(parameter);
      case Expr.Subquery subquery -> subquery.with(block(subquery.body()));
      case Expr.Comprehension(var element, var list, var filter, var result) ->
          new Expr.Comprehension(variable(element), expr(list), expr(filter), expr(result));
      case Expr.Quantified(var quantifier, var element, var list, var test) ->
          new Expr.Quantified(quantifier, variable(element), expr(list), expr(test));
      case Expr.Reduce(var total, var initial, var element, var list, var step) ->
          new Expr.Reduce(
              variable(total), expr(initial), variable(element), expr(list), expr(step));
      default -> old.mapOperands(this::expr);
    };
  }

  private Block block(Block old) {
    return new Block(
        variables(old.imports()),
        old.clauses().stream().map(this::clause).toList(),
        variables(old.columns()),
        order(old.order()));
  }

  private List<Variable> variables(List<Variable> old) {
    return old.stream().map(this::variable).toList();
  }

  private List<SortKey> order(List<SortKey> old) {
    return old.stream().map(key -> new SortKey(variable(key.variable()), key.order())).toList();
  }

  private @Nullable Variable variableOrNull(@Nullable Variable old) {
    return old == null ? null : variable(old);
  }

  private @Nullable Expr exprOrNull(@Nullable Expr old) {
    return old == null ? null : expr(old);
  }

  /** A clause with a barrier stays as it is, and so equals no copy. */
  private Clause clause(Clause old) {
    return switch (old) {
      case Clause.Match match when match.barrier().isOpen() ->
          new Clause.Match(
              0,
              match.nodes().stream().map(this::node).toList(),
              match.hops().stream().map(this::hop).toList(),
              match.conditions().stream().map(this::expr).toList());
      case Clause.Let(_, List<Clause.Binding> bindings) ->
          new Clause.Let(
              0,
              bindings.stream()
                  .map(each -> new Clause.Binding(variable(each.variable()), expr(each.value())))
                  .toList());
      case Clause.Filter filter when filter.barrier().isOpen() ->
          new Clause.Filter(0, filter.conditions().stream().map(this::expr).toList(), Barrier.NONE);
      case Clause.Unwind(_, var list, var element, var position) ->
          new Clause.Unwind(0, expr(list), variable(element), variableOrNull(position));
      case Clause.Aggregate(_, var keys, var aggregations, var collectOrder, var firstOrder) ->
          new Clause.Aggregate(
              0,
              variables(keys),
              aggregations.stream().map(this::aggregation).toList(),
              order(collectOrder),
              order(firstOrder));
      case Clause.Slice(_, var order, var skip, var limit) ->
          new Clause.Slice(0, order(order), exprOrNull(skip), exprOrNull(limit));
      case Clause.Apply(_, var body, boolean optional) ->
          new Clause.Apply(0, block(body), optional);
      case Clause.Union(_, var branches, var columns) ->
          new Clause.Union(0, branches.stream().map(this::block).toList(), variables(columns));
      case Clause.Match _, Clause.Filter _ -> old;
    };
  }

  private Aggregation aggregation(Aggregation old) {
    return new Aggregation(
        variable(old.result()),
        old.kind(),
        variableOrNull(old.argument()),
        old.distinct(),
        exprOrNull(old.extent()));
  }

  private PatternVertex node(PatternVertex old) {
    return new PatternVertex(
        variable(old.variable()), old.bound(), old.label(), old.isFirstLabel());
  }

  private Hop hop(Hop old) {
    return new Hop(
        variable(old.left()),
        variable(old.edge()),
        variable(old.right()),
        old.bound(),
        old.types(),
        old.direction(),
        old.length(),
        old.search());
  }
}
