package dev.abreast.cypher.check;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.Reach;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A barrier orders the conditions of one clause. So where a later clause has a further permission
 * for the same rows, this moves the caller's filters into that clause. A filter passes only clauses
 * that take each row by itself, and that can't fail for a row which it would have rejected.
 */
final class LaterPermissions extends Traversal {
  /** Bounds the time that checking takes. */
  private static final int MOST_CLAUSES_PASSED = 8;

  private final Typing typing;
  private final Origins origins;
  private final boolean isOfCommit;

  /** The variables that the clauses so far have joined to a claim. */
  private final Set<Expr> joined = new HashSet<>();

  /** Those of them that a condition on the claims reads. */
  private final Set<Variable> claimed = new HashSet<>();

  /** The variables that hold each element of a list. */
  private final Set<Variable> unwound = new HashSet<>();

  LaterPermissions(Checker checker) {
    typing = checker.typing;
    isOfCommit = checker.isOfCommit;
    origins = new Origins(checker.parameters);
  }

  @Override
  List<Clause> clauses(List<Clause> given) {
    List<Clause> written = withPermissionsBeforeColumns(given);
    List<Clause> clauses = new ArrayList<>(written);
    for (int i = 0; i < clauses.size(); i++) {
      Clause.Match match = asMatch(written.get(i));
      if (clauses.get(i) instanceof Clause.Let let) {
        let.bindings().forEach(each -> origins.derive(each.variable(), each.value()));
        joined.addAll(Reach.around(joined, List.of(), linksOf(let)));
      } else if (clauses.get(i) instanceof Clause.Unwind unwind) {
        origins.derive(unwind.element(), unwind.list());
        unwound.add(unwind.element());
      } else if (match != null) {
        note(match);
        int end = Math.min(clauses.size(), i + 2 + MOST_CLAUSES_PASSED);
        moveFilters(match, written.subList(i + 1, end), clauses.subList(i, end));
      }
      clauses.set(i, clause(clauses.get(i)));
    }
    return List.copyOf(clauses);
  }

  /**
   * In {@code WITH l, 1 / (l.price - $guess) AS n WHERE NOT (l)<-[:SEALS]-()}, the column's error
   * would tell a sealed price. So a further permission that needs no column, and can't fail, goes
   * first.
   */
  private List<Clause> withPermissionsBeforeColumns(List<Clause> written) {
    List<Clause> all = new ArrayList<>();
    boolean followsClaim = !joined.isEmpty();
    for (Clause clause : written) {
      if (followsClaim
          && clause instanceof Clause.Filter filter
          && !all.isEmpty()
          && all.getLast() instanceof Clause.Let let
          && !let.bindings().stream().allMatch(each -> typing.neverFails(each.value()))) {
        List<Variable> columns = let.bindings().stream().map(each -> each.variable()).toList();
        List<Expr> early =
            filter.conditions().stream()
                .filter(each -> origins.readsClaim(each) || origins.isFixedSubquery(each))
                .filter(each -> !typing.mayFail(each) || isClaimOnly(each))
                .filter(each -> Collections.disjoint(Parts.freeVariables(each), columns))
                .toList();
        if (!early.isEmpty()) {
          all.add(all.size() - 1, new Clause.Filter(let.stage(), early, Barrier.NONE));
          all.add(filter.with(filter.conditions().stream().filter(not(early::contains)).toList()));
          continue;
        }
      }
      all.add(clause);
      Clause.Match tests = asMatch(clause);
      followsClaim |= tests != null && tests.conditions().stream().anyMatch(origins::readsClaim);
    }
    return all;
  }

  /** Such a test, as {@code l.carrier IN $auth.carriers} is, only rejects a row if it fails. */
  private boolean isClaimOnly(Expr test) {
    return Forms.isLookup(test)
        && origins.readsClaim(test)
        && !origins.isSteered(test)
        && !Forms.isCostly(test);
  }

  private void note(Clause.Match match) {
    match.conditions().stream()
        .filter(origins::readsClaim)
        .forEach(each -> claimed.addAll(Parts.freeVariables(each)));
    joined.addAll(claimed);
    joined.addAll(Reach.around(joined, match.hops(), match.conditions()));
  }

  /**
   * A condition that may fail goes with the filters, since they may reject the rows it fails for.
   */
  private void moveFilters(Clause.Match match, List<Clause> later, List<Clause> clauses) {
    List<Expr> moved = new ArrayList<>();
    int farthest = 0;
    for (Expr condition : match.conditions()) {
      int distance = canMove(condition, match) ? distanceToPermission(condition, match, later) : 0;
      farthest = Math.max(farthest, distance);
      if (distance > 0) {
        moved.add(condition);
      }
    }
    if (moved.isEmpty()) {
      return;
    }
    for (Expr condition : requireNonNull(asMatch(clauses.getFirst())).conditions()) {
      if (mayFailQuery(condition)
          && !moved.contains(condition)
          && !givesId(condition)
          && !testsOtherEdges(condition, moved, match)) {
        moved.add(condition);
      }
    }
    if (moved.stream().allMatch(each -> canMove(each, match))) {
      moved.removeAll(neededLookups(moved, match));
      edit(clauses, 0, conditions -> conditions.removeAll(moved));
      edit(clauses, farthest, conditions -> conditions.addAll(moved));
    }
  }

