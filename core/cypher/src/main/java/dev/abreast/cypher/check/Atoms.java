package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Clause.Binding;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Literal;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.grammar.CypherParser;
import dev.abreast.cypher.grammar.CypherParser.AtomContext;
import dev.abreast.cypher.grammar.CypherParser.CallAtomContext;
import dev.abreast.cypher.grammar.CypherParser.CaseAtomContext;
import dev.abreast.cypher.grammar.CypherParser.ComprehensionAtomContext;
import dev.abreast.cypher.grammar.CypherParser.DataAtomContext;
import dev.abreast.cypher.grammar.CypherParser.DatumContext;
import dev.abreast.cypher.grammar.CypherParser.EntryContext;
import dev.abreast.cypher.grammar.CypherParser.ExpressionContext;
import dev.abreast.cypher.grammar.CypherParser.ListAtomContext;
import dev.abreast.cypher.grammar.CypherParser.LiteralAtomContext;
import dev.abreast.cypher.grammar.CypherParser.MapAtomContext;
import dev.abreast.cypher.grammar.CypherParser.MapContext;
import dev.abreast.cypher.grammar.CypherParser.NestedAtomContext;
import dev.abreast.cypher.grammar.CypherParser.ParameterAtomContext;
import dev.abreast.cypher.grammar.CypherParser.PatternAtomContext;
import dev.abreast.cypher.grammar.CypherParser.PatternListAtomContext;
import dev.abreast.cypher.grammar.CypherParser.ProjectionAtomContext;
import dev.abreast.cypher.grammar.CypherParser.QuantifierAtomContext;
import dev.abreast.cypher.grammar.CypherParser.ReduceAtomContext;
import dev.abreast.cypher.grammar.CypherParser.SelectorContext;
import dev.abreast.cypher.grammar.CypherParser.ShortestAtomContext;
import dev.abreast.cypher.grammar.CypherParser.SubqueryAtomContext;
import dev.abreast.cypher.grammar.CypherParser.VariableAtomContext;
import dev.abreast.cypher.grammar.CypherParser.VariableContext;
import dev.abreast.cypher.grammar.CypherParser.WhenContext;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.SearchableList;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.model.BrokenInvariant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks the expressions that need no operator: literals, comprehensions, CASE, subqueries. */
final class Atoms {
  private final Checker checker;

  Atoms(Checker checker) {
    this.checker = checker;
  }

  Expr atom(AtomContext syntax, Scope scope) {
    return switch (syntax) {
      case VariableAtomContext atom -> checker.expressions.variable(atom.variable(), scope);
      case LiteralAtomContext _ -> checker.parameters.constant(Literals.value(syntax.getStart()));
      case ParameterAtomContext _ ->
          checker.parameters.named(
              Literals.name(syntax.getStart().getText().substring(1)), Position.of(syntax));
      case NestedAtomContext atom -> value(atom.expression(), scope);
      case CallAtomContext atom -> checker.calls.call(atom, scope);
      case PatternAtomContext atom -> checker.patterns.predicate(atom.patternPredicate(), scope);
      case ListAtomContext atom -> list(atom, scope);
      case DataAtomContext atom -> checker.parameters.constant(list(atom.datum()));
      case MapAtomContext atom -> map(atom.map(), scope);
      case ProjectionAtomContext atom -> mapProjection(atom, scope);
      case CaseAtomContext atom -> caseOf(atom, scope);
      case ComprehensionAtomContext atom -> comprehension(atom, scope);
      case QuantifierAtomContext atom -> quantified(atom, scope);
      case ReduceAtomContext atom -> reduce(atom, scope);
      case PatternListAtomContext atom -> patternList(atom, scope);
      case SubqueryAtomContext atom -> subquery(atom, scope);
      case ShortestAtomContext atom -> checker.patterns.shortest(atom, scope);
      default -> throw new BrokenInvariant("the grammar has an unknown atom: " + syntax.getClass());
    };
  }

  private Expr value(ExpressionContext syntax, Scope scope) {
    return checker.expressions.value(syntax, scope);
  }

