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
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Handling;
import dev.abreast.cypher.value.Types;
import dev.abreast.model.Definition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a {@link Barrier} to each clause that has a permission written into it. That permission is
 * every condition that reads a claim or joins a row to the user, with the hops that lead to those.
 *
 * <p>A caller who gives no value has nothing to search with. So a read without parameters hides
 * nothing from its planner where a pattern starts from given vertices, unless a stored value or the
 * clock may steer its work.
 */
final class PlainForms extends Traversal {
  private final Checker checker;
  private final Policies policies;

  private final Origins origins;
  private final Objections objections;
  private final PermissionOrder order;
  private final Comparisons comparisons;
  private final TellingErrors tellingErrors;
  private final ParameterGates gates;

  /** How often the whole statement mentions each variable and parameter. */
  private final Map<Expr, Integer> mentions = new HashMap<>();

  /** All hops so far, and lists of the variables that make up one value. */
  private final List<Hop> hops = new ArrayList<>();

  private final List<Expr> derivations = new ArrayList<>();

  /** The variables that the caller names by their ids. */
  private final Set<Variable> picked = new HashSet<>();

  /** Those that the text names by a constant id. A comparison with one is no permission for it. */
  private final Set<Variable> settings = new HashSet<>();

  /** The claims that confine each row by a comparison, outside any condition's subquery. */
  private final Map<Expr, Set<Expr>> confining = new HashMap<>();

  /** Those that this block has {@linkplain Origins#probes probed}. */
  private Set<Variable> probed = new HashSet<>();

  /** The ends of the edges that the statement creates. */
  private final Set<Expr> linked = new HashSet<>();

  private boolean isSteered;

  /** How often the whole query reads the clock. */
  private long clocks;

  /** How many conditions are around the current clause. */
  private int depth;

  /** Whether one of them is a permission. */
  private boolean isInPermission;

  /** Those of that permission, if others have allowed its rows. */
  private @Nullable SubqueryFilters subqueryFilters;

  PlainForms(Checker checker, Policies policies) {
    this.checker = checker;
    this.policies = policies;

    this.origins = new Origins(checker.parameters);
    this.order = new PermissionOrder(origins);
    this.comparisons = new Comparisons(origins, checker);
    this.objections = checker.objections;
    this.tellingErrors = new TellingErrors(checker, origins, this::unused);
    this.gates = new ParameterGates(origins);
  }

  Block protect(Block shape, List<WritingQuery.Step> writes) {
    count(Parts.of(shape), mentions);
    clocks = Forms.clocksAmong(Parts.of(shape));
    var counter =
        new Traversal() {
          @Override
          Expr value(Expr value) {
            count(Parts.of(value), mentions);
            return value;
          }

          @Override
          Write.Element element(Write.Element element) {
            if (element instanceof Write.NewEdge edge) {
              linked.addAll(List.of(edge.from(), edge.to()));
            }
            return super.element(element);
          }
        };
    writes.forEach(step -> counter.write(step.write()));
    isSteered =
        checker.isOfCommit || mentions.keySet().stream().anyMatch(checker.parameters::isGiven);
    List<WritingQuery.Step> asWritten = new ArrayList<>(writes);
    Block protectedShape = statement(shape, writes);
    tellingErrors.statement(shape, asWritten);
    return gates.putFirst(protectedShape, writes);
  }

  private static void count(Stream<Expr> parts, Map<Expr, Integer> counts) {
    parts
        .filter(part -> part instanceof Variable || part instanceof Expr.Parameter)
        .forEach(part -> counts.merge(part, 1, Integer::sum));
  }

  @Override
  List<Clause> clauses(List<Clause> clauses) {
    return gates.inBlock(() -> super.clauses(clauses));
  }

