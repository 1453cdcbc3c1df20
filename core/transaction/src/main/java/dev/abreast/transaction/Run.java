package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.Regex;
import dev.abreast.model.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of one run of a {@link Program}. */
final class Run {
  final Program program;
  final Transaction transaction;
  final Reader reader;
  final Budget budget;
  final Edition edition;
  final @Nullable Object[] arguments;

  /** The least error of the clause that is running. */
  @Nullable QueryError least;

  /** Whether a row was rejected only because a permission failed for it. */
  boolean hasDoubtfulRow;

  /**
   * Whether that matters. An element for which a loop's permission fails then goes on to the loop
   * itself, which fails unless it skips that element.
   */
  boolean seeksDoubt;

  private @Nullable Map<String, @Nullable Regex> regexes;

  /** Each account pays for its own, or the price would tell whether a hidden row was tested. */
  private @Nullable Map<String, @Nullable Regex> veiledRegexes;

  private final boolean mayHide;

  Run(Program program, Member member, Transaction transaction) {
    this.program = program;
    this.transaction = transaction;
    reader = transaction.reader;
    budget = transaction.budget;
    edition = transaction.edition;
    arguments = program.query.arguments(member.params()).toArray();
    mayHide = edition.atLeast(Edition.SIXTH) && program.query.mayHide(member);
  }

  /** Whether reading the graph has to go {@linkplain Budget behind the veil}, and is not there. */
  boolean needsVeil() {
    return mayHide && !budget.isVeiled();
  }

  <T extends @Nullable Object> T veiled(Supplier<T> reading) {
    Map<String, @Nullable Regex> open = regexes;
    regexes = veiledRegexes;
    budget.lowerVeil(transaction.dither);
    try {
      return reading.get();
    } finally {
      budget.liftVeil();
      veiledRegexes = regexes;
      regexes = open;
    }
  }

  /** Puts rows in order, and pays for a write's going through them. It may change only some. */
  List<Row> forWrite(List<Row> rows, List<SortKey> order) {
    if (needsVeil()) {
      return veiled(() -> forWrite(rows, order));
    }
    budget.tick(sorted(rows, order).size());
    return rows;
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
