package dev.abreast.view.plan;

import dev.abreast.cypher.Lookahead;
import dev.abreast.cypher.Permission;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.ScalarFunction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How far the plan of one clause has come with its {@link Permission}. A lookup reads and computes
 * all that later steps want of its element, so until the permission has accepted a variable, that
 * is kept as a plain value. What is wanted of it is then read by a later visit.
 */
final class Clearance {
  /** What a probe may visit for each of many rows. */
  static final int PROBED_VISITS = 16;

  /** A hop that visits no more than this for each row is taken to lead to one vertex. */
  private static final double TO_ONE = 1.5;

  private final Permission permission;
  private final Flow flow;

  /** The variables that are not bound yet, and the edges of the hops that are still to follow. */
  private final Set<Variable> pending;

  /** The bound variables that the steps so far don't show the caller to be allowed to see. */
  private final Set<Variable> doubtful = new LinkedHashSet<>();

  private final Set<Expr> indexed = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Each probe, by the EXISTS that stands for it among the conditions. */
  private final IdentityHashMap<Expr, Lookahead.Probe> probes = new IdentityHashMap<>();

  /**
   * The probes that are not made, since the plan's next move is their one hop and adds no rows.
   * What would come after such a probe waits for that move, which saves a view the probe's state.
   */
  private final List<Lookahead.Probe> followed = new ArrayList<>();

  private Clearance(Permission permission, Set<Variable> pending, Flow flow) {
    this.permission = permission;
    this.pending = pending;
    this.flow = flow;
  }

  static Clearance of(Clause.Match match, Permission permission, Flow flow) {
    Set<Variable> unbound = MoveOrder.newVariables(match);
    var clearance = new Clearance(permission, new HashSet<>(unbound), flow);
    match.hops().forEach(hop -> clearance.pending.add(hop.edge()));
    clearance.permission.untrusted().stream()
        .filter(each -> !unbound.contains(each))
        .forEach(clearance.doubtful::add);
    return clearance;
  }

  static Clearance of(Clause.Filter filter, Flow flow) {
    var permission = Permission.of(filter.conditions(), filter.trusted());
    var clearance = new Clearance(permission, new HashSet<>(), flow);
    clearance.doubtful.addAll(permission.untrusted());
    return clearance;
  }

  boolean isNeeded() {
    return permission.isNeeded();
  }

  /** The probes that a plan in this order needs and can afford, as further conditions. */
  List<Expr> lookAhead(Clause.Match match, MoveOrder.Chosen order) {
    List<Expr> tests = new ArrayList<>();
    for (var probe :
        new Lookahead(match, permission).probes(order.pending(), true, PROBED_VISITS)) {
      double visits = MoveOrder.of(probe.pattern(), flow.draft).visits();
      if (visits > probe.visits()) {
        continue;
      }
      if (visits <= TO_ONE && isNextMove(probe, order)) {
        followed.add(probe);
      } else {
        List<Clause> clauses = List.of(probe.pattern());
        Set<Variable> own = MoveOrder.newVariables(probe.pattern());
        Set<Variable> imports = new LinkedHashSet<>();
        probe.pattern().nodes().forEach(node -> imports.add(node.variable()));
        probe.pattern().conditions().forEach(each -> imports.addAll(Parts.freeVariables(each)));
        imports.removeAll(own);
        Expr test = new Expr.Exists(new Block(List.copyOf(imports), clauses, List.of(), List.of()));
        probes.put(test, probe);
        tests.add(test);
      }
      probe.shields().stream()
          .filter(each -> !pending.contains(each))
          .sorted(Comparator.comparingInt(Variable::slot))
          .forEach(doubtful::add);
    }
    return tests;
  }

  private static boolean isNextMove(Lookahead.Probe probe, MoveOrder.Chosen order) {
    int step = 0;
    while (!Collections.disjoint(probe.after(), order.pending().get(step))) {
      step++;
    }
    return order.moves().get(step) instanceof Move.Follow next
        && next.hop().length() == null
        && probe.pattern().hops().equals(List.of(next.hop()))
        && probe.pattern().conditions().stream().noneMatch(Permission::isCostly);
  }

  private boolean isAhead(Lookahead.Probe followedProbe) {
    return pending.contains(followedProbe.pattern().hops().getFirst().edge());
  }

  /** The pattern of the probe that a condition stands for, if it does. */
  Clause.@Nullable Match probedBy(Expr condition) {
    Lookahead.Probe probe = probes.get(condition);
    return probe == null ? null : probe.pattern();
  }

  /** Notes that the next step binds a variable, or follows its hop. */
  void reach(Variable variable) {
    pending.remove(variable);
  }

  /** Whether a condition has nothing more to wait for. */
  boolean allows(Expr condition) {
    Lookahead.Probe probe = probes.get(condition);
    Set<Variable> awaited = probe == null ? permission.waitsFor(condition) : probe.after();
    flow.draft.charge(awaited.size());
    return indexed.contains(condition)
        || (Collections.disjoint(pending, awaited)
            && followed.stream()
                .noneMatch(each ->
                    isAhead(each)
                        && Collections.disjoint(pending, each.after())
                        && rank(condition) > each.rank()));
  }

