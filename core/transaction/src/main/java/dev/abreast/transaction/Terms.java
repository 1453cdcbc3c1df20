package dev.abreast.transaction;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Bounds;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Entity;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compiles the expressions of one query. Each part of an expression costs a tick when it runs. */
final class Terms {
  private final Clauses clauses;
  private final Edition edition;

  /** A query may hold one subquery in several places. */
  private final IdentityHashMap<Expr.Subquery, Term> subqueries = new IdentityHashMap<>();

  Terms(Clauses clauses, Edition edition) {
    this.clauses = clauses;
    this.edition = edition;
  }

  Term[] of(List<Expr> expressions) {
    Term[] terms = new Term[expressions.size()];
    for (int i = 0; i < terms.length; i++) {
      terms[i] = of(expressions.get(i));
    }
    return terms;
  }

  Term of(Expr expr) {
    return switch (expr) {
      case Expr.Variable(int slot, _) -> (run, row) -> ticked(run, row).get(slot);
      case Expr.Parameter(int index) -> (run, _) -> ticked(run, run.arguments)[index];
      case Expr.Literal(var value) -> (run, _) -> ticked(run, value);
      case Expr.Timestamp _ -> (run, _) -> ticked(run, run.transaction).clockMillis.getAsLong();
      case Expr.Property(var subject, var name) -> property(of(subject), name.intern());
      case Expr.Binary(var operator, var left, var right) -> binary(operator, of(left), of(right));
      case Expr.HasLabel(var subject, var label) -> hasLabel(of(subject), label);
      case Expr.Unary(var operator, var operand) -> unary(operator, of(operand));
      case Expr.Call(var function, var arguments) -> call(function, of(arguments));
      case Expr.And(var operands) -> junction(false, tests(operands));
      case Expr.Or(var operands) -> junction(true, tests(operands));

      case Expr.Tentative tentative -> tentative(tentative);
      case Expr.Coalesce(var operands) -> coalesce(of(operands));
      case Expr.Case choice -> choice(choice);
      case Expr.ListOf(var elements) -> list(of(elements));
      case Expr.MapOf(var keys, var values) -> map(keys, of(values));
      case Expr.Comprehension loop -> comprehension(loop);
      case Expr.Quantified loop -> quantified(loop);
      case Expr.Reduce loop -> reduction(loop);
      case Expr.Subquery subquery -> {
        if (!subqueries.containsKey(subquery)) {
          subqueries.put(subquery, subquery(subquery));
        }
        yield subqueries.get(subquery);
      }
    };
  }

  @Nullable Term orNull(@Nullable Expr expr) {
    return expr == null ? null : of(expr);
  }

  /** Pays for one part of an expression, before that uses a value. */
  private static <T extends @Nullable Object> T ticked(Run run, T value) {
    run.budget.tick(1);
    return value;
  }

  /** Compiles a condition. A flag may go before a permission, so no value's size may show in it. */
  Term test(Expr condition) {
    return edition.atLeast(Edition.FOURTH) && Forms.isFlag(condition)
        ? flag(condition)
        : of(condition);
  }

  Term[] tests(List<Expr> conditions) {
    Term[] terms = new Term[conditions.size()];
    for (int i = 0; i < terms.length; i++) {
      terms[i] = test(conditions.get(i));
    }
    return terms;
  }

  private Term flag(Expr part) {
    return switch (part) {
      case Expr.Unary(var operator, var operand) -> unary(operator, flag(operand));
      case Expr.Binary(_, var left, Expr.Literal(var value)) -> {
        Term flag = flag(left);
        yield (run, row) -> Equality.equal(flag.eval(run, ticked(run, row)), value);
      }
      case Expr.Property(Expr.Variable(int slot, _), var name) when !name.equals(Entities.ID) -> {
        Term whole = of(part);
        String interned = name.intern();
        yield (run, row) ->
            row.get(slot) instanceof Entity entity
                ? run.reader.outline(entity, interned)
                : whole.eval(run, row);
      }
      default -> of(part);
    };
  }

  private static Term property(Term subject, String name) {
    return (run, row) ->
        Entities.property(subject.eval(run, ticked(run, row)), name, run.reader, run.edition);
  }

  private static Term binary(BinaryOperator operator, Term left, Term right) {
    return (run, row) -> {
      Object first = run.budget.weigh(left.eval(run, ticked(run, row)));
      return Operations.apply(run, operator, first, right.eval(run, row));
    };
  }

  private static Term hasLabel(Term subject, String label) {
    return (run, row) -> {
      Object value = subject.eval(run, ticked(run, row));
      if (value instanceof Data.Vertex vertex) {
        run.reader.requireTestable(vertex, label);
      }
      return Entities.hasLabel(value, label, run.reader);
    };
  }

  private static Term unary(UnaryOperator operator, Term operand) {
    return (run, row) -> operator.apply(operand.eval(run, ticked(run, row)));
  }

  private static Term call(ScalarFunction function, Term[] arguments) {
    return (run, row) -> Operations.call(run, function, arguments, ticked(run, row));
  }

  /** AND if {@code decisive} is false, OR if it is true. */
  private static Term junction(boolean decisive, Term[] operands) {
    return (run, row) -> {
      run.budget.tick(1);
      Object undecided = !decisive;
      for (Term operand : operands) {
        Object truth;
        try {
          truth = Logic.truth(operand.eval(run, row));
        } catch (QueryError error) {
          truth = error;
        }
        if (Boolean.valueOf(decisive).equals(truth)) {
          return decisive;
        }
        undecided = undecided instanceof QueryError || truth instanceof Boolean ? undecided : truth;
      }
      if (undecided instanceof QueryError first) {
        throw first;
      }
      return undecided;
    };
  }