  @Override
  Clause clause(Clause clause) {
    Clause.Match tests = asMatch(clause);
    if (tests != null) {
      return asClause(match(tests));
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
    return withSubqueries(order.ofValue(value));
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

  private Expr permission(Expr condition, @Nullable SubqueryFilters filters) {
    objections.checkPermission(condition, origins);
    boolean outer = isInPermission;
    SubqueryFilters outerFilters = subqueryFilters;
    isInPermission = true;
    subqueryFilters = filters;
    Expr next = condition(order.ofCondition(condition));
    isInPermission = outer;
    subqueryFilters = outerFilters;
    return next;
  }

  private @Nullable SubqueryFilters filtersOf(
      Expr permission, Clause.Match match, List<Expr> permissions) {
    Set<Variable> rows = origins.storedIn(permission);
    rows.removeAll(origins.users);
    if (rows.isEmpty()
        || (isInPermission && subqueryFilters == null)
        || Parts.of(permission)
            .noneMatch(part -> part instanceof Expr.Subquery && origins.readsClaim(part))
        || !allowedBeside(permission, match, permissions, outerRows()).containsAll(rows)) {
      return null;
    }
    Set<Expr> further = new HashSet<>(claimsIn(permission));
    Reach.around(rows, hops, derivations)
        .forEach(each -> further.removeAll(confining.getOrDefault(each, Set.of())));
    boolean mayHide = isInPermission || !further.isEmpty();
    return new SubqueryFilters(rows, mayHide, origins, checker.typing);
  }

  private Set<Variable> outerRows() {
    return subqueryFilters == null ? Set.of() : subqueryFilters.outerRows();
  }

  private void noteConfined(Expr permission) {
    if (Forms.isLookup(permission) && Origins.namedBy(permission) == null) {
      for (Variable row : origins.storedIn(permission)) {
        confining.computeIfAbsent(row, _ -> new HashSet<>()).addAll(claimsIn(permission));
      }
    }
  }

  /**
   * Whether a condition filters rows that the same claims confine as some others, as with a
   * tenant's loads and trucks. It is then no part of the others' permission.
   */
  private boolean filtersPeersOf(Set<Variable> others, Expr condition) {
    Set<Variable> all = origins.storedIn(condition);
    all.addAll(others);
    List<Set<Expr>> claims =
        all.stream().map(each -> confining.getOrDefault(each, Set.of())).distinct().toList();
    return claims.size() == 1 && !claims.getFirst().isEmpty() && !origins.statesFact(condition);
  }

  private List<Expr> claimsIn(Expr expr) {
    return Parts.of(expr).filter(origins::isClaimed).toList();
  }

  /** The variables that are allowed without one of a clause's conditions, given some that are. */
  private Set<Expr> allowedBeside(
      Expr condition, Clause.Match match, List<Expr> permissions, Set<Variable> given) {
    Set<Variable> anchors = new HashSet<>(origins.accepted);
    anchors.addAll(given);
    List<Expr> others = filter(permissions, each -> !each.equals(condition) && allowsRows(each));
    filter(others, origins::readsClaim).forEach(each -> anchors.addAll(origins.storedIn(each)));
    return Reach.around(anchors, match.hops(), others);
  }

  @Override
  Clause.Match match(Clause.Match asWritten) {
    noteElements(asWritten);
    Clause.Match match = comparisons.fuse(asWritten);
    Set<Variable> anchors = new HashSet<>();
    List<Expr> permissions = permissionsOf(match, anchors);
    filter(permissions, _ -> depth == 0).forEach(this::noteConfined);
    Set<Variable> admitted = doubtful();
    admitted.retainAll(Reach.around(anchors, hops, derivations));
    Barrier barrier =
        (permissions.isEmpty()
                && admitted.isEmpty()
                && furtherPermissions(match, anchors).isEmpty())
            ? Barrier.NONE
            : barrier(match, permissions, anchors);
    List<Expr> written = match.conditions();
    List<Expr> conditions = new ArrayList<>(written);
    List<Expr> wilful = new ArrayList<>();
    for (int i = 0; i < written.size(); i++) {
      Expr each = written.get(i);
      if (permissions.contains(each)) {
        SubqueryFilters filters = filtersOf(each, match, permissions);
        conditions.set(
            i,
            filters != null && filters.isAllFilter(each)
                ? new Expr.Handled(permission(each, null), Handling.COUNTS)
                : withFilters(permission(each, filters), each, match, permissions, wilful));
      }
    }
    admitted.stream().filter(probed::contains).forEach(objections::noteLatePermission);
    origins.accepted.addAll(admitted);
    for (int i = 0; i < written.size(); i++) {
      Expr other = written.get(i);
      if (!permissions.contains(other)) {
        noteProbe(other);
        Expr next = condition(other);
        if (isInPermission && origins.searches(other)) {
          next = withFilters(next, other, match, permissions, wilful);
        } else if (!wilful.isEmpty()
            && origins.searches(other)
            && !origins.storedIn(other).isEmpty()
            && !readsChain(other, match)) {
          tellingErrors.standingBack.add(other);
          next = InnerFilters.unlessFailed(next, wilful);
        }
        conditions.set(i, next);
      }
    }
    filter(written, each -> !tellingErrors.standingBack.contains(each)).forEach(gates::note);
    for (int i = 0; i < written.size(); i++) {
      Expr each = written.get(i);
      boolean counts =
          InnerFilters.hasMarks(conditions.get(i))
              || !(isInPermission || permissions.contains(each));
      if (counts && mayHideRows(each)) {
        gates.add(each);
      }
    }
    Clause.Match next =
        new Clause.Match(
                match.stage(),
                match.nodes(),
                match.hops().stream().map(this::withPermissionFirst).toList(),
                List.copyOf(conditions))
            .with(barrier.following(written, conditions));
    if (subqueryFilters != null) {
      next =
          subqueryFilters.mark(
              next,
              permissions.stream().map(each -> conditions.get(written.indexOf(each))).toList(),
              each -> allowedBeside(each, match, permissions, outerRows()));
    }
    return InnerFilters.letThrough(next);
  }

  /** Whether a condition may be what hides a row, as a CASE on the user's vertex may. */
  private boolean mayHideRows(Expr condition) {
    return tellingErrors.failing.containsKey(condition)
        || (!(condition instanceof Expr.Binary) && readsUserVertex(condition));
  }

  /**
   * Marks the {@link InnerFilters} of a condition, on the rows that the others have allowed. If the
   * caller can make one fail at will, it adds the condition to {@code wilful}.
   */
  private Expr withFilters(
      Expr condition, Expr written, Clause.Match match, List<Expr> permissions, List<Expr> wilful) {
    boolean readsClaim = origins.readsClaim(written);
    if (!checker.typing.mayFail(condition)
        || readsChain(written, match)
        || (!readsClaim && !origins.mayBeFilter(written))) {
      return condition;
    }
    var filters = new InnerFilters(origins, checker.typing);
    Set<Expr> allowed = allowedBeside(written, match, permissions, Set.of());
    if (!readsClaim) {
      allowed.addAll(settings);
    }
    Expr marked = filters.mark(condition, allowed);
    boolean hasAlternatives = hasAlternativeOfUser(written) && permissions.contains(written);
    if ((readsClaim || hasAlternatives) && !filters.wilful.isEmpty()) {
      wilful.add(condition);
      tellingErrors.failing.put(
          written, filter(filters.wilful, each -> allowed.containsAll(origins.storedIn(each))));
    }
    return marked;
  }

  /**
   * Whether a permission allows the rows that it doesn't reject. One whose own errors may count
   * doesn't, or two that both fail would allow a row for each other. Nor does one that any row
   * passes if the caller gives a wide enough bound.
   */
  private boolean allowsRows(Expr permission) {
    if (origins.readsClaim(permission)) {
      return !excludes(permission)
          && Forms.alternatives(permission)
              .filter(each -> !origins.readsClaim(each) && !Forms.isFlag(each))
              .noneMatch(each ->
                  checker.typing.mayFail(each) || (Forms.isBound(each) && origins.isSteered(each)));
    }
    return Forms.testsOf(permission).stream()
        .anyMatch(each -> !excludes(each) && !origins.mayBeFilter(each));
  }

  private boolean readsChain(Expr condition, Clause.Match match) {
    Set<Variable> reads = origins.storedIn(condition);
    return match.hops().stream()
        .anyMatch(hop -> hop.length() != null && reads.contains(hop.edge()));
  }

  /** The subqueries that may hide some of the user's rows from the clause's other conditions. */
  private List<Expr> furtherPermissions(Clause.Match match, Set<Variable> anchors) {
    if (match.conditions().stream()
        .noneMatch(each ->
            origins.searches(each)
                || (origins.comparesElements(each) && !origins.isFixedSubquery(each)))) {
      return List.of();
    }
    Set<Expr> rows = Reach.around(anchors, match.hops(), List.of());
    return filter(
        match.conditions(),
        each ->
            origins.isFixedSubquery(each) && !Collections.disjoint(origins.storedIn(each), rows));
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
      } else if (named != null && origins.readsClaim(condition)) {
        origins.users.add(named);
      } else if (named != null
          && condition.children().stream().anyMatch(checker.parameters::isConstant)) {
        settings.add(named);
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
    Set<Variable> allowed = new HashSet<>(anchors);
    filter(found, this::allowsRows).forEach(each -> allowed.addAll(origins.storedIn(each)));
    do {
      permissions.addAll(found);
      found.forEach(each -> anchors.addAll(origins.storedIn(each)));
      found = joining(anchors, match);
    } while (!found.isEmpty());
    // A claim that allows no row by itself doesn't make a filter of what joins it to the user.
    permissions.addAll(
        filter(joining(allowed, match), each -> !permissions.contains(each) && allowsRows(each)));
    permissions.addAll(
        filter(
            match.conditions(),
            each -> !permissions.contains(each) && hasSecondWay(each, anchors)));
    return permissions;
  }

  /** Whether it is like {@code l.owner = user.id OR l.code = toLower($code)}. */
  private boolean hasSecondWay(Expr condition, Set<Variable> anchors) {
    return origins.isSteered(condition)
        && checker.typing.mayFail(condition)
        && anchors.containsAll(origins.storedIn(condition))
        && hasAlternativeOfUser(condition);
  }

  private boolean hasAlternativeOfUser(Expr condition) {
    return condition instanceof Expr.Or
        && Forms.alternatives(condition)
            .anyMatch(each -> !origins.mayBeFilter(each) && readsUserVertex(each));
  }

  private boolean readsUserVertex(Expr expr) {
    return !Collections.disjoint(origins.storedIn(expr), origins.users);
  }

  /** The conditions that compare what hops join to some variables with what they don't. */
  private List<Expr> joining(Set<Variable> anchors, Clause.Match match) {
    Set<Expr> joined = Reach.around(anchors, match.hops(), List.of());
    return filter(
        match.conditions(),
        each -> {
          Set<Variable> reads = origins.storedIn(each);
          return !joined.containsAll(reads) && !Collections.disjoint(joined, reads);
        });
  }

  private Barrier barrier(Clause.Match match, List<Expr> permissions, Set<Variable> anchors) {
    List<Expr> others = filter(match.conditions(), each -> !permissions.contains(each));
    List<Expr> filters = filter(others, origins::isSteered);
    // Inside another condition, as in NOT EXISTS, to reject a row may be to accept the outer one.
    // So the error is left to that condition, unless it would tell what a filter has found.
    Predicate<Expr> rejects =
        each -> (depth == 0 || !filters.isEmpty()) && checker.typing.mayFail(each);
    List<Expr> costly = filter(permissions, Forms::isCostly);
    List<Expr> early = filter(match.conditions(), each -> mayOvertake(each, costly));
    List<Expr> further = filter(furtherPermissions(match, anchors), others::contains);
    if (!isSteered
        && (depth > 0 || Origins.startsFromGiven(match))
        && further.isEmpty()
        && early.isEmpty()
        && !mayTellTimes(match, others)
        && others.stream().flatMap(Parts::of).noneMatch(Forms::loopsOverData)) {
      return Barrier.rejecting(filter(permissions, rejects));
    }
    Set<Variable> filtered = new HashSet<>();
    concat(filters, filter(others, Forms::isCostly))
        .forEach(each -> filtered.addAll(origins.storedIn(each)));
    Set<Variable> hidden = doubtful();
    if (anchors.size() > 1 || concat(permissions, further).stream().anyMatch(this::testsAccepted)) {
      // What an earlier clause has accepted may have had only a part of its permission.
      hidden.addAll(anchors);
      origins.stored.stream()
          .filter(each -> checker.typing.of(each).isAmong(Types.PATH.or(Types.LIST)))
          .forEach(hidden::add);
    }
    // A search for best paths is what a query asks for, and no part of the permission of its ends.
    List<Hop> ways = new ArrayList<>(match.hops());
    Set<Expr> joined = joinedByPlainHops(anchors, match);
    ways.removeIf(
        hop -> choosesPaths(hop) && joined.contains(hop.left()) && joined.contains(hop.right()));
    Map<Variable, Set<Variable>> witnesses =
        Witnesses.of(hidden, withDeadEnds(anchors, match, filtered), ways, permissions, filtered);
    List<Expr> fixed = filter(others, each -> !filters.contains(each) && !Forms.isCostly(each));
    List<Expr> bounds = filter(early, each -> !Forms.isEquality(each) && !Forms.isCostly(each));
    List<Expr> pure = filter(permissions, each -> !origins.probes(each) && !bounds.contains(each));
    List<Expr> inTurn = inTurn(pure);
    List<Expr> first =
        concat(
            pure.isEmpty() ? permissions : filter(pure, each -> !inTurn.contains(each)),
            filter(fixed, this::thinsRows));
    List<Expr> onTheWay =
        filter(
            fixed,
            each ->
                origins.storedIn(each).size() > 1
                    || leadsToAny(each, filtered, witnesses)
                    || testsEdgeOf(anchors, each, match));
    Set<Variable> searched = new HashSet<>();
    filter(filters, origins::searches).forEach(each -> searched.addAll(origins.storedIn(each)));
    List<Expr> second = filter(concat(permissions, onTheWay), each -> !first.contains(each));
    return new Barrier(
        filter(
            concat(
                permissions,
                filter(
                    fixed,
                    each ->
                        leadsToAny(each, searched, witnesses) && !filtersPeersOf(searched, each))),
            rejects),
        List.of(),
        first,
        further.isEmpty()
            ? inTurn
            : concat(inTurn, filter(second, each -> !isStoredFilter(each, permissions))),
        further.isEmpty() ? second : further,
        witnesses,
        sealed(witnesses.keySet(), permissions, match),
        tied(filter(permissions, first::contains), inTurn, match),
        Set.of());
  }

  /**
   * Whether the clock may be compared with a hidden row's time, here or by a clause that a plan
   * merges with this one. A quiet cluster would take a revision at that time. The expiry of the
   * user's own edge is no secret.
   */
  private boolean mayTellTimes(Clause.Match match, List<Expr> others) {
    List<Expr> tests = filter(others, each -> !testsEdgeOf(origins.users, each, match));
    return Forms.clocksAmong(tests.stream().flatMap(Parts::of)) > 0
        || (depth == 0 && clocks > Forms.clocksAmong(Parts.of(List.of(match))));
  }

  /** The variables that one of the comparisons in turn is the first to join to the user. */
  private Set<Variable> tied(List<Expr> first, List<Expr> inTurn, Clause.Match match) {
    Set<Variable> known = new HashSet<>(origins.accepted);
    first.forEach(each -> known.addAll(origins.storedIn(each)));
    Set<Variable> tied = new HashSet<>();
    for (Expr comparison : inTurn) {
      Set<Variable> found = origins.storedIn(comparison);
      found.removeAll(Reach.around(known, match.hops(), List.of()));
      tied.addAll(found);
      known.addAll(found);
    }
    return tied;
  }

  /**
   * Such a condition, as {@code other <> user} is, lets nearly all of a label through, so it needs
   * a filter's index.
   */
  private static boolean excludes(Expr condition) {
    return (condition instanceof Expr.Binary test && test.operator() == BinaryOperator.NOT_EQUAL)
        || condition instanceof Expr.Unary(_, Expr.Exists _);
  }

  private static Set<Expr> joinedByPlainHops(Set<Variable> anchors, Clause.Match match) {
    return Reach.around(
        anchors, match.hops().stream().filter(hop -> !choosesPaths(hop)).toList(), List.of());
  }

  private static boolean choosesPaths(Hop hop) {
    return hop.search() != null && hop.search().goal().chooses();
  }

  private boolean isStoredFilter(Expr condition, List<Expr> permissions) {
    return origins.comparesElements(condition)
        && !Forms.isEquality(condition)
        && !permissions.contains(condition);
  }

  private boolean testsAccepted(Expr condition) {
    return !Collections.disjoint(origins.storedIn(condition), origins.accepted);
  }

  /** The variables that are joined to a permission, unless a policy declares them public. */
  private Set<Variable> sealed(Set<Variable> hidden, List<Expr> permissions, Clause.Match match) {
    Set<Variable> anchors = new HashSet<>(origins.accepted);
    filter(permissions, each -> !excludes(each))
        .forEach(each -> anchors.addAll(origins.storedIn(each)));
    Set<Variable> sealed = new HashSet<>(hidden);
    sealed.retainAll(joinedByPlainHops(anchors, match));
    if (permissions.stream().anyMatch(PlainForms::excludes)) {
      // These need no index, and would keep the others from theirs.
      sealed.removeAll(origins.accepted);
      match.conditions().forEach(each -> sealed.remove(Origins.namedBy(each)));
    }
    for (PatternVertex node : match.nodes()) {
      if (node.label() != null
          && Definition.Policy.PUBLIC.equals(policies.labels().get(node.label()))
          && !anchors.contains(node.variable())) {
        sealed.remove(node.variable());
      }
    }
    return sealed;
  }

  /** Such as the level of the user's membership, which is part of the permission. */
  private boolean testsEdgeOf(Set<Variable> anchors, Expr condition, Clause.Match match) {
    return match.hops().stream()
        .filter(hop -> anchors.contains(hop.left()) || anchors.contains(hop.right()))
        .anyMatch(hop -> origins.storedIn(condition).contains(hop.edge()));
  }

  /** Whether it is a comparison that, with no barrier, may go before a costly permission. */
  private boolean mayOvertake(Expr condition, List<Expr> costly) {
    if (!origins.comparesElements(condition)) {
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
    List<Expr> line =
        filter(permissions, each -> origins.comparesElements(each) || Forms.isCostly(each));
    return line.stream()
        .skip(!line.isEmpty() && Forms.isCostly(line.getFirst()) ? 1 : 0)
        .filter(origins::comparesElements)
        .toList();
  }

  /**
   * A flag on many rows goes first, or a wide permission would run for them all. The work then
   * tells how many have it, so it waits if the caller picks those rows, or their neighbours.
   */
  private boolean thinsRows(Expr condition) {
    return Forms.isFlag(condition)
        && Collections.disjoint(
            Parts.freeVariables(condition), Reach.around(picked, hops, List.of()));
  }

  /**
   * A vertex that is neither filtered nor used later, such as the user's role, only rejects rows.
   */
  private Set<Variable> withDeadEnds(
      Set<Variable> anchors, Clause.Match match, Set<Variable> filtered) {
    Set<Variable> all = deadEnds(match);
    all.removeAll(filtered);
    all.retainAll(Reach.around(anchors, match.hops(), List.of()));
    all.addAll(anchors);
    return all;
  }

  /** The vertices of a pattern that no other clause mentions. */
  private Set<Variable> deadEnds(Clause.Match match) {
    Map<Expr, Integer> own = new HashMap<>();
    count(Parts.of(List.of(match)), own);
    Set<Variable> all = new HashSet<>();
    for (PatternVertex node : match.nodes()) {
      Variable vertex = node.variable();
      if (own.getOrDefault(vertex, 0) >= mentions.getOrDefault(vertex, 0)) {
        all.add(vertex);
      }
    }
    return all;
  }

  /** Those of them that no write links either. */
  private Set<Variable> unused(Clause.Match match) {
    Set<Variable> all = deadEnds(match);
    all.removeAll(linked);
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
      Expr next = permission(test, null);
      tests.add(checker.typing.mayFail(next) ? new Expr.Handled(next, Handling.REJECTS) : next);
    }
    filter(search.tests(), each -> !origins.readsClaim(each)).stream()
        .sorted((a, b) -> Boolean.compare(origins.isSteered(a), origins.isSteered(b)))
        .forEach(each -> tests.add(condition(each)));
    Expr cost = search.cost() == null ? null : withSubqueries(search.cost());
    // Without a permission of their own, the steps include those of other tenants.
    boolean isConfined = cost != null && search.tests().stream().noneMatch(origins::readsClaim);
    return hop.with(
        new Search(
            search.goal(), search.count(), search.roles(), List.copyOf(tests), cost, isConfined));
  }

  private static List<Expr> filter(List<Expr> all, Predicate<Expr> isKept) {
    return all.stream().filter(isKept).toList();
  }

  private static List<Expr> concat(List<Expr> some, List<Expr> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }
}
