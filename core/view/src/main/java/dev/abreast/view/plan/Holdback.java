package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.ScalarFunction;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link Barrier} of one clause still holds back, as its plan grows. A lookup reads and
 * computes all that later steps want of its element. So until the barrier has let a variable pass,
 * that is kept as a plain value, and a later visit reads it.
 */
final class Holdback {
  private final Barrier barrier;
  private final Flow flow;

  /** The variables that are not bound yet, and the edges of the hops that are still to follow. */
  private final Set<Variable> pending;

  /** Those that the next step binds. */
  private final Set<Variable> reached = new HashSet<>();

  /** Those that earlier steps have bound, and that may yet turn out to be hidden. */
  private final Set<Variable> doubtful = new HashSet<>();

  private final Set<Expr> letThrough = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Those that a seek finds by the key that is their whole policy. */
  private final Set<Variable> keyed = new HashSet<>();

  /** The query's own tests of claims on those, which need not go first. */
  private final Set<Expr> ordinary = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The edges of the chain that is being walked, if it may pass hidden elements. */
  private @Nullable Variable darkChain;

  Holdback(Clause.Match match, Flow flow) {
    this.barrier = match.barrier();
    this.flow = flow;
    pending = MoveOrder.newVariables(match);
    match.hops().forEach(hop -> pending.add(hop.edge()));
    reached.addAll(barrier.witnesses().keySet());
    reached.removeAll(pending);
  }

  boolean isNeeded() {
    return barrier.hidesAny();
  }

  /** Notes that the next step binds a variable, or follows its hop. */
  void reach(Variable variable) {
    pending.remove(variable);
    reached.add(variable);
    if (variable.equals(darkChain)) {
      darkChain = null;
      doubtful.add(variable);
    }
  }

  /** Puts a condition first that is part of the pattern, or that an index answers. */
  void letThrough(Expr condition) {
    letThrough.add(condition);
  }

  int rank(Expr condition) {
    if (ordinary.contains(condition)) {
      return Barrier.LAST;
    }
    return letThrough.contains(condition) ? 0 : barrier.rank(condition);
  }

  /** The conditions that have nothing more to wait for, once the next step has run. */
  Predicate<Expr> allowed() {
    boolean awaitsAny = awaitsAny(pending);
    return condition -> !awaitsAny || rank(condition) == 0;
  }

  private boolean awaitsAny(Set<Variable> unbound) {
    flow.draft.charge(barrier.witnesses().size());
    return darkChain != null || !barrier.awaited(unbound).isEmpty();
  }

  /**
   * Follows each step of the clause, with the conditions that could be tested by now and are not.
   */
  void passed(Stream<Expr> untested) {
    if (isNeeded()) {
      boolean isClear =
          !awaitsAny(pending) && untested.allMatch(each -> rank(each) == Barrier.LAST);
      if (!isClear) {
        doubtful.addAll(reached);
      }
      flow.forgetLookups(doubtful::contains);
      if (isClear) {
        doubtful.clear();
      }
    }
    reached.clear();
  }

  /** Whether a condition reads a variable that the steps so far have not let pass. */
  boolean readsDoubtful(Expr condition) {
    return flow.draft
        .within(condition)
        .anyMatch(part -> part instanceof Variable && doubtful.contains(part));
  }

  /** Whether the next lookup, with these tests, finds elements that a policy then rejects. */
  boolean seals(List<Expr> tests) {
    return !barrier.sealed().isEmpty() && tests.stream().anyMatch(each -> rank(each) == 0);
  }

  /**
   * Says whether the next seek, which has taken over a policy's key, finds nothing that is hidden
   * or has to wait. All other conditions may then narrow it, by indexes with the key as their
   * prefix.
   */
  boolean findsOnlyVisible(Variable variable, List<Expr> untested) {
    Set<Variable> rest = new HashSet<>(pending);
    rest.remove(variable);
    List<Expr> leading =
        untested.stream()
            .filter(each -> rank(each) == 0 && Parts.freeVariables(each).contains(variable))
            .toList();
    boolean isClear =
        !awaitsAny(pending)
            && !awaitsAny(rest)
            && leading.stream()
                .allMatch(each ->
                    !barrier.policies().contains(each) && Parts.freeVariables(each).size() == 1);
    if (isClear) {
      keyed.add(variable);
      ordinary.addAll(leading);
    }
    return isClear;
  }

  /** Whether all conditions may narrow the lookup that finds a variable. */
  boolean mayNarrow(Variable variable, List<Expr> untested) {
    return (!barrier.sealed().contains(variable) || keyed.contains(variable))
        && !awaitsAny(pending)
        && untested.stream().filter(barrier::leads).noneMatch(Forms::isCostly);
  }

  /** Begins a chain, and says whether the caller may see all that it comes to. */
  boolean enter(Move.Follow chain, List<Expr> untested) {
    Set<Variable> found = new HashSet<>(chain.hop().variables());
    found.retainAll(pending);
    Set<Variable> rest = new HashSet<>(pending);
    rest.removeAll(found);
    boolean isClear =
        !isNeeded()
            || (!barrier.sealed().contains(chain.hop().edge())
                && !awaitsAny(rest)
                && !awaitsAny(pending)
                && untested.stream()
                    .allMatch(each ->
                        rank(each) == Barrier.LAST
                            || Collections.disjoint(Parts.freeVariables(each), found)));
    darkChain = isClear ? null : chain.hop().edge();
    return isClear;
  }

  /**
   * Lets an index answer the bounds on a property at once, and on the other one of an area. The
   * work then tells how many vertices are within those, and no more.
   */
  void useRange(Expr.Property sought, List<Expr> conditions) {
    if (!isNeeded() || barrier.sealed().contains(sought.subject())) {
      return;
    }
    Set<Expr> unknown = new HashSet<>(pending);
    unknown.addAll(doubtful);
    unknown.remove(sought.subject());
    conditions.stream()
        .flatMap(flow.draft::within)
        .filter(
            part -> part instanceof Expr.Property(var owner, _) && owner.equals(sought.subject()))
        .distinct()
        .forEach(property -> {
          List<Expr> bounds =
              conditions.stream()
                  .filter(each ->
                      isBound(each, (Expr.Property) property)
                          || isBoundThenId(each, (Expr.Property) property))
                  .filter(each -> Collections.disjoint(Parts.freeVariables(each), unknown))
                  .toList();
          if (property.equals(sought) || bounds.size() > 1) {
            letThrough.addAll(bounds);
          }
        });
  }

  /** Whether it bounds the property, and breaks ties by nothing but the vertex's id. */
  private boolean isBoundThenId(Expr condition, Expr.Property property) {
    Set<Expr> keys =
        Set.copyOf(List.of(property, new Expr.Property(property.subject(), Entities.ID)));
    return TieBreak.in(condition).stream().anyMatch(tie -> tie.key().equals(property))
        && !Forms.isCostly(condition)
        && flow.draft.within(condition).filter(keys::contains).count()
            == flow.draft.within(condition).filter(property.subject()::equals).count();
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
        && !Forms.isCostly(condition)
        && sides.size() == 1
        && (sides.getFirst().equals(property)
            || (sides.getFirst() instanceof Expr.Call call
                && (call.function() == ScalarFunction.DISTANCE
                    || call.function() == ScalarFunction.POINT)
                && flow.draft.within(call).anyMatch(property::equals)));
  }
}