  private Term tentative(Expr.Tentative tentative) {
    Term test = of(tentative.test());
    Term fallback = of(tentative.fallback());
    return (run, row) -> {
      run.budget.tick(1);
      return Logic.tentative(() -> test.eval(run, row), () -> fallback.eval(run, row));
    };
  }

  private static Term coalesce(Term[] operands) {
    return (run, row) -> {
      run.budget.tick(1);
      Object value = null;
      for (int i = 0; value == null && i < operands.length; i++) {
        value = operands[i].eval(run, row);
      }
      return value;
    };
  }

  private Term choice(Expr.Case choice) {
    Term subject = orNull(choice.subject());
    Term[] tests = of(choice.branches().stream().map(Expr.When::test).toList());
    Term[] results = of(choice.branches().stream().map(Expr.When::result).toList());
    Term otherwise = of(choice.otherwise());
    return (run, row) -> {
      run.budget.tick(1);
      Object compared = subject == null ? null : subject.eval(run, row);
      for (int i = 0; i < tests.length; i++) {
        Object test = run.weighed(tests[i], row);
        if (Logic.accepts(subject == null ? test : Equality.equal(compared, test))) {
          return results[i].eval(run, row);
        }
      }
      return otherwise.eval(run, row);
    };
  }

  private static Term list(Term[] elements) {
    return (run, row) -> {
      run.budget.tick(1);
      List<@Nullable Object> list = new ArrayList<>(elements.length);
      for (Term element : elements) {
        list.add(run.weighed(element, row));
      }
      return made(run, list);
    };
  }

  private static Term map(List<String> keys, Term[] values) {
    return (run, row) -> {
      run.budget.tick(1);
      Map<String, @Nullable Object> map = new LinkedHashMap<>();
      for (int i = 0; i < values.length; i++) {
        map.put(keys.get(i), run.weighed(values[i], row));
      }
      return made(run, map);
    };
  }

  /** Compiles what is to be written as properties, so that a map's names are sorted only once. */
  Term properties(Expr expr) {
    if (!(expr instanceof Expr.MapOf(var keys, var expressions))) {
      return of(expr);
    }
    String[] names = keys.stream().map(String::intern).sorted().toArray(String[]::new);
    int[] places = keys.stream().mapToInt(key -> Arrays.binarySearch(names, key)).toArray();
    Term[] terms = of(expressions);
    return (run, row) -> {
      run.budget.tick(1);
      @Nullable Object[] values = new Object[terms.length];
      for (int i = 0; i < terms.length; i++) {
        values[places[i]] = run.weighed(terms[i], row);
      }
      return made(run, new PropertyMap<>(names, values));
    };
  }

  /** Pays for a list or a map, and checks it. */
  private static Object made(Run run, Object value) {
    run.budget.take(HeapBytes.shallow(value));
    return Bounds.checked(value);
  }

  private Term comprehension(Expr.Comprehension loop) {
    Term source = of(loop.list());
    Term filter = of(loop.filter());
    Term result = of(loop.result());
    return (run, row) -> {
      List<?> list = Lists.orNull(source.eval(run, ticked(run, row)));
      if (list == null) {
        return null;
      }
      run.budget.requireRoom(HeapBytes.ofList(list.size()));
      List<@Nullable Object> kept = new ArrayList<>();
      for (Object element : list) {
        if (Logic.accepts(filter.eval(run, row.set(loop.element(), element)))) {
          kept.add(run.weighed(result, row));
        }
      }
      return made(run, kept);
    };
  }

  private Term quantified(Expr.Quantified loop) {
    Term source = of(loop.list());
    Term test = of(loop.test());
    return (run, row) -> {
      List<?> list = Lists.orNull(source.eval(run, ticked(run, row)));
      if (list == null) {
        return null;
      }
      return loop.quantifier().over(list, each -> test.eval(run, row.set(loop.element(), each)));
    };
  }

  private Term reduction(Expr.Reduce loop) {
    Term initial = of(loop.initial());
    Term source = of(loop.list());
    Term step = of(loop.step());
    return (run, row) -> {
      row.set(loop.accumulator(), initial.eval(run, ticked(run, row)));
      List<?> list = Lists.orNull(source.eval(run, row));
      if (list == null) {
        return null;
      }
      for (Object element : list) {
        row.set(loop.accumulator(), step.eval(run, row.set(loop.element(), element)));
      }
      return row.get(loop.accumulator());
    };
  }

  private Term subquery(Expr.Subquery subquery) {
    Block body = subquery.body();
    Pipeline pipeline =
        subquery instanceof Expr.Exists ? clauses.someOf(body) : clauses.pipeline(body.clauses());
    return (run, row) -> {
      // The editions that old logs replay pay for the sort, even if they only count the rows.
      List<Row> rows = run.sorted(pipeline.rowsFor(run, ticked(run, row)), body.order());
      if (subquery instanceof Expr.Exists) {
        return !rows.isEmpty();
      }
      if (subquery instanceof Expr.Count) {
        return Row.count(rows);
      }
      List<@Nullable Object> column = new ArrayList<>(rows.size());
      for (Row found : rows) {
        column.add(run.budget.weigh(found.get(body.columns().getFirst())));
      }
      return made(run, column);
    };
  }
}
