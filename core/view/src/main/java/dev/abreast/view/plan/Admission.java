package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Scalar;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Plans a ranking whose permission comes after its rows and says nothing of them, as in {@code
 * MATCH (l:Load) MATCH (:User {id: $auth.sub, active: true})}. That accepts all rows or none, so it
 * is also asked first. The rows' lookups may then read all that the ranking wants, and it can take
 * the best from an index.
 */
final class Admission {
  /** A pattern that visits more is too dear to match twice. */
  private static final int MOST_VISITS = 256;

  private static final Variable ADMITTED = new Variable(Integer.MAX_VALUE, "admitted");

  private final Flow flow;

  /** The small clauses that mention none of the rows. */
  private final List<Clause> apart = new ArrayList<>();

  /** The variables that the other clauses bind. */
  private final Set<Variable> rows = new HashSet<>();

  private Admission(Flow flow) {
    this.flow = flow;
  }

  /** Plans the clauses of a query that keeps only its first rows, from the query's start. */
  static void plan(List<Clause> clauses, Flow flow) {
    var admission = new Admission(flow);
    int end = admission.endOfPermission(clauses);
    if (end > 0) {
      admission.ask(clauses.subList(0, end));
      new Clauses(flow).plan(clauses.subList(0, end), admission.rows);
    }
    new Clauses(flow).plan(clauses.subList(end, clauses.size()));
  }

  /** How many clauses there are up to the end of such a permission, or 0 if there is none. */
  private int endOfPermission(List<Clause> clauses) {
    Set<Variable> own = new HashSet<>();
    int end = 0;
    int asked = 0;
    for (int i = 0; i < clauses.size(); i++) {
      Clause clause = clauses.get(i);
      if (clause instanceof Clause.Aggregate || clause instanceof Clause.Slice) {
        break;
      }
      var mentioned = Syntax.variables(Syntax.within(List.of(clause)));
      if (Collections.disjoint(mentioned, rows) && isSmall(clause)) {
        apart.add(clause);
        own.addAll(mentioned);
        if (!rows.isEmpty() && Clauses.checksPermission(clause)) {
          end = i + 1;
          asked = apart.size();
        }
      } else if (Clauses.checksPermission(clause)) {
        return 0;
      } else {
        mentioned.stream().filter(each -> !own.contains(each)).forEach(rows::add);
      }
    }
    apart.subList(asked, apart.size()).clear();
    return end;
  }

  private boolean isSmall(Clause clause) {
    return switch (clause) {
      case Clause.Match match ->
          !match.trusted().isEmpty() && MoveOrder.of(match, flow.draft).visits() <= MOST_VISITS;
      case Clause.Filter _, Clause.Let _ -> true;
      case Clause.Apply apply -> apply.body().clauses().stream().allMatch(this::isSmall);
      default -> false;
    };
  }

  /** Lets the query's first row go on only if the permission may accept anything. */
  private void ask(List<Clause> clauses) {
    Code exists = Subqueries.value(new Expr.Exists(block(List.of(), apart)), flow).code();
    int slot = flow.store(0, new Code(orTrue(exists.scalar()), exists.reads(), false, false));
    flow.bind(ADMITTED, new Binding.Stored(slot, Kind.PLAIN));
    if (canFail(clauses)) {
      // The errors of earlier clauses count whatever a later one rejects.
      List<Clause> forErrors = new ArrayList<>(clauses);
      forErrors.addFirst(filter(new Expr.Unary(UnaryOperator.NOT, ADMITTED)));
      Subqueries.apply(new Clause.Apply(0, block(List.of(ADMITTED), forErrors), true), flow);
    }
    new Clauses(flow).plan(List.of(filter(ADMITTED)));
  }

  private boolean canFail(List<Clause> clauses) {
    Flow trial = new Flow(flow.draft.sibling());
    new Clauses(trial).plan(clauses);
    return trial.canFail;
  }

  /** The clause itself raises its error, if any row comes to it. */
  private static Scalar orTrue(Scalar test) {
    return frame -> {
      try {
        return Objects.equals(test.eval(frame), true);
      } catch (QueryError _) {
        return true;
      }
    };
  }

  private static Clause filter(Expr condition) {
    return new Clause.Filter(0, List.of(condition), List.of(), List.of());
  }

  private static Block block(List<Variable> imports, List<Clause> clauses) {
    return new Block(imports, List.copyOf(clauses), List.of(), List.of());
  }
}
