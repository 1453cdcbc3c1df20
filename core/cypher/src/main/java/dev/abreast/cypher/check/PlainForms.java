package dev.abreast.cypher.check;

import dev.abreast.cypher.Policies;
import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.Reach;
import dev.abreast.cypher.ast.Search;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gives a {@link Barrier} to each clause that has a permission written into it. That permission is
 * every condition that reads a claim or joins a row to the user, with the hops that lead to those.
 *
 * <p>A caller who gives no value has nothing to search with. So a read without parameters hides
 * nothing from its planner, except where a stored value may steer its work.
 */
final class PlainForms extends Traversal {
  private final Checker checker;
  private final Policies policies;
  private final boolean isStrict;
  private final Origins origins;
  private final Objections objections;

  /** How often the whole statement mentions each variable and parameter. */
  private final Map<Expr, Integer> mentions = new HashMap<>();

  /** All hops so far, and lists of the variables that make up one value. */
  private final List<Hop> hops = new ArrayList<>();

  private final List<Expr> derivations = new ArrayList<>();

  /** The variables that the caller names by their ids. */
  private final Set<Variable> picked = new HashSet<>();

  /** Those that this block has {@linkplain Origins#probes probed}. */
  private Set<Variable> probed = new HashSet<>();

  private boolean isSteered;

  /** How many conditions are around the current clause. */
  private int depth;

  /** {@code isStrict} says whether a permission that fails is an error. */
  PlainForms(Checker checker, Policies policies, boolean isStrict) {
    this.checker = checker;
    this.policies = policies;
    this.isStrict = isStrict;
    this.origins = new Origins(checker.parameters);
    this.objections = checker.objections;
  }

  Block protect(Block shape, List<WritingQuery.Step> writes) {
    count(Parts.of(shape), mentions);
    var counter =
        new Traversal() {
          @Override
          Expr value(Expr value) {
            count(Parts.of(value), mentions);
            return value;
          }
        };
    writes.forEach(step -> counter.write(step.write()));
    isSteered =
        checker.isOfCommit || mentions.keySet().stream().anyMatch(checker.parameters::isGiven);
    return statement(shape, writes);
  }

  private static void count(Stream<Expr> parts, Map<Expr, Integer> counts) {
    parts
        .filter(part -> part instanceof Variable || part instanceof Expr.Parameter)
        .forEach(part -> counts.merge(part, 1, Integer::sum));
  }

  @Override
  Clause clause(Clause clause) {
    if (clause instanceof Clause.Filter filter) {
      var tested =
          match(new Clause.Match(filter.stage(), List.of(), List.of(), filter.conditions()));
      return new Clause.Filter(filter.stage(), tested.conditions(), tested.barrier());
    }
    Clause next = super.clause(clause);
    switch (next) {
      case Clause.Let let -> let.bindings().forEach(each -> derive(each.variable(), each.value()));
      case Clause.Unwind unwind -> derive(unwind.element(), unwind.list());
      case Clause.Aggregate total -> total.aggregations().forEach(this::derive);
      case Clause.Union(_, var branches, var columns) -> {
        for (int i = 0; i < columns.size(); i++) {
          List<Expr> sources = new ArrayList<>();
          for (Block branch : branches) {
            sources.add(branch.columns().get(i));
          }
          derive(columns.get(i), new Expr.ListOf(sources));
        }
      }
      default -> {}
    }
    return next;
  }

  private void derive(Variable variable, Expr from) {
    origins.derive(variable, from);
    derivations.add(
        new Expr.ListOf(concat(List.of(variable), List.copyOf(origins.storedIn(from)))));
  }

  /** A condition on a total is no permission for the rows that went into it. */
  private void derive(Aggregation total) {
    if (total.argument() != null && total.kind() == Aggregation.Kind.COLLECT) {
      derive(total.result(), total.argument());
    } else if (total.argument() != null) {
      origins.derive(total.result(), total.argument());
    }
  }

  /** Its permissions accept no outer row, since that goes on without them. */
  @Override
  Block aside(Block body) {
    Set<Variable> outerProbed = probed;
    Set<Variable> doubtful = doubtful();
    int outerHops = hops.size();
    int outerDerivations = derivations.size();
    probed = new HashSet<>();
    Block next = block(body);
    hops.subList(outerHops, hops.size()).clear();
    derivations.subList(outerDerivations, derivations.size()).clear();
    probed = outerProbed;
    origins.accepted.removeAll(doubtful);
    return next;
  }

