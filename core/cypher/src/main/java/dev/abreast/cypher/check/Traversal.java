package dev.abreast.cypher.check;

import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Write;
import java.util.ArrayList;
import java.util.List;

/** Rebuilds a checked statement in the order in which it runs. A subclass changes some parts. */
abstract class Traversal {
  /** Returns the new shape, and replaces each of the writes in their list. */
  final Block statement(Block shape, List<WritingQuery.Step> writes) {
    if (writes.isEmpty()) {
      return block(shape);
    }
    List<Clause> old = shape.clauses();
    List<Clause> clauses = new ArrayList<>();
    writes.replaceAll(step -> {
      clauses.addAll(clauses(old.subList(clauses.size(), step.position())));
      return step.with(write(step.write()));
    });
    clauses.addAll(clauses(old.subList(clauses.size(), old.size())));
    return new Block(shape.imports(), List.copyOf(clauses), shape.columns(), shape.order());
  }

  final Block block(Block block) {
    return new Block(block.imports(), clauses(block.clauses()), block.columns(), block.order());
  }

  List<Clause> clauses(List<Clause> clauses) {
    return clauses.stream().map(this::clause).toList();
  }

  Clause clause(Clause clause) {
    return switch (clause) {
      case Clause.Match match -> match(match);
      case Clause.Filter filter -> filter.mapConditions(this::condition);
      case Clause.Let(int stage, var bindings) ->
          new Clause.Let(
              stage,
              bindings.stream()
                  .map(each -> new Clause.Binding(each.variable(), value(each.value())))
                  .toList());
      case Clause.Unwind(int stage, var list, var element, var position) ->
          new Clause.Unwind(stage, value(list), element, position);
      case Clause.Apply(int stage, var body, boolean optional) ->
          new Clause.Apply(stage, optional ? aside(body) : block(body), optional);
      case Clause.Union(int stage, var branches, var columns) ->
          new Clause.Union(stage, branches.stream().map(this::block).toList(), columns);
      case Clause.Aggregate _, Clause.Slice _ -> clause;
    };
  }

  Clause.Match match(Clause.Match match) {
    Clause.Match tested = match.mapConditions(this::condition);
    return tested.with(
        match.nodes(),
        match.hops().stream().map(hop -> hop.mapSearch(this::value)).toList(),
        tested.conditions());
  }

  /** A subquery that need not give a row for its outer row to go on. */
  Block aside(Block body) {
    return block(body);
  }

  /** A whole condition of a clause. */
  Expr condition(Expr condition) {
    return value(condition);
  }

  /** Any other whole expression. */
  Expr value(Expr value) {
    return withSubqueries(value);
  }

  final Expr withSubqueries(Expr expr) {
    return expr instanceof Expr.Subquery subquery
        ? subquery.with(aside(subquery.body()))
        : expr.mapOperands(this::withSubqueries);
  }

  Write write(Write write) {
    return switch (write) {
      case Write.Create create -> create(create);
      case Write.Assign assign -> assign(assign);
      case Write.Merge(var match, var create, var onCreate, var onMatch) -> {
        Block found = aside(new Block(List.of(), List.of(match), List.of(), List.of()));
        yield new Write.Merge(
            (Clause.Match) found.clauses().getFirst(),
            create(create),
            assign(onCreate),
            assign(onMatch));
      }
      case Write.ForEach(var loop, var body) ->
          new Write.ForEach((Clause.Unwind) clause(loop), body.stream().map(this::write).toList());
      case Write.Call(var branches, var columns, boolean optional) ->
          new Write.Call(branches.stream().map(this::routine).toList(), columns, optional);
      case Write.Delete(var targets, boolean detach, var sight) ->
          new Write.Delete(targets.stream().map(this::value).toList(), detach, sight);
    };
  }

  Write.Routine routine(Write.Routine routine) {
    List<WritingQuery.Step> writes = new ArrayList<>(routine.writes());
    Block reads = statement(routine.reads(), writes);
    return new Write.Routine(reads, List.copyOf(writes));
  }

  private Write.Create create(Write.Create create) {
    return new Write.Create(create.elements().stream().map(this::element).toList());
  }

  Write.Element element(Write.Element element) {
    return switch (element) {
      case Write.NewVertex(var vertex, var label, var others, var properties) ->
          new Write.NewVertex(vertex, label, others, value(properties));
      case Write.NewEdge(var edge, var from, var type, var to, var properties) ->
          new Write.NewEdge(edge, from, type, to, value(properties));
    };
  }

  private Write.Assign assign(Write.Assign assign) {
    return new Write.Assign(assign.assignments().stream().map(this::assignment).toList());
  }

  private Write.Assignment assignment(Write.Assignment old) {
    Expr name = old.name() == null ? null : value(old.name());
    return new Write.Assignment(
        value(old.subject()), name, value(old.value()), old.replaces(), old.labels());
  }
}
