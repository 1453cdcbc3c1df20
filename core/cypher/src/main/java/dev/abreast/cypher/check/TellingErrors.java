package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.Reach;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Objects where a caller can make a query fail for a row that one written permission has allowed,
 * and that a further one hides. Clauses take effect in their order, so no barrier can prevent that.
 * It follows {@link PlainForms} over the statement as it was written, and changes nothing.
 *
 * <p>A row is <em>exposed</em> once such an error can tell its values: the error depends on them,
 * or it comes only if the row has passed some other test with a parameter.
 */
final class TellingErrors extends Traversal {
  /**
   * A test of stored values against the caller's, as a part of a whole expression.
   *
   * @param rows what it reads, and what was joined to that by then
   * @param causes those of its own errors
   */
  private record Trial(Expr whole, Expr test, Set<Variable> rows, Set<Expr> causes) {}

  /**
   * The conditions with {@linkplain InnerFilters inner filters} that the caller can make fail, and
   * those of the filters whose rows only other conditions allow.
   */
  final Map<Expr, List<Expr>> failing = new HashMap<>();

  /**
   * The filters that {@linkplain InnerFilters#unlessFailed stand back} for those of their clause.
   */
  final Set<Expr> standingBack = new HashSet<>();

  private final Checker checker;
  private final Origins origins;
  private final WilfulErrors errors;
  private final Function<Clause.Match, Set<Variable>> deadEnds;

  private final List<Trial> trials = new ArrayList<>();
  private Set<Variable> exposed = new HashSet<>();

  /** Those that an error inside a permission has exposed. */
  private final Set<Variable> exposedInPermission = new HashSet<>();

  private boolean isInPermission;

  /** The rows that have themselves met a caller's value. A policy for those ends an objection. */
  private final Set<Variable> tried = new HashSet<>();

  /** The vertices that a claim names, and what is computed from them alone. */
  private final Set<Variable> users = new HashSet<>();

  /** The booleans that are computed as a {@linkplain #testsForSeal test for a seal} is. */
  private final Set<Variable> verdicts = new HashSet<>();

  private final Set<Expr> testedClaims = new HashSet<>();

  /** Lists of the variables that make up one hop or one value. They have no user. */
  private final List<Expr> ways = new ArrayList<>();

  /** Those of the values alone. */
  private final List<Expr> derivations = new ArrayList<>();

  /** {@code deadEnds} gives the vertices of a pattern that no other clause mentions. */
  TellingErrors(Checker checker, Origins origins, Function<Clause.Match, Set<Variable>> deadEnds) {
    this.checker = checker;
    this.origins = origins;
    this.deadEnds = deadEnds;
    errors = new WilfulErrors(origins, checker.typing);
  }

  @Override
  Clause clause(Clause clause) {
    Clause.Match tests = asMatch(clause);
    if (tests != null) {
      check(tests);
      return clause;
    }
    switch (clause) {
      case Clause.Let let -> let.bindings().forEach(each -> bind(each.variable(), each.value()));
      case Clause.Unwind unwind -> bind(unwind.element(), unwind.list());
      case Clause.Aggregate total -> total.aggregations().forEach(this::collect);
      case Clause.Union(_, var branches, var columns) -> {
        for (Block branch : branches) {
          aside(branch);
          for (int i = 0; i < columns.size(); i++) {
            derive(columns.get(i), branch.columns().get(i));
          }
        }
      }
      case Clause.Apply apply when alwaysGivesRow(apply.body()) -> aside(apply.body());
      default -> super.clause(clause);
    }
    return clause;
  }

  private static boolean alwaysGivesRow(Block body) {
    return body.clauses().stream()
        .anyMatch(each -> each instanceof Clause.Aggregate total && total.keys().isEmpty());
  }

  /** Its permissions hide no outer row. */
  @Override
  Block aside(Block body) {
    Set<Variable> outer = exposed;
    exposed = new HashSet<>();
    block(body);
    exposed.addAll(outer);
    return body;
  }

  /** A write takes effect for all rows so far, so no later clause is a permission for them. */
  @Override
  Write write(Write write) {
    super.write(write);
    exposed.clear();
    return write;
  }

  @Override
  Expr value(Expr value) {
    trials.addAll(trialsIn(value));
    withSubqueries(value);
    errors.causesIn(value).forEach(this::expose);
    return value;
  }

  private void bind(Variable variable, Expr value) {
    derive(variable, value(value));
    if (checker.typing.of(variable).isAmong(Types.BOOLEAN) && testsForSeal(value)) {
      verdicts.add(variable);
    }
  }

  /** A condition on any other total is no permission for the rows that went into it. */
  private void collect(Aggregation total) {
    if (total.argument() != null && total.kind() == Aggregation.Kind.COLLECT) {
      derive(total.result(), total.argument());
    }
  }

