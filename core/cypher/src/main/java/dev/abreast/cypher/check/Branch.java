package dev.abreast.cypher.check;

import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Clause.Binding;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.grammar.CypherParser.ActionContext;
import dev.abreast.cypher.grammar.CypherParser.BranchContext;
import dev.abreast.cypher.grammar.CypherParser.CallContext;
import dev.abreast.cypher.grammar.CypherParser.ClauseContext;
import dev.abreast.cypher.grammar.CypherParser.ImportListContext;
import dev.abreast.cypher.grammar.CypherParser.MatchContext;
import dev.abreast.cypher.grammar.CypherParser.ProjectionContext;
import dev.abreast.cypher.grammar.CypherParser.ResultContext;
import dev.abreast.cypher.grammar.CypherParser.UnwindContext;
import dev.abreast.cypher.grammar.CypherParser.WithContext;
import dev.abreast.cypher.grammar.CypherParser.WritingQueryContext;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks one sequence of clauses. */
final class Branch {
  private final Checker checker;
  private final List<Clause> clauses = new ArrayList<>();
  private final List<WritingQuery.Step> writes = new ArrayList<>();
  private Scope scope;
  private RowSequence sequence = RowSequence.ONE_ROW;

  private Branch(Checker checker, Scope scope) {
    this.checker = checker;
    this.scope = scope;
  }

  static Body check(
      Checker checker, BranchContext syntax, Scope outer, Body.Use use, boolean isOrderSeen) {
    ClauseContext first = syntax.action().isEmpty() ? null : syntax.action(0).clause();
    WithContext opening = first == null ? null : first.with();
    Scope scope = use == Body.Use.CALL_WITH_IMPORTS && opening == null ? Scope.EMPTY : outer;
    if (use == Body.Use.CALL_WITH_IMPORTS
        && opening != null
        && checker.edition.atLeast(Edition.SIXTH)) {
      ProjectionContext imports = opening.projection();
      scope = imports.STAR() == null ? scope.importing(Projection.variableNames(imports)) : scope;
    }
    Branch branch = new Branch(checker, scope);
    return syntax.action().stream().anyMatch(Writes::areIn)
        ? branch.checkWriting(syntax.action(), syntax.result(), true)
        : branch.check(syntax, use, isOrderSeen);
  }

  /** Checks a whole statement that may write. */
  static Body checkWriting(Checker checker, WritingQueryContext syntax) {
    return new Branch(checker, Scope.EMPTY).checkWriting(syntax.action(), syntax.result(), false);
  }

  private Body checkWriting(
      List<ActionContext> actions, @Nullable ResultContext result, boolean needsNames) {
    for (ActionContext step : actions) {
      if (step.clause() != null) {
        clause(step.clause(), true);
      } else {
        write(step);
      }
    }
    if (result != null) {
      return projection(result.projection(), true).result(needsNames).with(writes);
    }
    if (!mayEndWith(actions.getLast())) {
      throw Position.of(actions.getLast()).bad("a write or a RETURN must follow this last clause");
    }
    return Body.of(clauses, List.of()).with(writes);
  }

  /** Whether it is there for its effect, and adds no column. */
  private static boolean mayEndWith(ActionContext action) {
    ClauseContext clause = action.clause();
    return clause == null
        || clause.validate() != null
        || (clause.call() != null && clause.call().statement().branch(0).result() == null);
  }

  /** Notes a write, which takes the rows as they are now. */
  private void add(Write write) {
    List<Variable> ties = checker.edition.atLeast(Edition.SIXTH) ? sequence.identity() : List.of();
    writes.add(new WritingQuery.Step(clauses.size(), sequence.settledKeys(), ties, write));
  }

  private void write(ActionContext syntax) {
    Writes check = new Writes(checker, scope, syntax);
    Write write = check.write();
    clauses.addAll(check.draws.clauses());
    add(write);
    if (!check.paths.isEmpty()) {
      clauses.add(new Clause.Let(checker.stage(syntax), List.copyOf(check.paths)));
    }
    scope = check.scope;
    if (!check.added.isEmpty()) {
      sequence =
          check.givesOneRow() && checker.edition.atLeast(Edition.SIXTH)
              ? sequence.extendedByNamed(check.added)
              : sequence.extendedBy(check.added);
    }
  }

  private void clause(ClauseContext clause, boolean isOrderSeen) {
    if (clause.with() != null) {
      Projection with = projection(clause.with().projection(), isOrderSeen);
      scope = with.with(clause.with().where());
      sequence = with.sequence();
    } else if (clause.match() != null) {
      match(clause.match());
    } else if (clause.unwind() != null) {
      unwind(clause.unwind(), isOrderSeen);
    } else if (clause.validate() != null) {
      Expr check = checker.calls.validation(clause.validate().expression(), scope);
      clauses.add(new Clause.Filter(checker.stage(clause), List.of(check), Barrier.NONE));
    } else {
      call(clause.call(), isOrderSeen);
    }
  }

  private Body check(BranchContext syntax, Body.Use use, boolean isOrderSeen) {
    List<ClauseContext> all = clausesOf(syntax);
    boolean[] isSeenAfter = whereOrderIsSeen(syntax, isOrderSeen);
    for (int i = 0; i < all.size(); i++) {
      clause(all.get(i), isSeenAfter[i]);
    }
    if (syntax.result() != null) {
      boolean needsNames = use == Body.Use.CALL || use == Body.Use.CALL_WITH_IMPORTS;
      return projection(syntax.result().projection(), isOrderSeen).result(needsNames);
    }
    if (use != Body.Use.ROWS) {
      throw Position.of(all.getLast()).bad("a RETURN must follow this last clause");
    }
    return Body.of(clauses, List.of());
  }

