package dev.abreast.cypher.ast;

import dev.abreast.cypher.ast.Expr.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the conditions of one clause away from what its caller may not see. Their order changes no
 * row, but it changes the work, and a caller who fills the limit on work learns of a single step.
 *
 * <p>Every planner follows two rules. While a variable is {@linkplain #awaited awaited}, it tests
 * only the {@code first} conditions, reads nothing else, and goes on towards that variable. Of the
 * conditions that it can test at one point, the first ones go before the others.
 *
 * @param permissions the conditions that reject a row for which they fail. This alone changes
 *     results, and a clause that hides nothing may have some too
 * @param policies the conditions that come from policies
 * @param first the conditions that may see any element
 * @param witnesses for each variable that may hold a hidden element, those that have to be bound
 *     before that is known. An edge counts as bound once its hop has been followed
 */
public record Barrier(
    List<Expr> permissions,
    List<Expr> policies,
    List<Expr> first,
    Map<Variable, Set<Variable>> witnesses) {

  public static final Barrier NONE = rejecting(List.of());

  /** The rank of a condition that waits for the first ones. */
  public static final int LAST = 1;

  /** One that hides nothing. */
  public static Barrier rejecting(List<Expr> permissions) {
    return new Barrier(permissions, List.of(), List.of(), Map.of());
  }

  /** The same without its order. A planner can still tell which conditions the query lacked. */
  public Barrier lifted() {
    return new Barrier(permissions, policies, List.of(), Map.of());
  }

  /** Whether each of its clause's conditions may be moved as any written one may. */
  public boolean isOpen() {
    return permissions.isEmpty() && !hidesAny();
  }

  public boolean hidesAny() {
    return !witnesses.isEmpty();
  }

  public boolean hides(Variable variable) {
    return witnesses.containsKey(variable);
  }

  /**
   * The variables that it hides. No index finds or orders them, except by an id or a first
   * condition.
   */
  public Set<Variable> sealed() {
    return witnesses.keySet();
  }

  /** Whether a condition is among the first. */
  public boolean leads(Expr condition) {
    return first.contains(condition);
  }

  /** A condition is tested only on rows that those of lower ranks have not rejected. */
  public int rank(Expr condition) {
    return !hidesAny() || leads(condition) ? 0 : LAST;
  }

  /**
   * Those of the variables still to be bound that decide whether a bound one may be seen, with all
   * that they wait for in turn. A plan may come to them from either end.
   */
  public Set<Variable> awaited(Set<Variable> pending) {
    if (!hidesAny()) {
      return Set.of();
    }
    Set<Set<Variable>> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<Variable> awaited = new HashSet<>();
    List<Variable> waiting = new ArrayList<>(witnesses.keySet());
    waiting.removeAll(pending);
    while (!waiting.isEmpty()) {
      Set<Variable> needed = witnesses.getOrDefault(waiting.removeLast(), Set.of());
      if (seen.add(needed)) {
        needed.stream()
            .filter(each -> pending.contains(each) && awaited.add(each))
            .forEach(waiting::add);
      }
    }
    return awaited;
  }

  /** Whether an index may find a variable by a condition that is not on its id. */
  public boolean allowsIndex(Expr condition, Variable variable) {
    return !hides(variable) || leads(condition);
  }

  /** Whether a condition may find a vertex while another variable is awaited. */
  public boolean allowsDetour(Expr condition) {
    return rank(condition) == 0;
  }

  /** That of a clause with other conditions. One that it keeps keeps its meaning. */
  public Barrier keeping(List<Expr> conditions) {
    return map(some -> some.stream().filter(conditions::contains).toList());
  }

  /** That of a clause in which each condition has been replaced by the one at its index. */
  public Barrier following(List<Expr> before, List<Expr> after) {
    return map(some -> some.stream().map(each -> after.get(before.indexOf(each))).toList());
  }

  /** The same with some more first conditions. */
  public Barrier withFirst(List<Expr> more) {
    List<Expr> all = Stream.concat(first.stream(), more.stream()).toList();
    return new Barrier(permissions, policies, all, witnesses);
  }

  /** The same with some more conditions of policies, which can't fail. */
  public Barrier withPolicies(List<Expr> more) {
    List<Expr> all = Stream.concat(policies.stream(), more.stream()).toList();
    return new Barrier(permissions, all, first, witnesses).withFirst(more);
  }

  /** The same where some variables have to wait for more. */
  public Barrier awaiting(Map<Variable, Set<Variable>> more) {
    Map<Variable, Set<Variable>> all = new HashMap<>(witnesses);
    more.forEach((variable, needed) -> {
      Set<Variable> both = new HashSet<>(needed);
      both.addAll(witnesses.getOrDefault(variable, Set.of()));
      all.put(variable, both);
    });
    return new Barrier(permissions, policies, first, all);
  }

  /** That of a clause with other variables. Its conditions have them already. */
  public Barrier renamed(UnaryOperator<Variable> names) {
    UnaryOperator<Set<Variable>> all = some -> some.stream().map(names).collect(Collectors.toSet());
    IdentityHashMap<Set<Variable>, Set<Variable>> shared = new IdentityHashMap<>();
    Map<Variable, Set<Variable>> others = new HashMap<>();
    witnesses.forEach((variable, needed) ->
        others.put(names.apply(variable), shared.computeIfAbsent(needed, all)));
    return new Barrier(permissions, policies, first, others);
  }

  private Barrier map(UnaryOperator<List<Expr>> change) {
    return equals(NONE)
        ? this
        : new Barrier(
            change.apply(permissions), change.apply(policies), change.apply(first), witnesses);
  }
}
