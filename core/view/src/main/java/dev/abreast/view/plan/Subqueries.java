package dev.abreast.view.plan;

import static java.util.Objects.requireNonNullElseGet;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.view.eval.Assignments.Assignment;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Conditions;
import dev.abreast.view.eval.Routines;
import dev.abreast.view.operator.Step;
import dev.abreast.view.operator.nested.EntryStep;
import dev.abreast.view.operator.nested.ForkStep;
import dev.abreast.view.operator.nested.JoinStep;
import dev.abreast.view.operator.nested.Yields;
import dev.abreast.view.operator.reduce.ReduceStep;
import dev.abreast.view.operator.sort.SortStep;
import dev.abreast.view.pipeline.Plan;
import dev.abreast.view.pipeline.Subquery;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Plans a subquery: a fork, the steps of its block, and a join. */
final class Subqueries {
  private Subqueries() {}

  /** CALL or OPTIONAL MATCH. */
  static void apply(Clause.Apply apply, Flow flow) {
    Approach approach = Approach.of(apply.body(), Approach.Use.ROWS, flow);
    Begun begun = begin(approach, apply.optional() ? "optionally" : "call", false, flow);
    export(apply, begun.join, flow, begun.inner);
  }

  /**
   * Binds the candidates' variable to each of them, once.
   *
   * @return whether a condition of their patterns can fail. Such a row counts as accepted
   */
  static boolean candidates(Candidates candidates, int stage, Flow flow) {
    Variable vertex = candidates.node().variable();
    List<Clause> distinct =
        List.of(new Clause.Aggregate(stage, List.of(vertex), List.of(), List.of()));
    var body = new Block(candidates.imports(), distinct, List.of(vertex), List.of());
    Flow inner = flow.subquery(false);
    JoinStep join =
        open(
            body,
            "find the " + Text.of(vertex) + " that " + Text.of(candidates.condition()) + " accepts",
            flow,
            inner);
    int slot = inner.newSlot();
    List<Step> ends = new ArrayList<>();
    boolean canFail = false;
    for (Clause.Match pattern : candidates.patterns()) {
      Flow branch = inner.branch();
      canFail |= Patterns.planLeniently(pattern, branch) != Conditions.NO_MARK;
      Code found = new Expressions(branch).compile(vertex).code();
      branch.assign(stage, List.of(new Assignment(slot, found)), "");
      ends.addAll(branch.tails);
    }
    inner.tails = ends;
    inner.bind(vertex, new Binding.Stored(slot, Kind.VERTEX));
    new Clauses(inner).plan(distinct);
    export(new Clause.Apply(stage, body, false), join, flow, inner);
    return canFail;
  }

  private static void export(Clause.Apply apply, JoinStep join, Flow flow, Flow inner) {
    for (Variable column : apply.body().columns()) {
      flow.bind(column, exported(column, apply, inner));
      flow.spreads.put(column, inner.spreads.of(column));
    }
    join.setYields(new Yields.Rows(apply.optional()));
    close(join, flow, inner);
  }

  /** EXISTS, COUNT or COLLECT. */
  static Typed value(Expr.Subquery subquery, Flow flow) {
    Block body = subquery.body();
    if (body.imports().stream().anyMatch(each -> flow.binding(each) instanceof Binding.Local)) {
      return inLoop(subquery, flow);
    }
    Approach.Use use =
        switch (subquery) {
          case Expr.Exists _ -> Approach.Use.EXISTENCE;
          case Expr.Count _ -> Approach.Use.COUNT;
          case Expr.Collect _ -> Approach.Use.ROWS;
        };
    Begun begun = begin(Approach.of(body, use, flow), Text.of(subquery), true, flow);
    JoinStep join = begun.join;
    Flow inner = begun.inner;
    join.setYields(yields(subquery, inner));
    int slot = inner.newSlot();
    close(join, flow, inner);
    if (subquery instanceof Expr.Exists && !inner.canFail) {
      inner.lookups.forEach(lookup -> lookup.stopAtFirstMatchOf(join));
    }
    boolean canFail = inner.canFail || subquery instanceof Expr.Collect;
    return new Typed(
        Code.pure(Routines.outcome(slot), slot).failingIf(canFail), kind(subquery, inner));
  }

  /**
   * Lists the rows of a block that has one column and can't fail, and returns the slot. No query
   * sees the list, so only the view's memory limits its length.
   */
  static int keys(Block body, String text, Flow flow) {
    Flow inner = flow.subquery(true);
    JoinStep join = open(body, text, flow, inner);
    new Clauses(inner).plan(body.clauses());
    Layout layout = new Layout(body.order(), body.columns(), inner);
    join.setYields(new Yields.Collected(layout.listing(body.columns().getFirst()).unbounded()));
    int slot = inner.newSlot();
    close(join, flow, inner);
    return slot;
  }

  /** A subquery whose clauses are planned, and whose join is still to be appended. */
  private record Begun(JoinStep join, Flow inner) {}

  private static Begun begin(Approach approach, String text, boolean isExpression, Flow flow) {
    if (approach.meeting() != null) {
      return meet(approach, approach.meeting(), text, isExpression, flow);
    }
    Flow inner = flow.subquery(isExpression);
    JoinStep join = open(approach.body(), text, flow, inner);
    new Clauses(inner).plan(approach.body().clauses());
    return new Begun(join, inner);
  }