  private Set<Variable> doubtful() {
    Set<Variable> doubtful = new HashSet<>(origins.stored);
    doubtful.removeAll(origins.accepted);
    return doubtful;
  }

  @Override
  Expr value(Expr value) {
    origins.deriveWithin(value);
    objections.checkValue(value, origins);
    noteProbe(value);
    return withSubqueries(value);
  }

  private void noteProbe(Expr expr) {
    if (origins.probes(expr)) {
      probed.addAll(origins.storedIn(expr));
    }
  }

  /** Only a caller's value within a condition needs a barrier there. */
  @Override
  Expr condition(Expr condition) {
    boolean outer = isSteered;
    isSteered = origins.isSteered(condition);
    depth++;
    Expr next = withSubqueries(condition);
    depth--;
    isSteered = outer;
    return next;
  }

  private Expr permission(Expr condition) {
    objections.checkPermission(condition, origins);
    return condition(withBoundsLast(condition));
  }

  /** Under nothing but AND and OR, a test of the claims may as well give false for null. */
  private Expr withBoundsLast(Expr part) {
    if (!(part instanceof Expr.And || part instanceof Expr.Or)) {
      return part;
    }
    Expr next = part.mapOperands(this::withBoundsLast);
    List<Expr> bounds =
        filter(next.children(), this::comparesElements).stream()
            .sorted(Comparator.comparing(each -> !isEquality(each)))
            .toList();
    if (next instanceof Expr.Or || bounds.isEmpty()) {
      return next;
    }
    List<Expr> first = new ArrayList<>(next.children());
    first.removeAll(bounds);
    first.replaceAll(each ->
        origins.readsClaim(each) && !(each instanceof Expr.Exists)
            ? new Expr.Coalesce(List.of(each, new Expr.Literal(false)))
            : each);
    return new Expr.And(concat(first, bounds));
  }

  /** The caller may have stored one side of such a condition, as in a saved search. */
  private boolean comparesElements(Expr condition) {
    return !origins.readsClaim(condition) && Parts.of(condition).anyMatch(Forms::comparesVariables);
  }

  private static boolean isEquality(Expr condition) {
    return condition instanceof Expr.Binary test && test.operator() == BinaryOperator.EQUAL;
  }

  @Override
  Clause.Match match(Clause.Match match) {
    noteElements(match);
    Set<Variable> anchors = new HashSet<>();
    List<Expr> permissions = permissionsOf(match, anchors);
    Set<Variable> admitted = doubtful();
    admitted.retainAll(joinedTo(anchors, hops, derivations));
    Barrier barrier =
        (permissions.isEmpty() && admitted.isEmpty())
            ? Barrier.NONE
            : barrier(match, permissions, anchors);
    List<Expr> written = match.conditions();
    List<Expr> conditions = new ArrayList<>(written);
    conditions.replaceAll(each -> permissions.contains(each) ? permission(each) : each);
    admitted.stream().filter(probed::contains).forEach(objections::noteLatePermission);
    origins.accepted.addAll(admitted);
    for (int i = 0; i < written.size(); i++) {
      if (!permissions.contains(written.get(i))) {
        noteProbe(written.get(i));
        conditions.set(i, condition(written.get(i)));
      }
    }
    return new Clause.Match(
            match.stage(),
            match.nodes(),
            match.hops().stream().map(this::withPermissionFirst).toList(),
            List.copyOf(conditions))
        .with(barrier.following(written, conditions));
  }

  private void noteElements(Clause.Match match) {
    for (PatternVertex node : match.nodes()) {
      if (!node.bound()) {
        origins.find(
            node.variable(), node.label() != null && policies.labels().containsKey(node.label()));
      }
    }
    for (Hop hop : match.hops()) {
      boolean hasPolicy =
          !hop.types().isEmpty() && policies.types().keySet().containsAll(hop.types());
      if (!hop.bound()) {
        origins.find(hop.edge(), hasPolicy);
      }
      if (hop.search() != null) {
        hop.search()
            .roles()
            .forEach((part, role) -> origins.find(part, hasPolicy && role == Search.Role.EDGE));
      }
    }
    hops.addAll(match.hops());
    for (Expr condition : match.conditions()) {
      origins.deriveWithin(condition);
      Variable named = Origins.namedBy(condition);
      if (named != null && origins.isSteered(condition)) {
        picked.add(named);
      }
    }
  }

