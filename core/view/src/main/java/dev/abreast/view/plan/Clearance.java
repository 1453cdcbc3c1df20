package dev.abreast.view.plan;

import dev.abreast.cypher.Permission;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.ScalarFunction;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * How far the plan of one clause has come with its {@link Permission}. A lookup reads and computes
 * all that later steps want of its element, so until the permission has accepted a variable, that
 * is kept as a plain value. What is wanted of it is then read by a later visit.
 */
final class Clearance {
  private final Permission permission;
  private final Flow flow;

  /** The variables that are not bound yet, and the edges of the hops that are still to follow. */
  private final Set<Variable> pending;

  /** The bound variables that the steps so far don't show the caller to be allowed to see. */
  private final Set<Variable> doubtful = new LinkedHashSet<>();

  private final Set<Expr> indexed = Collections.newSetFromMap(new IdentityHashMap<>());

  private Clearance(Permission permission, Set<Variable> pending, Flow flow) {
    this.permission = permission;
    this.pending = pending;
    this.flow = flow;
  }

  static Clearance of(Clause.Match match, Flow flow) {
    Set<Variable> unbound = MoveOrder.newVariables(match);
    var clearance = new Clearance(Permission.of(match), new HashSet<>(unbound), flow);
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

  /** Notes that the next step binds a variable, or follows its hop. */
  void reach(Variable variable) {
    pending.remove(variable);
  }

  /** Whether a condition has nothing more to wait for. */
  boolean allows(Expr condition) {
    Set<Variable> awaited = permission.waitsFor(condition);
    flow.draft.charge(awaited.size());
    return indexed.contains(condition) || Collections.disjoint(pending, awaited);
  }

  int rank(Expr condition) {
    return indexed.contains(condition) ? 0 : permission.rank(condition);
  }

  /**
   * Lets an index answer the bounds on a property at once. The work then tells how many vertices
   * are within those, and no more.
   */
  void useRange(Expr.Property property, List<Expr> conditions) {
    conditions.stream()
        .filter(each -> isBound(each) && flow.draft.within(each).anyMatch(property::equals))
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
      found.stream().filter(each -> isDoubtful(each, untested)).forEach(doubtful::add);
      for (Variable variable : doubtful) {
        if (flow.binding(variable) instanceof Binding.Found promise) {
          flow.bind(variable, new Binding.Stored(promise.value(), promise.kind()));
        }
      }
      doubtful.removeIf(each -> !isDoubtful(each, untested));
    }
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
        || untested.stream().anyMatch(each -> permission.guards(each, variable));
  }

  private static boolean isBound(Expr condition) {
    return switch (condition) {
      case Expr.Binary(var operator, _, _) ->
          Syntax.isOrder(operator) || operator == BinaryOperator.STARTS_WITH;
      case Expr.Call call -> call.function() == ScalarFunction.WITHIN_BOX;
      default -> false;
    };
  }
}