  /**
   * The filters that stay, since a commit needs their index, as does a read for each element of a
   * list. One that may fail stays only alone, or its error would tell what the others have found.
   */
  private List<Expr> neededLookups(List<Expr> filters, Clause.Match match) {
    List<Expr> lookups =
        filters.stream()
            .filter(each -> looksUp(each, match))
            .filter(each -> isOfCommit || !Collections.disjoint(Parts.freeVariables(each), unwound))
            .toList();
    List<Expr> safe = lookups.stream().filter(each -> !typing.mayFail(each)).toList();
    boolean picksRow =
        match.conditions().stream().anyMatch(each -> givesId(each) && origins.isSteered(each));
    return safe.isEmpty() && !picksRow ? lookups.stream().limit(1).toList() : safe;
  }

  /** Whether it compares a property of a new vertex with a value that the clause is given. */
  private static boolean looksUp(Expr filter, Clause.Match match) {
    Set<Variable> found = new HashSet<>();
    match.nodes().stream()
        .filter(node -> !node.bound())
        .forEach(node -> found.add(node.variable()));
    match.hops().forEach(hop -> found.add(hop.edge()));
    List<Expr> own =
        filter.children().stream()
            .filter(side -> !Collections.disjoint(Parts.freeVariables(side), found))
            .toList();
    return Forms.isLookup(filter)
        && own.size() == 1
        && own.getFirst() instanceof Expr.Property(Variable _, _)
        && (Forms.isEquality(filter) || own.getFirst().equals(filter.children().getFirst()));
  }

  /** Such a condition, as {@code membership.active} is, may be part of this clause's permission. */
  private static boolean testsOtherEdges(Expr condition, List<Expr> filters, Clause.Match match) {
    Set<Variable> reads = Parts.freeVariables(condition);
    return !reads.isEmpty()
        && match.hops().stream().map(Hop::edge).toList().containsAll(reads)
        && Collections.disjoint(reads, Parts.freeVariables(new Expr.ListOf(filters)));
  }

  private static boolean givesId(Expr condition) {
    return Origins.namedBy(condition) != null;
  }

  /** A condition on a chain is one on each of its steps only in the chain's own clause. */
  private boolean canMove(Expr condition, Clause.Match match) {
    Set<Variable> reads = Parts.freeVariables(condition);
    return !origins.readsClaim(condition)
        && !givesId(condition)
        && !Forms.drawsUuid(condition)
        && match.hops().stream()
            .noneMatch(hop -> hop.length() != null && reads.contains(hop.edge()));
  }

  /** How many clauses on the last permission is that a condition has to wait for, or 0. */
  private int distanceToPermission(Expr condition, Clause.Match own, List<Clause> later) {
    Set<Expr> rows = new HashSet<>(Parts.freeVariables(condition));
    boolean isGiven = origins.isSteered(condition);
    if (isGiven) {
      rows.retainAll(joined);
      rows = Reach.around(rows, own.hops(), List.of());
    } else if (origins.comparesElements(condition) && !Forms.readsOnlyIds(condition)) {
      rows.removeAll(claimed);
    } else {
      return 0;
    }
    int distance = 0;
    for (int i = 0; i < later.size() && !rows.isEmpty(); i++) {
      if (later.get(i) instanceof Clause.Let let
          && let.bindings().stream().allMatch(each -> typing.neverFails(each.value()))) {
        rows = Reach.around(rows, List.of(), linksOf(let));
        continue;
      }
      Clause.Match next = asMatch(later.get(i));
      if (next == null || next.hops().stream().anyMatch(PlainForms::choosesPaths)) {
        break;
      }
      rows = Reach.around(rows, next.hops(), List.of());
      for (Expr test : next.conditions()) {
        // A comparison may be a permission itself, so it waits only for a claim.
        boolean isPermission =
            origins.readsClaim(test) || (isGiven && origins.isFixedSubquery(test));
        if (isPermission && !Collections.disjoint(Parts.freeVariables(test), rows)) {
          distance = i + 1;
        }
      }
      if (next.conditions().stream().anyMatch(this::mayFailQuery)) {
        break;
      }
    }
    return distance;
  }

  private boolean mayFailQuery(Expr condition) {
    return typing.mayFail(condition) && !origins.readsClaim(condition);
  }

  private static List<Expr> linksOf(Clause.Let let) {
    return let.bindings().stream()
        .<Expr>map(each -> new Expr.ListOf(List.of(each.variable(), each.value())))
        .toList();
  }

  private static void edit(List<Clause> clauses, int index, Consumer<List<Expr>> change) {
    Clause.Match match = requireNonNull(asMatch(clauses.get(index)));
    List<Expr> conditions = new ArrayList<>(match.conditions());
    change.accept(conditions);
    clauses.set(index, asClause(match.with(match.nodes(), match.hops(), List.copyOf(conditions))));
  }
}
