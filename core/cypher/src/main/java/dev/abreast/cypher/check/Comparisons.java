package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Reach;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Where a row is compared with the user's data several times, as in {@code l.price = saved.price
 * AND l.carrier = user.carrier}, nothing says which comparison is the permission. So they become
 * one condition that always makes them all. It takes only comparisons that can't fail, and so
 * changes the work and never the answer.
 */
final class Comparisons {
  private final Origins origins;
  private final Typing typing;
  private final boolean isOfCommit;

  /** The variables that a condition on the claims reads, such as the user's vertex. */
  private final Set<Variable> claimed = new HashSet<>();

  Comparisons(Origins origins, Checker checker) {
    this.origins = origins;
    this.typing = checker.typing;
    this.isOfCommit = checker.isOfCommit;
  }

  Clause.Match fuse(Clause.Match match) {
    List<Expr> conditions = new ArrayList<>(match.conditions());
    conditions.stream()
        .filter(origins::readsClaim)
        .forEach(each -> claimed.addAll(origins.storedIn(each)));
    Set<Variable> users = new HashSet<>(claimed);
    users.addAll(origins.accepted);
    Set<Expr> joined = Reach.around(users, match.hops(), List.of());
    List<Variable> rows =
        conditions.stream()
            .filter(this::comparesValues)
            .flatMap(each -> origins.storedIn(each).stream())
            .distinct()
            .filter(each -> !claimed.contains(each))
            .sorted(Comparator.comparingInt(Variable::slot))
            .toList();
    List<Expr> left = new ArrayList<>(conditions.stream().filter(this::comparesValues).toList());
    for (Variable row : rows) {
      List<Expr> tests = left.stream().filter(each -> ties(each, row, joined)).toList();
      if (tests.size() > 1 && (joined.contains(row) || !isLedByPermission(tests))) {
        conditions.add(conditions.indexOf(tests.getFirst()), Forms.allOf(tests));
        // An index may answer all of some equalities at once. Beside a bound, it needs each alone.
        if (joined.contains(row)
            || (tests.stream().allMatch(Forms::isEquality) && !mayRepeat(tests, match))) {
          conditions.removeAll(tests);
        }
        left.removeAll(tests);
      }
    }
    return match.with(match.nodes(), match.hops(), List.copyOf(conditions));
  }

  /** A view has no such index, and would scan the label for each row of the earlier clauses. */
  private boolean mayRepeat(List<Expr> tests, Clause.Match match) {
    Set<Variable> earlier = origins.storedIn(new Expr.ListOf(tests));
    match.nodes().stream()
        .filter(node -> !node.bound())
        .forEach(node -> earlier.remove(node.variable()));
    return !isOfCommit && !earlier.isEmpty();
  }

  private boolean comparesValues(Expr condition) {
    return origins.comparesElements(condition)
        && !origins.isSteered(condition)
        && !Forms.isCostly(condition)
        && !typing.mayFail(condition)
        && !Forms.readsOnlyIds(condition);
  }

  private boolean ties(Expr test, Variable row, Set<Expr> joined) {
    Set<Variable> others = origins.storedIn(test);
    return others.remove(row)
        && !others.isEmpty()
        && joined.containsAll(others)
        && !row.equals(Origins.namedBy(test));
  }

  /**
   * Whether the one that is written first is also the most like a permission. A view has no index
   * on several properties and would scan the label, so there it wins a draw.
   */
  private boolean isLedByPermission(List<Expr> tests) {
    Comparator<Expr> likeness =
        Comparator.comparing(Forms::isEquality)
            .thenComparing(each -> !Collections.disjoint(origins.storedIn(each), claimed));
    int lead =
        likeness.compare(
            tests.getFirst(), Collections.max(tests.subList(1, tests.size()), likeness));
    return lead > 0 || (lead == 0 && !isOfCommit);
  }
}