  /**
   * Also adds the variables that those read to the anchors, and the accepted ones of the pattern.
   */
  private List<Expr> permissionsOf(Clause.Match match, Set<Variable> anchors) {
    match.nodes().forEach(node -> anchors.add(node.variable()));
    match.hops().forEach(hop -> anchors.add(hop.edge()));
    match.conditions().forEach(each -> anchors.addAll(origins.storedIn(each)));
    anchors.retainAll(origins.accepted);
    List<Expr> permissions = new ArrayList<>();
    List<Expr> found = filter(match.conditions(), origins::readsClaim);
    do {
      permissions.addAll(found);
      found.forEach(each -> anchors.addAll(origins.storedIn(each)));
      Set<Expr> joined = joinedTo(anchors, match.hops(), List.of());
      found =
          filter(
              match.conditions(),
              each -> {
                Set<Variable> reads = origins.storedIn(each);
                return !joined.containsAll(reads) && !Collections.disjoint(joined, reads);
              });
    } while (!found.isEmpty());
    return permissions;
  }

  private static Set<Expr> joinedTo(Set<Variable> anchors, List<Hop> hops, List<Expr> others) {
    Set<Expr> joined = new HashSet<>(anchors);
    if (!anchors.isEmpty()) {
      joined.addAll(Reach.from(anchors::contains, hops, others));
    }
    return joined;
  }

  private Barrier barrier(Clause.Match match, List<Expr> permissions, Set<Variable> anchors) {
    List<Expr> others = filter(match.conditions(), each -> !permissions.contains(each));
    List<Expr> filters = filter(others, origins::isSteered);
    // Inside another condition, as in NOT EXISTS, to reject a row may be to accept the outer one.
    // So the error is left to that condition, unless it would tell what a filter has found.
    Predicate<Expr> rejects =
        each -> !isStrict && (depth == 0 || !filters.isEmpty()) && checker.typing.mayFail(each);
    List<Expr> costly = filter(permissions, Forms::isCostly);
    List<Expr> early = filter(match.conditions(), each -> mayOvertake(each, costly));
    if (!isSteered
        && early.isEmpty()
        && others.stream().flatMap(Parts::of).noneMatch(Forms::loopsOverData)) {
      return Barrier.rejecting(filter(permissions, rejects));
    }
    Set<Variable> filtered = new HashSet<>();
    concat(filters, filter(others, Forms::isCostly))
        .forEach(each -> filtered.addAll(origins.storedIn(each)));
    Set<Variable> hidden = doubtful();
    if (anchors.size() > 1) {
      // An earlier clause may have done no more than compare a row with the user.
      hidden.addAll(anchors);
      origins.stored.stream()
          .filter(each -> checker.typing.of(each).isAmong(Types.PATH.or(Types.LIST)))
          .forEach(hidden::add);
    }
    Map<Variable, Set<Variable>> witnesses =
        Witnesses.of(
            hidden, withDeadEnds(anchors, match, filtered), match.hops(), permissions, filtered);
    List<Expr> fixed = filter(others, each -> !filters.contains(each) && !Forms.isCostly(each));
    List<Expr> bounds = filter(early, each -> !isEquality(each) && !Forms.isCostly(each));
    List<Expr> pure = filter(permissions, each -> !origins.probes(each) && !bounds.contains(each));
    List<Expr> inTurn = inTurn(pure);
    List<Expr> first =
        concat(
            pure.isEmpty() ? permissions : filter(pure, each -> !inTurn.contains(each)),
            filter(fixed, this::thinsRows));
    List<Expr> onTheWay =
        filter(
            fixed,
            each -> origins.storedIn(each).size() > 1 || leadsToAny(each, filtered, witnesses));
    Set<Variable> searched = new HashSet<>();
    filter(filters, each -> Origins.namedBy(each) == null)
        .forEach(each -> searched.addAll(origins.storedIn(each)));
    // That error must not depend on what a filter or an index leaves.
    boolean failsAtOnce = isStrict && permissions.stream().anyMatch(checker.typing::mayFail);
    return new Barrier(
        filter(
            concat(permissions, filter(fixed, each -> leadsToAny(each, searched, witnesses))),
            rejects),
        List.of(),
        first,
        inTurn,
        filter(concat(permissions, onTheWay), each -> !first.contains(each)),
        witnesses,
        failsAtOnce ? hidden : Set.of(),
        failsAtOnce);
  }