  /**
   * The outer rows go to the join by their imports and the vertex. The pattern runs once for all
   * that have the same imports, and its matches come to the join by the same keys.
   */
  private static Begun meet(
      Approach approach, List<Variable> meeting, String text, boolean isExpression, Flow flow) {
    List<Variable> imports = approach.body().imports();
    int[] given = imports.stream().mapToInt(each -> keyOf(each, flow)).distinct().toArray();
    int[] outerKeys = withHandles(meeting, given, flow);
    Flow inner = flow.subquery(isExpression);
    Flow side = inner.unscoped();
    var join = new JoinStep(inner.scope, inner.slots);
    join.setKeys(outerKeys);
    flow.append(
        new ForkStep(join),
        text
            + forEach(imports)
            + (meeting.isEmpty() ? "" : ", joined on " + Text.of(meeting, ", "))
            + ":");
    side.append(new ReduceStep(0, Step.NO_SLOTS, List.of(), Step.NO_SCOPE), "");
    Clause.Match pattern = approach.pattern();
    int mark = Patterns.planLeniently(pattern, side);
    int[] keys = withHandles(meeting, given, side);
    side.append(new EntryStep(join, keys, mark, meeting), "");
    if (mark != Conditions.NO_MARK) {
      inner.noteFailure();
    }
    side.bindings().forEach(inner::bind);
    approach.body().columns().forEach(each -> inner.spreads.put(each, side.spreads.of(each)));
    inner.tails = side.tails;
    return new Begun(join, inner);
  }

  /** The cheapest slot that tells a variable's values apart. */
  private static int keyOf(Variable variable, Flow flow) {
    var expressions = new Expressions(flow);
    return flow.binding(variable) instanceof Binding.Found found
        ? found.handle()
        : requireNonNullElseGet(expressions.handleSlot(variable), () -> expressions.slot(variable));
  }

  private static int[] withHandles(List<Variable> vertices, int[] slots, Flow flow) {
    var expressions = new Expressions(flow);
    IntStream handles =
        vertices.stream()
            .mapToInt(each ->
                requireNonNullElseGet(
                    expressions.handleSlot(each),
                    () -> flow.store(0, expressions.handle(each, Kind.VERTEX))));
    return IntStream.concat(IntStream.of(slots), handles).toArray();
  }

  private static String forEach(List<Variable> imports) {
    return imports.isEmpty() ? "" : " for each " + Text.of(imports, ", ");
  }

  private static JoinStep open(Block body, String text, Flow flow, Flow inner) {
    JoinStep join = new JoinStep(inner.scope, inner.slots);
    flow.append(new ForkStep(join), text + forEach(body.imports()) + ":");
    inner.heads = flow.tails;
    inner.tails = flow.tails;
    return join;
  }

  private static void close(JoinStep join, Flow flow, Flow inner) {
    flow.tails = inner.tails;
    flow.append(join, "");
  }

  /** A column must be in a slot of the subquery's own, which is null where it yields nothing. */
  private static Binding exported(Variable column, Clause.Apply apply, Flow inner) {
    Binding binding = inner.binding(column);
    boolean isOwn =
        switch (binding) {
          case Binding.Stored stored -> inner.slots.get(stored.slot());
          case Binding.Found found -> inner.slots.get(found.handle());
          case Binding.Local _, Binding.Moving _, Binding.Deferred _ -> false;
        };
    if (isOwn) {
      return binding;
    }
    Typed value = new Expressions(inner).compile(column);
    return new Binding.Stored(inner.store(apply.stage(), value.code()), value.kind());
  }

  /** A subquery that depends on the variable of a comprehension gets a plan of its own. */
  private static Typed inLoop(Expr.Subquery subquery, Flow flow) {
    Block body = subquery.body();
    List<Typed> imports = body.imports().stream().map(new Expressions(flow)::compile).toList();
    Flow inner = new Flow(flow.draft.sibling());
    inner.draft.canRelay = false;
    for (int i = 0; i < imports.size(); i++) {
      int fromEnd = imports.size() - i;
      inner.spreads.put(body.imports().get(i), 1);
      Code argument = Code.pure(frame -> frame.arguments()[frame.arguments().length - fromEnd]);
      inner.bind(
          body.imports().get(i),
          new Binding.Stored(inner.store(0, argument), imports.get(i).kind()));
    }
    inner.heads = inner.tails;
    new Clauses(inner).plan(body.clauses());
    Yields yields = yields(subquery, inner);
    List<Variable> columns = subquery instanceof Expr.Collect ? body.columns() : List.of();
    inner.append(
        new Layout(body.order(), columns, inner).sort(SortStep.Range.ALL, Step.NO_SCOPE, columns),
        "");
    Plan plan = inner.draft.finish();
    flow.draft.inner.add(plan);
    Subquery scalar = new Subquery(plan, imports.stream().map(Typed::scalar).toList(), yields);
    Code code = Code.over(scalar, imports.stream().map(Typed::code).toArray(Code[]::new));
    return new Typed(code.failingIf(true).trackedIf(true), kind(subquery, inner));
  }

  private static Yields yields(Expr.Subquery subquery, Flow inner) {
    Block body = subquery.body();
    return subquery instanceof Expr.Collect
        ? new Yields.Collected(
            new Layout(body.order(), body.columns(), inner).listing(body.columns().getFirst()))
        : new Yields.Counted(subquery instanceof Expr.Exists);
  }

  private static Kind kind(Expr.Subquery subquery, Flow inner) {
    return subquery instanceof Expr.Collect
        ? inner.binding(subquery.body().columns().getFirst()).kind().derived()
        : Kind.PLAIN;
  }
}