  private Expr list(ListAtomContext syntax, Scope scope) {
    List<Expr> elements = syntax.expression().stream().map(each -> value(each, scope)).toList();
    return elements.stream().allMatch(checker.parameters::isConstant)
        ? checker.parameters.constant(
            SearchableList.ifUseful(checker.parameters.takeBack(elements)))
        : new Expr.ListOf(elements);
  }

  private static List<?> list(List<DatumContext> data) {
    return SearchableList.ifUseful(values(data));
  }

  private static List<@Nullable Object> values(List<DatumContext> data) {
    List<@Nullable Object> values = new ArrayList<>(data.size());
    for (DatumContext datum : data) {
      values.add(
          switch (datum.getStart().getType()) {
            case CypherParser.MINUS -> Literals.negative(datum.getStop());
            case CypherParser.OPEN_BRACKET -> list(datum.datum());
            case CypherParser.OPEN_BRACE ->
                zip(datum.name().stream().map(Literals::name).toList(), values(datum.datum()));
            default -> Literals.value(datum.getStart());
          });
    }
    return Collections.unmodifiableList(values);
  }

  private Expr map(MapContext syntax, Scope scope) {
    List<EntryContext> entries = syntax.entry();
    List<Expr> values = entries.stream().map(entry -> value(entry.expression(), scope)).toList();
    List<String> keys = entries.stream().map(entry -> Literals.name(entry.name())).toList();
    return values.stream().allMatch(checker.parameters::isConstant)
        ? checker.parameters.constant(zip(keys, checker.parameters.takeBack(values)))
        : mapOf(keys, values);
  }

