package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.Policies;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.Regex;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The state of one run of a {@link Program}. */
final class Run {
  final Program program;
  final Transaction transaction;
  final Reader reader;
  final Budget budget;
  final Edition edition;
  final @Nullable Object[] arguments;

  /** Only a statement under policies needs them. */
  final @Nullable Creations creations;

  /** The least error of the clause that is running. */
  @Nullable QueryError least;

  private final Map<String, @Nullable Object> parameters;
  private @Nullable Map<String, @Nullable Regex> regexes;
  private @Nullable EarlierPolicies earlierPolicies;
  private @Nullable Run earlier;

  Run(Program program, Map<String, @Nullable Object> parameters, Transaction transaction) {
    this.program = program;
    this.parameters = parameters;
    this.transaction = transaction;
    reader = transaction.reader;
    budget = transaction.budget;
    edition = transaction.edition;
    arguments = program.query.arguments(parameters).toArray();
    creations = parameters.containsKey(Policies.PARAMETER) ? new Creations(reader, budget) : null;
  }

  EarlierPolicies earlierPolicies() {
    if (earlierPolicies == null) {
      earlierPolicies = new EarlierPolicies(transaction, parameters);
    }
    return earlierPolicies;
  }

  /** Lends out a run of the same program on the graph as it was before the commit. */
  <T> T readEarlier(Function<Run, T> reads) {
    return transaction.readEarlier(before -> {
      if (earlier == null) {
        before.followIndexes(program, _ -> {});
        earlier = new Run(program, parameters, before);
      }
      return reads.apply(earlier);
    });
  }

  void note(@Nullable QueryError error) {
    if (error != null) {
      least = error.least(least);
    }
  }

  /** Notes that a clause has failed for one row, and goes on. */
  void fail(Clause clause, QueryError error) {
    budget.charge(1);
    note(error.atStage(clause.stage()));
  }

  /** Evaluates a term, and pays for going through its value. */
  @Nullable Object weighed(Term term, Row row) {
    return budget.weigh(term.eval(this, row));
  }

  long count(Term count, Row row) {
    return (Long) requireNonNull(count.eval(this, row));
  }

  List<Row> sorted(List<Row> rows, List<SortKey> order) {
    if (!order.isEmpty()) {
      rows.sort(Row.by(order, rows, budget));
    }
    return rows;
  }

  /** The same, with the rows that tie ascending by some variables. */
  List<Row> sorted(List<Row> rows, List<SortKey> order, List<Variable> ties) {
    if (ties.isEmpty() || rows.size() < 2) {
      return sorted(rows, order);
    }
    rows.sort(Row.by(order, rows, budget).thenComparing(Row.breakingTies(ties, budget)));
    return rows;
  }

  /**
   * Those that it has paid to compile, by their texts. The node's own cache may drop one. The first
   * edition keeps only the texts.
   */
  Map<String, @Nullable Regex> regexes() {
    if (regexes == null) {
      regexes = new HashMap<>();
    }
    return regexes;
  }
}