  private void derive(Variable variable, Expr from) {
    List<Expr> parts = new ArrayList<>(rowsIn(from));
    if (parts.isEmpty() && readsUser(from)) {
      users.add(variable);
    } else {
      parts.add(variable);
      derivations.add(new Expr.ListOf(parts));
      ways.add(derivations.getLast());
    }
  }

  private void check(Clause.Match match) {
    List<Expr> claims = match.conditions().stream().filter(origins::readsClaim).toList();
    claims.stream()
        .filter(each -> !origins.isSteered(each))
        .flatMap(each -> Stream.ofNullable(Origins.namedBy(each)))
        .forEach(users::add);
    Set<Variable> rows = joined(exposed, derivations);
    if (!rows.isEmpty() && mayHide(match, rows)) {
      checker.objections.noteErrorBeforePermission(first(exposed));
    }
    claims.stream()
        .flatMap(Parts::of)
        .filter(checker.parameters::isClaim)
        .forEach(testedClaims::add);

    List<Expr> tests = new ArrayList<>(match.conditions());
    for (Hop hop : match.hops()) {
      ways.add(new Expr.ListOf(withSteps(hop)));
      if (hop.search() != null) {
        tests.addAll(hop.search().expressions());
      }
    }
    int earlier = trials.size();
    tests.forEach(each -> trials.addAll(trialsIn(each)));
    List<Trial> witnesses = new ArrayList<>(trials);
    witnesses
        .subList(earlier, witnesses.size())
        .removeIf(each -> standingBack.contains(each.whole));
    tests.stream().filter(failing::containsKey).forEach(each -> checkAlternatives(each, witnesses));
    for (Expr test : tests) {
      boolean outer = isInPermission;
      isInPermission |= origins.readsClaim(test) || failing.containsKey(test);
      withSubqueries(test);
      if (!origins.readsClaim(test) || failing.containsKey(test)) {
        errors.causesInCondition(test).forEach(this::expose);
      }
      isInPermission = outer;
    }
  }

  /** The variables of a hop other than users, with those through which a search sees its steps. */
  private List<Expr> withSteps(Hop hop) {
    List<Expr> all = new ArrayList<>(hop.variables());
    if (hop.search() != null) {
      all.addAll(hop.search().roles().keySet());
    }
    all.removeAll(users);
    return all;
  }

  /** A test in an OR with a claim may be a second way to be allowed, as a secret code is. */
  private void checkAlternatives(Expr permission, List<Trial> witnesses) {
    // Only a row with a null passes no bound, and arithmetic on that doesn't fail.
    List<Expr> causes =
        failing.getOrDefault(permission, List.of()).stream()
            .flatMap(each -> errors.causesInCondition(each).stream())
            .filter(cause -> !(isOpen(permission) && errors.dependsOnRow(cause)))
            .toList();
    for (Trial trial : witnesses) {
      // A row that passes one of the alternatives is visible.
      boolean isAlternative =
          trial.whole.equals(permission)
              && Forms.alternatives(permission).anyMatch(trial.test::equals);
      if (!isAlternative
          && !trial.causes.containsAll(causes)
          && !Collections.disjoint(joined(trial.rows, ways), rowsIn(permission))) {
        checker.objections.noteErrorInPermission(first(trial.rows));
      }
    }
  }

  private void expose(Expr cause) {
    Set<Variable> rows =
        new HashSet<>(errors.dependsOnRow(cause) ? guardedRowsOf(cause) : Set.of());
    trials.stream()
        .filter(trial -> !trial.causes.contains(cause))
        .forEach(trial -> rows.addAll(trial.rows));
    exposed.addAll(rows);
    if (isInPermission) {
      exposedInPermission.addAll(rows);
    }
  }

  private List<Trial> trialsIn(Expr whole) {
    Origins.forEachLoop(whole, this::derive);
    return testsIn(whole)
        .filter(origins::searches)
        .map(test -> new Trial(whole, test, guardedRowsOf(test), errors.causesInCondition(test)))
        .filter(trial -> !trial.rows.isEmpty())
        .toList();
  }

  private static Stream<Expr> testsIn(Expr expr) {
    return switch (expr) {
      case Expr.Quantified loop when loop.test() instanceof Expr.And -> testsIn(loop.test());
      case Expr.And _, Expr.Or _, Expr.Unary _, Expr.Case _, Expr.MapOf _ ->
          expr.children().stream().flatMap(TellingErrors::testsIn);
      default -> Stream.of(expr);
    };
  }

