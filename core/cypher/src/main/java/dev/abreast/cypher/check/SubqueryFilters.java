package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.Reach;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Has the errors of filters count inside the subqueries of one permission, whose outer rows other
 * permissions have allowed. Each such filter gets a marked copy, since an index answers only the
 * bare one.
 */
final class SubqueryFilters {
  /** Those that the permission reads, other than users. */
  private final Set<Variable> outerRows;

  /** Whether it reads a claim that has not confined the outer rows, and so may hide them. */
  private final boolean mayHide;

  private final Origins origins;
  private final Typing typing;

  /** Those of its subqueries so far. */
  private final List<Hop> hops = new ArrayList<>();

  SubqueryFilters(Set<Variable> outerRows, boolean mayHide, Origins origins, Typing typing) {
    this.outerRows = outerRows;
    this.mayHide = mayHide;
    this.origins = origins;
    this.typing = typing;
  }

  Set<Variable> outerRows() {
    return outerRows;
  }

  /**
   * Whether the permission can fail, but only as a filter. Its claims then only confine its inner
   * rows, by equalities that can't fail.
   */
  boolean isAllFilter(Expr permission) {
    long safe =
        Parts.of(permission)
            .filter(part -> Forms.isEquality(part) && !typing.mayFail(part))
            .flatMap(test -> test.children().stream())
            .filter(origins::isClaimed)
            .count();
    return !mayHide
        && !(permission instanceof Expr.Or || permission instanceof Expr.Case)
        && typing.mayFail(permission)
        && Collections.disjoint(origins.storedIn(permission), origins.users)
        && safe == Parts.of(permission).filter(origins::isClaimed).count();
  }

  /**
   * Takes each clause of the subqueries in turn.
   *
   * @param allowed gives the variables that something else than a condition has allowed
   */
  Clause.Match mark(Clause.Match match, List<Expr> permissions, Function<Expr, Set<Expr>> allowed) {
    hops.addAll(match.hops());
    List<Expr> filters =
        match.conditions().stream()
            .filter(each -> isFilter(each, match))
            .filter(each -> allowed.apply(each).containsAll(origins.storedIn(each)))
            .toList();
    if (filters.isEmpty()) {
      return match;
    }
    List<Expr> rejecting = new ArrayList<>(match.barrier().permissions());
    rejecting.removeAll(filters);
    // A row goes on after such a permission has failed, though it may be hidden.
    List<Expr> risky = new ArrayList<>(permissions.stream().filter(typing::mayFail).toList());
    risky.removeAll(filters);
    risky.removeAll(rejecting);
    Stream<Expr> copies = filters.stream().map(each -> InnerFilters.countingIf(risky, each));
    return match
        .with(match.barrier().withPermissions(List.copyOf(rejecting)))
        .with(
            match.nodes(),
            match.hops(),
            Stream.concat(match.conditions().stream(), copies).toList());
  }

  private boolean isFilter(Expr condition, Clause.Match match) {
    Set<Variable> rows = origins.storedIn(condition);
    return typing.mayFail(condition)
        && !origins.readsClaim(condition)
        && !rows.isEmpty()
        && !Forms.isFlag(condition)
        && !InnerFilters.hasMarks(condition)
        && Parts.of(condition).noneMatch(Expr.Subquery.class::isInstance)
        && match.hops().stream().noneMatch(hop -> hop.length() != null && rows.contains(hop.edge()))
        && !(mayHide && mayGrant(condition, rows));
  }

  /** Whether it may be a part of the permission, as the expiry of the user's membership is. */
  private boolean mayGrant(Expr condition, Set<Variable> rows) {
    return origins.isSteered(condition)
        || origins.statesFact(condition)
        || (Collections.disjoint(rows, outerRows)
            && Reach.around(origins.users, hops, List.of()).containsAll(rows));
  }
}