  private static List<ClauseContext> clausesOf(BranchContext reads) {
    return reads.action().stream().map(ActionContext::clause).toList();
  }

  /** For each clause, whether anything can see the order of its rows. If not, none is kept. */
  private static boolean[] whereOrderIsSeen(BranchContext syntax, boolean atEnd) {
    List<ClauseContext> all = clausesOf(syntax);
    boolean[] after = new boolean[all.size()];
    boolean isSeen =
        syntax.result() != null && Projection.seesOrder(syntax.result().projection(), atEnd);
    for (int i = all.size() - 1; i >= 0; i--) {
      after[i] = isSeen;
      WithContext with = all.get(i).with();
      isSeen = with == null ? isSeen : Projection.seesOrder(with.projection(), isSeen);
    }
    return after;
  }

  private Projection projection(ProjectionContext syntax, boolean isOrderSeen) {
    return new Projection(checker, syntax, scope, clauses, sequence, isOrderSeen);
  }

  private void match(MatchContext syntax) {
    int firstSlot = checker.nextSlot();
    List<Clause> inner = new ArrayList<>();
    scope = checker.patterns.match(syntax.pattern().path(), syntax.where(), scope, inner);
    List<Variable> added =
        scope.locals().values().stream()
            .filter(variable -> variable.slot() >= firstSlot)
            .sorted(Comparator.comparingInt(Variable::slot))
            .toList();
    if (syntax.OPTIONAL() == null) {
      clauses.addAll(inner);
    } else {
      Block body = Body.of(inner, added).unordered(firstSlot);
      clauses.add(new Clause.Apply(checker.stage(syntax), body, true));
    }
    if (!(inner.getFirst() instanceof Clause.Match match && isById(match))) {
      sequence = sequence.extendedBy(added);
    } else if (!added.isEmpty() && checker.edition.atLeast(Edition.SECOND)) {
      sequence = sequence.extendedByNamed(added);
    }
  }

  /** Whether it is one vertex with a label and an id. A second label and an id may fit several. */
  private static boolean isById(Clause.Match match) {
    PatternVertex node = match.nodes().getFirst();
    Expr id = new Expr.Property(node.variable(), Entities.ID);
    return match.hops().isEmpty()
        && match.nodes().size() == 1
        && node.label() != null
        && match.conditions().stream()
            .anyMatch(each ->
                each instanceof Expr.Binary(var operator, var left, var right)
                    && operator == BinaryOperator.EQUAL
                    && left.equals(id)
                    && !Body.reads(List.of(right), Integer.MAX_VALUE).contains(node.variable()));
  }

  private void unwind(UnwindContext syntax, boolean isOrderSeen) {
    Expr list = checker.expressions.value(syntax.expression(), scope);
    String name = Literals.name(syntax.name());
    Variable element = checker.variable(name, Types.ANY, syntax);
    checker.trust.derive(element, list);
    checker.typing.derive(element, list);
    Variable position = isOrderSeen ? checker.variable(null, Types.INTEGER, syntax) : null;
    clauses.add(new Clause.Unwind(checker.stage(syntax), list, element, position));
    scope = scope.declare(name, element, syntax.name());
    sequence =
        position == null ? sequence.extendedBy(List.of(element)) : sequence.unwinding(position);
  }

  private void call(CallContext syntax, boolean isOrderSeen) {
    int firstSlot = checker.nextSlot();
    Body.Use use = syntax.importList() == null ? Body.Use.CALL_WITH_IMPORTS : Body.Use.CALL;
    Scope imports = imported(syntax.importList());
    Body body = checker.statements.statement(syntax.statement(), imports, use, isOrderSeen);

    List<Variable> columns = new ArrayList<>();
    List<Binding> copies = new ArrayList<>();
    for (int i = 0; i < body.columns().size(); i++) {
      String name = body.names().get(i);
      Variable column = body.columns().get(i);
      if (column.slot() < firstSlot || columns.contains(column)) {
        Variable copy = checker.variable(name, checker.typing.of(column), syntax);
        checker.trust.derive(copy, column);
        copies.add(new Binding(copy, column));
        column = copy;
      }
      columns.add(column);
      scope = scope.declare(name, column, syntax.statement().branch(0).result());
    }
    List<Clause> inner = new ArrayList<>(body.clauses());
    if (!copies.isEmpty()) {
      inner.add(new Clause.Let(checker.stage(syntax), List.copyOf(copies)));
    }
    RowSequence own =
        (isOrderSeen ? body.sequence() : body.sequence().unordered()).within(firstSlot);
    own.keys().forEach(key -> columns.add(key.variable()));
    columns.addAll(own.named());
    Block block = Body.of(inner, columns.stream().distinct().toList()).unordered(firstSlot);
    boolean optional = syntax.OPTIONAL() != null;
    if (body.writes().isEmpty()) {
      clauses.add(new Clause.Apply(checker.stage(syntax), block, optional));
    } else {
      add(new Write.Call(List.of(body.routine(block, imports)), block.columns(), optional));
    }
    sequence = sequence.nesting(own);
    if (own.basis() == RowSequence.Basis.ASKED
        && !own.keys().isEmpty()
        && checker.edition.atLeast(Edition.SIXTH)) {
      sequence = sequence.asked();
    }
  }

  private Scope imported(@Nullable ImportListContext syntax) {
    if (syntax == null) {
      return scope.asLocals();
    }
    if (syntax.STAR() != null) {
      return scope.asGlobals().withLocals(Map.of(), Map.of());
    }
    Map<String, Variable> listed = new HashMap<>();
    syntax.variable().forEach(name -> listed.put(Literals.name(name), scope.resolve(name)));
    return new Scope(Map.of(), listed, Map.of(), Set.of());
  }
}
