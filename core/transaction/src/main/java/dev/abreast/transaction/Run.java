package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.QueryError;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@link Program}, a whole clause after another. It means what {@link
 * dev.abreast.cypher} says that a query means.
 */
final class Run {
  final Program program;
  final Reader reader;
  final Budget budget;
  final Expressions expressions;

  /** The least error of the clause that is running. */
  private @Nullable QueryError least;

  /** Whether a row was rejected only because a permission failed for it. */
  boolean hasDoubtfulRow;

  /**
   * Whether that matters. An element for which a loop's permission fails then goes on to the loop
   * itself, which fails unless it skips that element.
   */
  boolean seeksDoubt;

  Run(
      Program program,
      Map<String, @Nullable Object> parameters,
      Reader reader,
      Budget budget,
      LongSupplier clockMillis,
      Supplier<UUID> newUuid) {
    this.program = program;
    this.reader = reader;
    this.budget = budget;
    expressions = new Expressions(this, program.query.arguments(parameters), clockMillis, newUuid);
  }

  /**
   * The rows of the whole program, in no order yet. {@code writer} makes each write for all rows.
   */
  List<Row> rows(BiFunction<Write, List<Row>, List<Row>> writer) {
    Block block = program.query.shape();
    Row start = new Row(program.query.slots());
    List<Row> rows = new ArrayList<>(List.of(start.copy(budget)));
    int done = 0;
    for (WritingQuery.Step step : program.writes) {
      rows = apply(block.clauses().subList(done, step.position()), rows, start);
      done = step.position();
      rows = writer.apply(step.write(), sorted(rows, step.order()));
    }
    return apply(block.clauses().subList(done, block.clauses().size()), rows, start);
  }

  /** The rows of a subquery, for one outer row. */
  List<Row> rows(Block block, Row outer) {
    return sorted(
        apply(block.clauses(), new ArrayList<>(List.of(outer.copy(budget))), outer), block.order());
  }

  /** Whether the whole program has rows. It must write nothing. */
  boolean hasRows() {
    Row start = new Row(program.query.slots());
    return !someRows(program.query.shape(), start).isEmpty();
  }

  /** The same for a subquery, and one outer row. */
  boolean hasRows(Block block, Row outer) {
    // The editions that old logs replay pay for the sort.
    return !sorted(someRows(block, outer), block.order()).isEmpty();
  }

  private List<Row> someRows(Block block, Row outer) {
    return apply(
        block.clauses(),
        new ArrayList<>(List.of(outer.copy(budget))),
        outer,
        program.decidingMatchOf(block));
  }

  /** Runs some clauses. Each goes through all its rows, and then throws its least error. */
  List<Row> apply(List<Clause> clauses, List<Row> input, Row start) {
    return apply(clauses, input, start, null);
  }

  /** The match that is {@code deciding} gives at most one row for each that it takes. */
  @SuppressWarnings("ReferenceEquality") // Plans go by identity.
  private List<Row> apply(
      List<Clause> clauses, List<Row> input, Row start, @Nullable Clause deciding) {
    QueryError outer = least;
    List<Row> rows = input;
    try {
      for (int i = 0; i < clauses.size(); i++) {
        Clause clause = clauses.get(i);
        least = null;
        budget.tick(1);
        Limit limit = clause == deciding ? null : program.limitOf(clause);
        if (limit == null) {
          rows = apply(clause, rows, start, clause == deciding);
        } else {
          rows = matchUpTo(limit, (Clause.Match) clause, rows, start);
          i += limit.between().size();
        }
        if (least != null) {
          throw least;
        }
      }
      return rows;
    } finally {
      least = outer;
    }
  }

  void note(@Nullable QueryError error) {
    least = error == null ? least : error.least(least);
  }

  void attempt(Clause clause, Runnable work) {
    try {
      work.run();
    } catch (QueryError error) {
      budget.charge(1);
      note(error.atStage(clause.stage()));
    }
  }

  /** Gives rows for the limit to sort, among which are all that it keeps. */
  private List<Row> matchUpTo(Limit limit, Clause.Match match, List<Row> rows, Row start) {
    List<Row> output = new ArrayList<>();
    Quota quota = new Quota(this, limit, start, output);
    rows.forEach(row -> Matcher.fill(this, match, row, quota));
    quota.passOn();
    return output;
  }

  private List<Row> apply(Clause clause, List<Row> rows, Row start, boolean wantsOne) {
    List<Row> output = new ArrayList<>();
    switch (clause) {
      case Clause.Match match ->
          rows.forEach(row -> Matcher.addMatches(this, match, row, output, wantsOne));
      case Clause.Filter filter ->
          rows.stream().filter(row -> accepts(filter, row)).forEach(output::add);
      case Clause.Let let -> {
        budget.take((long) HeapBytes.NUMBER * rows.size() * let.bindings().size());
        for (Row row : rows) {
          for (Clause.Binding binding : let.bindings()) {
            attempt(let, () -> row.set(binding.variable(), expressions.eval(binding.value(), row)));
          }
        }
        return rows;
      }
      case Clause.Unwind unwind ->
          rows.forEach(row -> attempt(unwind, () -> unwind(unwind, row, output)));
      case Clause.Aggregate aggregate ->
          output.addAll(Aggregator.aggregate(this, aggregate, rows, start));
      case Clause.Slice(var _, var order, var skip, var limit) ->
          sorted(rows, order).stream()
              .skip(skip == null ? 0 : count(skip, start))
              .limit(limit == null ? Long.MAX_VALUE : count(limit, start))
              .forEach(output::add);
      case Clause.Apply(var _, var body, var optional) -> {
        for (Row row : rows) {
          int before = output.size();
          attempt(clause, () -> extend(row, body, body.columns(), output));
          if (optional && output.size() == before) {
            body.columns().forEach(column -> row.set(column, null));
            output.add(row);
          }
        }
      }
      case Clause.Union(var _, var branches, var columns) ->
          branches.forEach(branch -> attempt(clause, () -> extend(start, branch, columns, output)));
    }
    return output;
  }

  private boolean accepts(Clause.Filter filter, Row row) {
    QueryError pending = null;
    for (Move.Test test : program.testsOf(filter)) {
      try {
        if (!Logic.accepts(expressions.test(test.condition(), row))) {
          return false;
        }
      } catch (QueryError error) {
        if (test.rejectsOnFailure()) {
          hasDoubtfulRow = true;
          return false;
        }
        pending = error.atStage(filter.stage()).least(pending);
      }
    }
    note(pending);
    return true;
  }

  private void unwind(Clause.Unwind unwind, Row row, List<Row> output) {
    long position = 0;
    for (Object element : Lists.unwind(expressions.eval(unwind.list(), row))) {
      Row next = row.copy(budget).set(unwind.element(), element);
      output.add(unwind.position() == null ? next : next.set(unwind.position(), position++));
    }
  }

  private void extend(Row row, Block body, List<Expr.Variable> columns, List<Row> output) {
    rows(body, row)
        .forEach(inner -> output.add(row.copy(budget).set(columns, inner.get(body.columns()))));
  }

  long count(Expr count, Row row) {
    return (Long) requireNonNull(expressions.eval(count, row));
  }

  List<Row> sorted(List<Row> rows, List<SortKey> order) {
    if (!order.isEmpty()) {
      rows.sort(Row.by(order, rows, budget));
    }
    return rows;
  }
}