  int rank(Expr condition) {
    Lookahead.Probe probe = probes.get(condition);
    if (probe != null) {
      return probe.rank();
    }
    return followed.stream()
        .filter(each -> each.pattern().conditions().contains(condition))
        .mapToInt(Lookahead.Probe::rank)
        .reduce(indexed.contains(condition) ? 0 : permission.rank(condition), Math::min);
  }

  /**
   * Lets an index answer the bounds on a property at once. The work then tells how many vertices
   * are within those, and no more.
   */
  void useRange(Expr.Property property, List<Expr> conditions) {
    conditions.stream()
        .filter(each -> isBound(each, property))
        .filter(each -> !Permission.isCostly(each))
        .forEach(indexed::add);
  }

  /**
   * Follows each step of the clause.
   *
   * @param found the variables that it has bound
   * @param untested the conditions that are left
   */
  void passed(List<Variable> found, List<Expr> untested) {
    if (permission.isNeeded()) {
      found.stream()
          .filter(each -> isDoubtful(each, untested) || isFoundEarly(each, untested))
          .forEach(doubtful::add);
      for (Variable variable : doubtful) {
        if (flow.binding(variable) instanceof Binding.Found promise) {
          flow.bind(variable, new Binding.Stored(promise.value(), promise.kind()));
        }
      }
      doubtful.removeIf(each -> !isDoubtful(each, untested));
    }
  }

  /**
   * Whether it is bound ahead of some conditions, whose rejected rows should hold no more of it.
   */
  private boolean isFoundEarly(Variable variable, List<Expr> untested) {
    return !untested.isEmpty()
        && followed.stream()
            .anyMatch(each -> MoveOrder.newVariables(each.pattern()).contains(variable));
  }

  /**
   * Whether a chain starts at an accepted vertex, and nothing is left of the clause but one
   * condition on the chain. That is then the permission itself, or comes after all of it.
   */
  boolean mayTestAlong(Move.Follow chain, List<Expr> untested) {
    Variable edges = chain.hop().edge();
    return !isNeeded()
        || (!doubtful.contains(chain.near().variable())
            && Set.of(edges, chain.far().variable()).containsAll(pending)
            && untested.size() <= 1
            && untested.stream()
                .allMatch(each ->
                    flow.draft.within(each).anyMatch(edges::equals)
                        && permission.waitsFor(each).stream()
                            .noneMatch(other -> !other.equals(edges) && pending.contains(other))));
  }

  /** Whether the caller may see all that a chain comes to. */
  boolean isAcceptedAlong(Move.Follow chain, List<Expr> untested) {
    return !isNeeded()
        || (untested.isEmpty()
            && mayTestAlong(chain, untested)
            && !isDoubtful(chain.hop().edge(), untested));
  }

  /** Whether a condition reads a variable that the steps so far have not accepted. */
  boolean readsDoubtful(Expr condition) {
    return flow.draft
        .within(condition)
        .anyMatch(part -> part instanceof Variable && doubtful.contains(part));
  }

  /** Whether a variable is yet to be accepted. */
  boolean isDoubtful(Variable variable, List<Expr> untested) {
    Set<Variable> leading = permission.leadingTo(variable);
    flow.draft.charge((long) leading.size() + untested.size());
    return !Collections.disjoint(pending, leading)
        || untested.stream().anyMatch(each -> guards(each, variable))
        || followed.stream()
            .filter(each -> each.shields().contains(variable))
            .anyMatch(each ->
                isAhead(each) || !Collections.disjoint(untested, each.pattern().conditions()));
  }

  private boolean guards(Expr condition, Variable variable) {
    Lookahead.Probe probe = probes.get(condition);
    return probe == null
        ? permission.guards(condition, variable)
        : probe.shields().contains(variable);
  }

  /** Whether it compares the property, or a distance from it, with what is not of its vertex. */
  private boolean isBound(Expr condition, Expr.Property property) {
    boolean compares =
        switch (condition) {
          case Expr.Binary(var operator, _, _) ->
              Syntax.isOrder(operator) || operator == BinaryOperator.STARTS_WITH;
          case Expr.Call call -> call.function() == ScalarFunction.WITHIN_BOX;
          default -> false;
        };
    List<Expr> sides =
        condition.children().stream()
            .filter(side -> flow.draft.within(side).anyMatch(property.subject()::equals))
            .toList();
    return compares
        && sides.size() == 1
        && (sides.getFirst().equals(property)
            || (sides.getFirst() instanceof Expr.Call call
                && (call.function() == ScalarFunction.DISTANCE
                    || call.function() == ScalarFunction.POINT)
                && flow.draft.within(call).anyMatch(property::equals)));
  }
}