  /** The last value of a repeated key counts. */
  private static <T extends @Nullable Object> Map<String, T> zip(
      List<String> keys, List<T> values) {
    Map<String, T> map = new LinkedHashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      map.put(keys.get(i), values.get(i));
    }
    return Collections.unmodifiableMap(map);
  }

  private static Expr mapOf(List<String> keys, List<Expr> values) {
    Map<String, Expr> entries = zip(keys, values);
    return new Expr.MapOf(List.copyOf(entries.keySet()), List.copyOf(entries.values()));
  }

  private Expr mapProjection(ProjectionAtomContext syntax, Scope scope) {
    Expr subject = checker.expressions.variable(syntax.variable(), scope);
    checker.typing.expect(subject, Types.KEYED, "a map projection", syntax);
    List<String> keys = new ArrayList<>();
    List<Expr> values = new ArrayList<>();
    boolean all = false;
    for (SelectorContext selector : syntax.selector()) {
      checker.expressions.count(selector);
      if (selector.name() != null) {
        keys.add(Literals.name(selector.name()));
        values.add(new Expr.Property(subject, keys.getLast()));
      } else if (selector.entry() != null) {
        keys.add(Literals.name(selector.entry().name()));
        values.add(value(selector.entry().expression(), scope));
      } else if (selector.variable() != null) {
        keys.add(Literals.name(selector.variable()));
        values.add(checker.expressions.variable(selector.variable(), scope));
      } else {
        all = true;
      }
    }
    Expr selected = mapOf(keys, values);
    Expr map = all ? new Expr.Call(ScalarFunction.MERGE, List.of(subject, selected)) : selected;
    Expr isPresent = new Expr.Unary(UnaryOperator.IS_NOT_NULL, subject);
    return new Expr.Case(null, List.of(new Expr.When(isPresent, map)), new Literal(null));
  }

  private Expr caseOf(CaseAtomContext syntax, Scope scope) {
    Expr subject = syntax.subject == null ? null : value(syntax.subject, scope);
    List<Expr.When> branches = new ArrayList<>();
    for (WhenContext when : syntax.when()) {
      when.tests.stream().skip(1).forEach(_ -> checker.expressions.repeat(when.value));
      for (ExpressionContext test : when.tests) {
        Expr checked =
            subject == null ? checker.expressions.condition(test, scope) : value(test, scope);
        if (subject != null) {
          checker.typing.checkComparison(BinaryOperator.EQUAL, subject, checked, test);
        }
        branches.add(new Expr.When(checked, value(when.value, scope)));
      }
    }
    Expr otherwise = syntax.otherwise == null ? new Literal(null) : value(syntax.otherwise, scope);
    return new Expr.Case(subject, List.copyOf(branches), otherwise);
  }

  /** The head of a loop, {@code element IN list}, and the scope inside it. */
  private record Loop(Variable element, Expr list, Scope inside) {}

  private Loop loop(VariableContext name, ExpressionContext listSyntax, Scope scope) {
    Expr list = checker.typing.expect(value(listSyntax, scope), Types.LIST, "IN", listSyntax);
    Variable element = checker.variable(Literals.name(name), checker.typing.ofElements(list), name);
    checker.typing.derive(element, list);
    checker.trust.deriveElement(element, list);
    return new Loop(element, list, scope.with(element.name(), element));
  }

  private Expr comprehension(ComprehensionAtomContext syntax, Scope scope) {
    Loop loop = loop(syntax.variable(), syntax.list, scope);
    Expr filter =
        syntax.where() == null
            ? new Literal(true)
            : checker.expressions.condition(syntax.where().expression(), loop.inside());
    Expr result = syntax.value == null ? loop.element() : value(syntax.value, loop.inside());
    return new Expr.Comprehension(
        loop.element(), loop.list(), checker.trust.inComprehension(filter, loop.element()), result);
  }

  private Expr quantified(QuantifierAtomContext syntax, Scope scope) {
    Loop loop = loop(syntax.variable(), syntax.expression(), scope);
    return new Expr.Quantified(
        Quantifier.valueOf(syntax.getStart().getText().toUpperCase(Locale.ROOT)),
        loop.element(),
        loop.list(),
        checker.trust.inLoop(
            checker.expressions.condition(syntax.where().expression(), loop.inside()),
            loop.element()));
  }

  private Expr reduce(ReduceAtomContext syntax, Scope scope) {
    Expr initial = value(syntax.initial, scope);
    Loop loop = loop(syntax.element, syntax.list, scope);
    Variable total = checker.variable(Literals.name(syntax.total), Types.ANY, syntax);
    Expr step = value(syntax.step, loop.inside().with(total.name(), total));
    return new Expr.Reduce(total, initial, loop.element(), loop.list(), step);
  }

  private Expr patternList(PatternListAtomContext syntax, Scope scope) {
    int firstSlot = checker.nextSlot();
    List<Clause> clauses = new ArrayList<>();
    Scope inside = checker.patterns.match(List.of(syntax.path()), syntax.where(), scope, clauses);
    Expr result = value(syntax.expression(), inside);
    Variable column = checker.variable(null, checker.typing.of(result), syntax);
    clauses.add(new Clause.Let(checker.stage(syntax), List.of(new Binding(column, result))));
    return new Expr.Collect(Body.of(clauses, List.of(column)).ordered(firstSlot));
  }

  private Expr subquery(SubqueryAtomContext syntax, Scope scope) {
    int firstSlot = checker.nextSlot();
    boolean collects = syntax.COLLECT() != null;
    Body body;
    if (syntax.statement() != null) {
      Body.Use use = collects ? Body.Use.RESULT : Body.Use.ROWS;
      body = checker.statements.statement(syntax.statement(), scope.asGlobals(), use, collects);
    } else {
      List<Clause> clauses = new ArrayList<>();
      checker.patterns.match(syntax.pattern().path(), syntax.where(), scope, clauses);
      body = Body.of(clauses, List.of());
    }
    if (collects) {
      if (body.columns().size() != 1) {
        throw Position.of(syntax).bad("COLLECT { } must end with a RETURN of one column");
      }
      return new Expr.Collect(body.ordered(firstSlot));
    }
    Block rows = body.counted(firstSlot);
    return syntax.COUNT() != null ? new Expr.Count(rows) : new Expr.Exists(rows);
  }
}