  /** Whether it is a comparison that, with no barrier, may go before a costly permission. */
  private boolean mayOvertake(Expr condition, List<Expr> costly) {
    if (!comparesElements(condition)) {
      return false;
    }
    Set<Variable> reads = origins.storedIn(condition);
    return costly.stream()
        .filter(each -> !each.equals(condition))
        .anyMatch(each -> !Collections.disjoint(origins.storedIn(each), reads));
  }

  /**
   * The comparisons among some permissions, which are listed from the claims outwards. Each may be
   * a filter on the rows that those before it have accepted. A costly one that has no other to wait
   * for stays first, so that it can find the rows.
   */
  private List<Expr> inTurn(List<Expr> permissions) {
    List<Expr> line = filter(permissions, each -> comparesElements(each) || Forms.isCostly(each));
    return line.stream()
        .skip(!line.isEmpty() && Forms.isCostly(line.getFirst()) ? 1 : 0)
        .filter(this::comparesElements)
        .toList();
  }

  /**
   * A flag on many rows goes first, or a wide permission would run for them all. The work then
   * tells how many have it.
   */
  private boolean thinsRows(Expr condition) {
    return Forms.isFlag(condition) && Collections.disjoint(Parts.freeVariables(condition), picked);
  }

  /**
   * A vertex that is neither filtered nor used later, such as the user's role, only rejects rows.
   */
  private Set<Variable> withDeadEnds(
      Set<Variable> anchors, Clause.Match match, Set<Variable> filtered) {
    Map<Expr, Integer> own = new HashMap<>();
    count(Parts.of(List.of(match)), own);
    Set<Variable> all = new HashSet<>();
    for (PatternVertex node : match.nodes()) {
      Variable vertex = node.variable();
      if (own.getOrDefault(vertex, 0) >= mentions.getOrDefault(vertex, 0)) {
        all.add(vertex);
      }
    }
    all.removeAll(filtered);
    all.retainAll(joinedTo(anchors, match.hops(), List.of()));
    all.addAll(anchors);
    return all;
  }

  /** Whether a condition is about the way from the user to some other variable among the rows. */
  private static boolean leadsToAny(
      Expr condition, Set<Variable> rows, Map<Variable, Set<Variable>> witnesses) {
    Set<Variable> reads = Parts.freeVariables(condition);
    List<Variable> way = new ArrayList<>(rows);
    way.removeAll(reads);
    Set<Variable> seen = new HashSet<>(way);
    for (int i = 0; i < way.size(); i++) {
      witnesses.getOrDefault(way.get(i), Set.of()).stream().filter(seen::add).forEach(way::add);
    }
    return !reads.isEmpty() && seen.containsAll(reads);
  }

  /**
   * A search makes the tests of a step in their order. A permission that fails forbids the step.
   */
  private Hop withPermissionFirst(Hop hop) {
    Search search = hop.search();
    if (search == null) {
      return hop;
    }
    search.tests().forEach(origins::deriveWithin);
    List<Expr> tests = new ArrayList<>();
    for (Expr test : filter(search.tests(), origins::readsClaim)) {
      Expr next = permission(test);
      tests.add(checker.typing.mayFail(next) && !isStrict ? Expr.Tentative.orDoubt(next) : next);
    }
    filter(search.tests(), each -> !origins.readsClaim(each)).stream()
        .sorted((a, b) -> Boolean.compare(origins.isSteered(a), origins.isSteered(b)))
        .forEach(each -> tests.add(condition(each)));
    Expr cost = search.cost() == null ? null : withSubqueries(search.cost());
    return hop.with(
        new Search(search.goal(), search.count(), search.roles(), List.copyOf(tests), cost));
  }

  private static List<Expr> filter(List<Expr> all, Predicate<Expr> isKept) {
    return all.stream().filter(isKept).toList();
  }

  private static List<Expr> concat(List<Expr> some, List<Expr> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }
}
