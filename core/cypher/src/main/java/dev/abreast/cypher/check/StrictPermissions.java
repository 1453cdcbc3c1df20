package dev.abreast.cypher.check;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.Search;
import dev.abreast.cypher.value.Handling;
import dev.abreast.cypher.value.Quantifier;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Rewrites a query for whoever relies on its having no row. A written permission that fails then
 * {@linkplain Handling#REFUSES refuses}, since its row may be the very one that is looked for.
 *
 * <p>That refusal is an error like any other, so it counts alike in every plan: for a whole match
 * that the clause's other conditions accept. It must not tell whether a hidden row passes a filter,
 * so the conditions that wait for such a permission move to a clause of their own.
 */
final class StrictPermissions extends Traversal {
  /** The least stage of the current clause and its subqueries. */
  private int firstStage = Integer.MAX_VALUE;

  private final ClaimGates gates;

  private final Typing typing;
  private final Parameters parameters;

  StrictPermissions(Typing typing, Parameters parameters) {
    this.typing = typing;
    this.parameters = parameters;
    gates = new ClaimGates(typing);
  }

  Block query(Block query) {
    return gates.putFirst(block(query));
  }

  @Override
  List<Clause> clauses(List<Clause> clauses) {
    List<Clause> all = new ArrayList<>();
    for (Clause written : clauses) {
      int outer = firstStage;
      firstStage = written.stage();
      Clause clause = clause(written);
      Clause.Match tests = asMatch(clause);
      if (tests == null) {
        all.add(clause);
      } else {
        Clause.Match rest = gates.putBefore(tests, firstStage, all);
        all.addAll(inSteps(refusing(rest), requireNonNull(asMatch(written)).conditions()));
      }
      firstStage = Math.min(outer, firstStage);
    }
    return List.copyOf(all);
  }

  @Override
  Expr value(Expr value) {
    Expr next = withSubqueries(value);
    return next instanceof Expr.Handled(var test, var handling) && handling == Handling.REJECTS
        ? refusing(test)
        : next;
  }

  private static Clause.Match refusing(Clause.Match match) {
    Barrier barrier = match.barrier();
    List<Expr> written = new ArrayList<>(barrier.permissions());
    written.removeAll(barrier.policies());
    // An index serves only a bare comparison. The error of that copy loses to the refusal.
    List<Expr> sought =
        written.stream()
            .filter(each -> each instanceof Expr.Binary && !Forms.isCostly(each))
            .filter(each -> barrier.rank(each) == 0 || Origins.namedBy(each) != null)
            .toList();
    Clause.Match next =
        match
            .with(barrier.withPermissions(barrier.policies()))
            .mapConditions(each -> written.contains(each) ? refusing(each) : each);
    return next.with(next.barrier().withFirst(sought))
        .with(
            next.nodes(),
            next.hops().stream().map(StrictPermissions::withFiltersBehind).toList(),
            Stream.concat(next.conditions().stream(), sought.stream()).toList());
  }

  private static Expr refusing(Expr permission) {
    return permission instanceof Expr.Quantified(var kind, var step, var chain, var test)
            && kind == Quantifier.EACH
        ? new Expr.Quantified(kind, step, chain, refusing(test))
        : new Expr.Handled(permission, Handling.REFUSES);
  }

  private static boolean refuses(Expr condition) {
    return condition instanceof Expr.Quantified steps
        ? refuses(steps.test())
        : condition instanceof Expr.Handled test && test.handling() == Handling.REFUSES;
  }

  /** The tests of a search's step are in order. Those after a permission run only if it holds. */
  private static Hop withFiltersBehind(Hop hop) {
    Search search = hop.search();
    if (search == null) {
      return hop;
    }
    List<Expr> tests = new ArrayList<>();
    for (Expr test : search.tests().reversed()) {
      if (refuses(test) && !tests.isEmpty()) {
        var branch = new Expr.When(test, new Expr.And(tests.stream().map(Forms::orFalse).toList()));
        tests.clear();
        tests.add(new Expr.Case(null, List.of(branch), new Expr.Literal(false)));
      } else {
        tests.addFirst(test);
      }
    }
    return hop.with(search.with(search.roles(), List.copyOf(tests), search.cost()));
  }

  /**
   * Ends a clause after each rank that may refuse. An id is no secret, so it still finds rows. A
   * row goes on after its error, so the {@code lenient} form of each permission then rejects it.
   */
  private List<Clause> inSteps(Clause.Match match, List<Expr> lenient) {
    Barrier barrier = match.barrier();
    List<Expr> conditions = match.conditions();
    List<Expr> gates = conditions.stream().filter(each -> isGate(each, match)).toList();
    NavigableSet<Integer> ends = new TreeSet<>();
    conditions.stream()
        .filter(each -> refuses(each) && !gates.contains(each))
        .forEach(each -> ends.add(barrier.rank(each)));
    boolean searchRefuses =
        match.hops().stream()
            .flatMap(hop -> Stream.ofNullable(hop.search()))
            .flatMap(search -> search.tests().stream().flatMap(Parts::of))
            .anyMatch(StrictPermissions::refuses);
    if (searchRefuses && conditions.stream().anyMatch(each -> waitsForSearch(each, match))) {
      ends.add(Barrier.LAST - 1);
    }
    ToIntFunction<Expr> stepOf =
        each -> {
          boolean isOfId = Origins.namedBy(each) != null || Forms.readsOnlyIds(each);
          int rank =
              searchRefuses && waitsForSearch(each, match)
                  ? Barrier.LAST
                  : Math.min(barrier.rank(each), searchRefuses ? Barrier.LAST - 1 : Barrier.LAST);
          return gates.contains(each) ? -1 : isOfId ? 0 : ends.headSet(rank).size();
        };
    List<Clause> all = new ArrayList<>();
    List<Expr> putOff = new ArrayList<>();
    for (int i = -1; i <= ends.size(); i++) {
      int step = i;
      List<Expr> own = conditions.stream().filter(each -> stepOf.applyAsInt(each) == step).toList();
      List<Expr> tests = new ArrayList<>();
      List<Expr> rejecting = new ArrayList<>();
      for (Expr test : own) {
        int index = conditions.indexOf(test);
        boolean isEarly =
            step < ends.size() && index < lenient.size() && mayFailAsFilter(test, barrier);
        tests.add(isEarly ? withoutFilterErrors(test) : test);
        if (refuses(test)) {
          rejecting.add(new Expr.Tentative(lenient.get(index), new Expr.Literal(isEarly)));
        }
        if (isEarly) {
          putOff.add(lenient.get(index));
        }
      }
      Barrier order = barrier.keeping(own).following(own, tests);
      if (step == ends.size()) {
        tests.addAll(0, putOff);
        order = order.withFirst(putOff);
      }
      // A view shows the error of the least stage, and a commit that of the first clause to fail.
      int stage = step < ends.size() ? firstStage : match.stage();
      if (step == 0) {
        var head = new Clause.Match(stage, match.nodes(), match.hops(), List.copyOf(tests));
        all.add(asClause(head.with(order)));
      } else if (!tests.isEmpty()) {
        all.add(new Clause.Filter(stage, List.copyOf(tests), order));
      }
      if (!rejecting.isEmpty()) {
        all.add(
            new Clause.Filter(stage, rejecting, barrier.keeping(List.of()).withFirst(rejecting)));
      }
    }
    return all;
  }

  /**
   * Whether a condition has errors that count only for a row which all the others accept. Before
   * the last step it lets such a row pass, and the last step tests it again.
   */
  private boolean mayFailAsFilter(Expr condition, Barrier barrier) {
    if (condition instanceof Expr.Handled) {
      return refuses(condition) && InnerFilters.hasMarks(condition);
    }
    return typing.mayFail(condition)
        && !barrier.permissions().contains(condition)
        && Origins.namedBy(condition) == null
        && !Forms.readsOnlyIds(condition)
        && Parts.of(condition).noneMatch(Expr.Handled.class::isInstance);
  }

  private static Expr withoutFilterErrors(Expr condition) {
    return condition instanceof Expr.Handled(var permission, _)
        ? new Expr.Handled(permission, Handling.REFUSES_EARLY)
        : new Expr.Tentative(condition, new Expr.Literal(true));
  }

  /**
   * Whether a condition may try the caller's value on a vertex that only a search's permission
   * protects. One on a vertex with a permission of its own may still find the search's start.
   */
  private boolean waitsForSearch(Expr condition, Clause.Match match) {
    Barrier barrier = match.barrier();
    Set<Expr.Variable> reads = Parts.freeVariables(condition);
    boolean isSteered = Parts.of(condition).anyMatch(parameters::isGiven) || reads.size() > 1;
    boolean hasOwn =
        barrier.first().stream()
            .filter(each -> !Forms.isFlag(each) && !refuses(each))
            .anyMatch(each -> Parts.freeVariables(each).containsAll(reads));
    return barrier.hidesAny()
        ? barrier.rank(condition) == Barrier.LAST && !hasOwn
        : isSteered && !refuses(condition);
  }

  /** A permission that reads no row goes before the pattern, which can then use any index. */
  private static boolean isGate(Expr condition, Clause.Match match) {
    return refuses(condition)
        && !match.nodes().isEmpty()
        && Parts.freeVariables(condition).isEmpty();
  }
}
