package dev.abreast.view.leeway;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Runs a {@link Remainder} on rows with spans. If it blames none, the query has the same rows and
 * the same error for all numbers in them, while its own rows and what the calculator read stay.
 */
final class Trial {
  private final Calculator calculator;
  private List<TrialRow> rows;

  private Trial(List<TrialRow> rows, Calculator calculator) {
    this.rows = rows;
    this.calculator = calculator;
  }

  static void run(Remainder remainder, List<TrialRow> rows, Calculator calculator) {
    var trial = new Trial(rows, calculator);
    Block block = remainder.block();
    for (int i = 0; i < block.clauses().size() && !trial.rows.isEmpty(); i++) {
      trial.take(block.clauses().get(i), remainder.mentions().get(i));
      Remainder.Seek seek = remainder.seeks().get(i);
      if (seek != null) {
        Object vertex = calculator.find(seek);
        trial.rows.forEach(row -> row.set(seek.vertex(), vertex));
      }
    }
    trial.requireSteady(block.columns());
    new Standings(trial.rows, block.order(), calculator).requireSteady();
  }

  private void take(Clause clause, Collection<Variable> mentioned) {
    switch (clause) {
      case Clause.Let let -> let.bindings().forEach(this::bind);
      case Clause.Filter filter -> filter(filter.conditions());
      case Clause.Aggregate total -> rows = new Grouping(total, calculator).of(rows);
      case Clause.Slice slice -> slice(slice);
      case Clause.Match _, Clause.Apply _, Clause.Unwind _, Clause.Union _ -> {
        requireSteady(mentioned);
        forgetWeights();
      }
    }
  }

  private void bind(Clause.Binding binding) {
    for (TrialRow row : rows) {
      Object value = calculator.value(binding.value(), row);
      row.set(binding.variable(), value instanceof Unknown ? new Unknown(binding.value()) : value);
    }
  }

  private void filter(List<Expr> conditions) {
    List<TrialRow> kept = new ArrayList<>();
    for (TrialRow row : rows) {
      boolean mayPass = true;
      for (Expr condition : conditions) {
        Object verdict = calculator.value(condition, row);
        Span.blame(verdict);
        mayPass &= verdict != null && !verdict.equals(false);
        row.weight = verdict instanceof Boolean ? row.weight : TrialRow.ANY;
      }
      if (mayPass) {
        kept.add(row);
      }
    }
    rows = kept;
  }

  private void slice(Clause.Slice slice) {
    var standings = new Standings(rows, slice.order(), calculator);
    if (slice.limit() != null) {
      long skip = slice.skip() == null ? 0 : count(slice.skip());
      rows = standings.keepFirst(skip + Math.min(count(slice.limit()), Long.MAX_VALUE - skip));
    }
    standings.requireSteady();
    forgetWeights();
  }

  /** A count that it can't compute drops no row. */
  private long count(Expr expr) {
    return calculator.value(expr, rows.getFirst()) instanceof Long count ? count : Long.MAX_VALUE;
  }

  private void requireSteady(Collection<Variable> variables) {
    for (TrialRow row : rows) {
      variables.forEach(variable -> Span.blame(calculator.value(variable, row)));
    }
  }

  private void forgetWeights() {
    rows.forEach(row -> row.weight = TrialRow.ANY);
  }
}
