package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Clause.Binding;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.grammar.CypherParser.BranchContext;
import dev.abreast.cypher.grammar.CypherParser.CallContext;
import dev.abreast.cypher.grammar.CypherParser.ClauseContext;
import dev.abreast.cypher.grammar.CypherParser.ImportListContext;
import dev.abreast.cypher.grammar.CypherParser.MatchContext;
import dev.abreast.cypher.grammar.CypherParser.StatementContext;
import dev.abreast.cypher.grammar.CypherParser.UnionContext;
import dev.abreast.cypher.grammar.CypherParser.UnwindContext;
import dev.abreast.cypher.grammar.CypherParser.WithContext;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks sequences of clauses, and their unions. */
final class Statements {
  private final Checker checker;

  Statements(Checker checker) {
    this.checker = checker;
  }

  Body statement(StatementContext syntax, Scope outer, Body.Use use) {
    return syntax.union().isEmpty()
        ? branch(syntax.branch(0), outer, use)
        : union(syntax, outer, use);
  }

  private Body union(StatementContext syntax, Scope outer, Body.Use use) {
    boolean all = syntax.union(0).ALL() != null;
    for (UnionContext union : syntax.union()) {
      if ((union.ALL() != null) != all) {
        throw Position.of(union)
            .bad("UNION and UNION ALL cannot be mixed; put one inside CALL { }");
      }
    }
    List<String> names = List.of();
    List<Block> branches = new ArrayList<>();
    for (BranchContext branchSyntax : syntax.branch()) {
      int firstSlot = checker.nextSlot();
      Body branch = branch(branchSyntax, outer, use);
      names = branches.isEmpty() ? branch.names() : names;
      if (!Set.copyOf(names).equals(Set.copyOf(branch.names()))) {
        throw Position.of(branchSyntax).bad("each part of a UNION must return the same columns");
      }
      List<Variable> columns =
          names.stream().map(name -> branch.columns().get(branch.names().indexOf(name))).toList();
      branches.add(Body.of(branch.clauses(), columns).unordered(firstSlot));
    }
    List<Variable> columns = new ArrayList<>();
    names.forEach(_ -> columns.add(checker.variable(null, Types.ANY, syntax)));
    List<Clause> clauses = new ArrayList<>();
    clauses.add(
        new Clause.Union(checker.stage(syntax), List.copyOf(branches), List.copyOf(columns)));
    if (!all && !columns.isEmpty()) {
      clauses.add(
          new Clause.Aggregate(checker.stage(syntax), List.copyOf(columns), List.of(), List.of()));
    }
    return new Body(clauses, names, columns, Body.ascending(columns));
  }

  private Body branch(BranchContext syntax, Scope outer, Body.Use use) {
    boolean startsWithWith = !syntax.clause().isEmpty() && syntax.clause(0).with() != null;
    Scope scope = use == Body.Use.CALL_WITH_IMPORTS && !startsWithWith ? Scope.EMPTY : outer;
    List<Clause> clauses = new ArrayList<>();
    Projection previous = null;
    for (ClauseContext clause : syntax.clause()) {
      WithContext with = clause.with();
      if (with != null) {
        previous = new Projection(checker, with.projection(), scope, clauses, previous);
        scope = previous.with(with.where());
        continue;
      }
      previous = null;
      if (clause.match() != null) {
        scope = match(clause.match(), scope, clauses);
      } else if (clause.unwind() != null) {
        scope = unwind(clause.unwind(), scope, clauses);
      } else {
        scope = call(clause.call(), scope, clauses);
      }
    }
    if (syntax.result() != null) {
      boolean needsNames = use == Body.Use.CALL || use == Body.Use.CALL_WITH_IMPORTS;
      return new Projection(checker, syntax.result().projection(), scope, clauses, previous)
          .result(needsNames);
    }
    if (use != Body.Use.ROWS) {
      throw Position.of(syntax.clause().getLast()).bad("a RETURN must follow this last clause");
    }
    return Body.of(clauses, List.of());
  }

  private Scope match(MatchContext syntax, Scope scope, List<Clause> clauses) {
    if (syntax.OPTIONAL() == null) {
      return checker.patterns.match(syntax.pattern().path(), syntax.where(), scope, clauses);
    }
    int firstSlot = checker.nextSlot();
    List<Clause> inner = new ArrayList<>();
    Scope after = checker.patterns.match(syntax.pattern().path(), syntax.where(), scope, inner);
    List<Variable> added =
        after.locals().values().stream()
            .filter(variable -> variable.slot() >= firstSlot)
            .sorted(Comparator.comparingInt(Variable::slot))
            .toList();
    Block body = Body.of(inner, added).unordered(firstSlot);
    clauses.add(new Clause.Apply(checker.stage(syntax), body, true));
    return after;
  }

  private Scope unwind(UnwindContext syntax, Scope scope, List<Clause> clauses) {
    Expr list = checker.expressions.value(syntax.expression(), scope);
    String name = Literals.name(syntax.name());
    Variable element = checker.variable(name, Types.ANY, syntax);
    clauses.add(new Clause.Unwind(checker.stage(syntax), list, element));
    return scope.declare(name, element, syntax.name());
  }

  private Scope call(CallContext syntax, Scope scope, List<Clause> clauses) {
    int firstSlot = checker.nextSlot();
    Body.Use use = syntax.importList() == null ? Body.Use.CALL_WITH_IMPORTS : Body.Use.CALL;
    Body body = statement(syntax.statement(), imported(syntax.importList(), scope), use);
    List<Variable> columns = new ArrayList<>();
    List<Binding> copies = new ArrayList<>();
    Scope after = scope;
    for (int i = 0; i < body.columns().size(); i++) {
      String name = body.names().get(i);
      Variable column = body.columns().get(i);
      if (column.slot() < firstSlot || columns.contains(column)) {
        Variable copy = checker.variable(name, checker.typing.of(column), syntax);
        copies.add(new Binding(copy, column));
        column = copy;
      }
      columns.add(column);
      after = after.declare(name, column, syntax.statement().branch(0).result());
    }
    List<Clause> inner = new ArrayList<>(body.clauses());
    if (!copies.isEmpty()) {
      inner.add(new Clause.Let(checker.stage(syntax), List.copyOf(copies)));
    }
    Block block = Body.of(inner, columns).unordered(firstSlot);
    clauses.add(new Clause.Apply(checker.stage(syntax), block, syntax.OPTIONAL() != null));
    return after;
  }

  private static Scope imported(@Nullable ImportListContext syntax, Scope outer) {
    Map<String, Variable> visible = outer.asGlobals().globals();
    if (syntax == null) {
      return new Scope(visible, Map.of(), Map.of(), List.of());
    }
    Map<String, Variable> listed = new HashMap<>();
    syntax.variable().forEach(name -> listed.put(Literals.name(name), outer.resolve(name)));
    return new Scope(Map.of(), syntax.STAR() != null ? visible : listed, Map.of(), List.of());
  }
}
