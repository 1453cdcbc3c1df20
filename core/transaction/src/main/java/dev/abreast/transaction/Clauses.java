package dev.abreast.transaction;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.transaction.Pipeline.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the clauses of one query by its {@link Plans}. They mean what {@link dev.abreast.cypher}
 * says that they mean.
 */
final class Clauses {
  final Plans plans;
  final Terms terms;

  final Edition edition;
  private final IdentityHashMap<Clause.Match, Pattern> patterns = new IdentityHashMap<>();

  Clauses(Plans plans, Edition edition) {
    this.plans = plans;
    this.edition = edition;
    terms = new Terms(this, edition);
  }

  Pipeline pipeline(List<Clause> clauses) {
    return pipeline(clauses, null);
  }

  /** Gives some of a block's rows, if it has any. */
  Pipeline someOf(Block block) {
    return pipeline(block.clauses(), plans.decidingMatchOf(block));
  }

  /** The match that is {@code deciding} gives at most one row for each that it takes. */
  @SuppressWarnings("ReferenceEquality") // Plans go by identity.
  private Pipeline pipeline(List<Clause> written, @Nullable Clause deciding) {
    List<Clause> clauses = plans.asRun(written);
    List<Stage> stages = new ArrayList<>();
    for (int i = 0; i < clauses.size(); i++) {
      Clause clause = clauses.get(i);
      Limit limit = clause == deciding ? null : plans.limitOf(clause);
      if (limit != null) {
        stages.add(matchUpTo(limit, patternOf((Clause.Match) clause)));
        i += limit.between().size();
      } else if (edition.atLeast(Edition.SIXTH)
          && clause != deciding
          && i + 2 < clauses.size()
          && clause instanceof Clause.Match match
          && clauses.get(i + 1) instanceof Clause.Let keys
          && clauses.get(i + 2) instanceof Clause.Slice slice
          && slice.limit() != null) {
        var pattern = new Pattern(match, Limit.after(match, List.of(keys, slice)), this);
        stages.add(bestMatches(pattern, new Bindings(keys, terms), slice));
        i++;
      } else {
        stages.add(stage(clause, clause == deciding));
      }
    }
    return new Pipeline(stages);
  }

  private Stage stage(Clause clause, boolean wantsOne) {
    return switch (clause) {
      case Clause.Match match -> match(patternOf(match), wantsOne);
      case Clause.Filter filter -> filter(filter);
      case Clause.Let let -> new Bindings(let, terms);
      case Clause.Unwind unwind -> unwind(unwind);
      case Clause.Aggregate aggregate ->
          (run, rows, start) -> Aggregator.aggregate(run, aggregate, rows, start);
      case Clause.Slice slice -> slice(slice);
      case Clause.Apply apply -> apply(apply);
      case Clause.Union union -> union(union);
    };
  }

  private Pattern patternOf(Clause.Match match) {
    Pattern pattern = patterns.get(match);
    if (pattern == null) {
      pattern = new Pattern(match, null, this);
      patterns.put(match, pattern);
    }
    return pattern;
  }

  private static Stage match(Pattern pattern, boolean wantsOne) {
    return (run, rows, _) -> {
      List<Row> output = new ArrayList<>();
      new Matcher(run, pattern, Matcher.Sink.into(output), wantsOne, null).matchEach(rows);
      return output;
    };
  }

  /** Gives rows for the limit to sort, among which are all that it keeps. */
  private Stage matchUpTo(Limit limit, Pattern pattern) {
    Pipeline between = pipeline(limit.between());
    Term skip = terms.orNull(limit.slice().skip());
    Term most = terms.orNull(limit.slice().limit());
    Term[] premises = terms.of(limit.premises());
    return (run, rows, start) -> {
      List<Row> output = new ArrayList<>();
      Quota quota =
          new Quota(run, between, rowsOf(skip, run, start) + rowsOf(most, run, start), output);
      Quota stop = anyFails(premises, run, rows) ? null : quota;
      new Matcher(run, pattern, Matcher.Sink.into(quota.found), false, stop).matchEach(rows);
      quota.passOn();
      return output;
    };
  }

  private static boolean anyFails(Term[] premises, Run run, List<Row> rows) {
    try {
      for (Term premise : premises) {
        rows.forEach(row -> premise.eval(run, row));
      }
      return false;
    } catch (QueryError _) {
      return true;
    }
  }