  /**
   * Whether a clause has a permission for some rows of earlier clauses. A subquery that reads no
   * claim is far more often a filter, so it counts only after an error inside a permission.
   */
  private boolean mayHide(Clause.Match match, Set<Variable> rows) {
    List<Expr> tests = match.conditions().stream().filter(each -> !isOpen(each)).toList();
    List<Expr> permissions = tests.stream().filter(this::testsUser).toList();
    Set<Expr> reached = Reach.around(rows, match.hops(), List.of());
    Set<Variable> sealable = joined(exposedInPermission, derivations);
    return tests.stream()
            .filter(each ->
                testsUser(each)
                    || (testsForSeal(each) && !Collections.disjoint(rowsIn(each), sealable)))
            .anyMatch(each -> !Collections.disjoint(rowsIn(each), rows))
        || permissions.stream()
            .filter(this::readsNewClaim)
            .anyMatch(each -> !Collections.disjoint(origins.storedIn(each), reached))
        || match.hops().stream()
            .map(Hop::variables)
            .anyMatch(
                each -> !Collections.disjoint(each, users) && !Collections.disjoint(each, rows))
        || onlyAsksForUser(match, permissions, rows);
  }

  /** Whether a clause is about the user, adds nothing to the rows, and reads no others. */
  private boolean onlyAsksForUser(Clause.Match match, List<Expr> permissions, Set<Variable> rows) {
    List<Variable> vertices = match.nodes().stream().map(PatternVertex::variable).toList();
    Set<Variable> others = new HashSet<>(vertices);
    permissions.forEach(each -> others.addAll(rowsIn(each)));
    others.removeAll(rows);
    others.removeAll(deadEnds.apply(match));
    match.hops().forEach(hop -> others.remove(hop.edge()));
    match.nodes().stream()
        .filter(node -> node.bound() && users.contains(node.variable()))
        .forEach(node -> others.remove(node.variable()));
    return others.isEmpty()
        && (!Collections.disjoint(vertices, users)
            || permissions.stream()
                .anyMatch(each -> match.hops().isEmpty() || readsNewClaim(each)));
  }

  private boolean testsUser(Expr condition) {
    boolean leavesOutUser =
        condition instanceof Expr.Binary(var operator, Variable _, Variable _)
            && operator == BinaryOperator.NOT_EQUAL;
    return origins.readsClaim(condition)
        || (readsUser(condition) && !origins.mayBeFilter(condition) && !leavesOutUser);
  }

  private boolean readsUser(Expr expr) {
    return !Collections.disjoint(Parts.freeVariables(expr), users);
  }

  /** A claim that was tested before is that of a row beside the others, such as their truck. */
  private boolean readsNewClaim(Expr condition) {
    return Parts.of(condition)
        .anyMatch(part -> checker.parameters.isClaim(part) && !testedClaims.contains(part));
  }

  /** Whether it is a subquery with no parameter on one row. One on two rows joins them. */
  private boolean testsForSeal(Expr test) {
    return (origins.isFixedSubquery(test) && rowsIn(test).size() == 1)
        || !Collections.disjoint(Parts.freeVariables(test), verdicts);
  }

  /** Whether the caller gives a bound or a switch, and so can let rows pass at will. */
  private boolean isOpen(Expr condition) {
    return Forms.alternatives(condition)
        .anyMatch(each ->
            isSwitch(each)
                || (Forms.isBound(each) && each.children().stream().anyMatch(this::isFree)));
  }

  private boolean isSwitch(Expr test) {
    return test instanceof Expr.Unary(_, var operand)
        ? isSwitch(operand)
        : checker.parameters.isGiven(test);
  }

  /** Whether the caller chooses a value, or an operand of the arithmetic that gives it. */
  private boolean isFree(Expr value) {
    return switch (value) {
      case Expr.Binary sum when Forms.isArithmetic(sum) ->
          isFree(sum.left()) || isFree(sum.right());
      case Expr.Property property -> isFree(property.subject());
      case Expr.Parameter _, Variable _ -> origins.isSteered(value);
      default -> false;
    };
  }

  private Set<Variable> rowsIn(Expr expr) {
    Set<Variable> rows = origins.storedIn(expr);
    rows.removeAll(users);
    return rows;
  }

  /** What an expression reads under a written permission, with all that is joined to that. */
  private Set<Variable> guardedRowsOf(Expr expr) {
    Set<Variable> rows = rowsIn(expr);
    rows.removeIf(each -> !origins.isUndeclared(each));
    Set<Variable> all = joined(rows, ways);
    if (Collections.disjoint(all, origins.accepted)) {
      return Set.of();
    }
    if (origins.isSteered(expr)) {
      tried.addAll(rows);
    }
    return all;
  }

  private static Set<Variable> joined(Set<Variable> rows, List<Expr> joins) {
    Set<Variable> all = new HashSet<>();
    Reach.around(rows, List.of(), joins).forEach(each -> all.add((Variable) each));
    return all;
  }

  private Variable first(Collection<Variable> rows) {
    return Collections.min(
        rows,
        Comparator.comparing((Variable each) -> !tried.contains(each))
            .thenComparing(Variable::isUnnamed)
            .thenComparingInt(Variable::slot));
  }
}