  /** As {@link #matchUpTo}, for a match that walks no index in the order of its limit. */
  private Stage bestMatches(Pattern pattern, Bindings keys, Clause.Slice slice) {
    Term skip = terms.orNull(slice.skip());
    Term most = terms.orNull(slice.limit());
    Comparator<Row> comparator = Row.by(slice.order());
    return (run, rows, start) -> {
      long wanted = Math.max(1, rowsOf(skip, run, start) + rowsOf(most, run, start));
      BestRows best = new BestRows(keys, slice.order(), comparator, wanted);
      var matcher = new Matcher(run, pattern, best, false, null);
      matcher.wanted = wanted;
      matcher.matchEach(rows);
      return best.kept;
    };
  }

  private static long rowsOf(@Nullable Term number, Run run, Row start) {
    return number == null ? 0 : Math.min(run.count(number, start), Integer.MAX_VALUE);
  }

  private Stage filter(Clause.Filter filter) {
    Condition[] conditions = Condition.of(plans.testsOf(filter), terms);
    return (run, rows, _) -> {
      List<Row> output = new ArrayList<>();
      for (Row row : rows) {
        if (accepts(conditions, filter.stage(), run, row)) {
          output.add(row);
        }
      }
      return output;
    };
  }

  private static boolean accepts(Condition[] conditions, int stage, Run run, Row row) {
    QueryError pending = null;
    for (Condition condition : conditions) {
      try {
        if (!condition.holds(run, row)) {
          return false;
        }
      } catch (QueryError error) {
        if (condition.test().rejectsOnFailure()) {
          return false;
        }
        pending = error.atStage(stage).least(pending);
      }
    }
    run.note(pending);
    return true;
  }

  private Stage unwind(Clause.Unwind unwind) {
    Term list = terms.of(unwind.list());
    return (run, rows, _) -> {
      List<Row> output = new ArrayList<>();
      for (Row row : rows) {
        try {
          long position = 0;
          for (Object element : Lists.unwind(list.eval(run, row))) {
            Row next = row.copy(run.budget).set(unwind.element(), element);
            output.add(unwind.position() == null ? next : next.set(unwind.position(), position++));
          }
        } catch (QueryError error) {
          run.fail(unwind, error);
        }
      }
      return output;
    };
  }

  private Stage slice(Clause.Slice slice) {
    Term skip = terms.orNull(slice.skip());
    Term limit = terms.orNull(slice.limit());
    return (run, rows, start) -> {
      run.sorted(rows, slice.order());
      int from = (int) Math.min(rowsOf(skip, run, start), rows.size());
      long to = limit == null ? rows.size() : from + rowsOf(limit, run, start);
      return new ArrayList<>(rows.subList(from, (int) Math.min(to, rows.size())));
    };
  }

  private Stage apply(Clause.Apply apply) {
    List<Variable> columns = apply.body().columns();
    Branch body = new Branch(apply, apply.body(), pipeline(apply.body().clauses()), columns);
    return (run, rows, _) -> {
      List<Row> output = new ArrayList<>();
      for (Row row : rows) {
        int before = output.size();
        body.extend(run, row, output);
        if (apply.optional() && output.size() == before) {
          columns.forEach(column -> row.set(column, null));
          output.add(row);
        }
      }
      return output;
    };
  }

  private Stage union(Clause.Union union) {
    List<Branch> branches = new ArrayList<>();
    for (Block block : union.branches()) {
      branches.add(new Branch(union, block, pipeline(block.clauses()), union.columns()));
    }
    return (run, _, start) -> {
      List<Row> output = new ArrayList<>();
      branches.forEach(branch -> branch.extend(run, start, output));
      return output;
    };
  }

  /** A block inside a clause, whose columns go to these variables of the outer row. */
  private record Branch(Clause clause, Block block, Pipeline pipeline, List<Variable> columns) {
    void extend(Run run, Row row, List<Row> output) {
      try {
        for (Row inner : run.sorted(pipeline.rowsFor(run, row), block.order())) {
          output.add(
              row.copy(run.budget).set(columns, inner.get(block.columns())).withWeightOf(inner));
        }
      } catch (QueryError error) {
        run.fail(clause, error);
      }
    }
  }
}
