package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.Entities;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Where the values of a query's variables come from: the claims, the caller or the graph. */
final class Origins {
  /** The variables that hold something of the graph. */
  final Set<Variable> stored = new HashSet<>();

  /** Those of them that a permission has accepted. */
  final Set<Variable> accepted = new HashSet<>();

  /** Those of them that a claim names. */
  final Set<Variable> users = new HashSet<>();

  /** Those of them that no declared policy looks after. */
  private final Set<Variable> undeclared = new HashSet<>();

  private final Set<Variable> claimed = new HashSet<>();
  private final Set<Variable> steered = new HashSet<>();
  private final Parameters parameters;

  Origins(Parameters parameters) {
    this.parameters = parameters;
  }

  /** Notes a vertex or an edge that a pattern finds. */
  void find(Variable element, boolean hasPolicy) {
    stored.add(element);
    if (!hasPolicy) {
      undeclared.add(element);
    }
  }

  /** Notes that a variable is computed from an expression. */
  void derive(Variable variable, Expr from) {
    Set<Variable> sources = storedIn(from);
    boolean finds = Parts.of(from).anyMatch(Expr.Subquery.class::isInstance);
    note(claimed, variable, readsClaim(from));
    note(steered, variable, isSteered(from));
    note(stored, variable, finds || !sources.isEmpty());
    note(accepted, variable, !sources.isEmpty() && accepted.containsAll(sources));
    note(undeclared, variable, Parts.of(from).anyMatch(part -> isAmong(part, undeclared)));
  }

  /** The same for the variables of an expression's loops. */
  void deriveWithin(Expr expr) {
    forEachLoop(expr, this::derive);
  }

  /** Gives the variable and the list of each loop in an expression, from the outside in. */
  static void forEachLoop(Expr expr, BiConsumer<Variable, Expr> taker) {
    switch (expr) {
      case Expr.Comprehension loop -> taker.accept(loop.element(), loop.list());
      case Expr.Quantified loop -> taker.accept(loop.element(), loop.list());
      case Expr.Reduce loop -> taker.accept(loop.element(), loop.list());
      default -> {}
    }
    expr.children().forEach(each -> forEachLoop(each, taker));
  }

  private static void note(Set<Variable> set, Variable variable, boolean isIn) {
    if (isIn) {
      set.add(variable);
    }
  }

  /** Whether no declared policy looks after a variable. */
  boolean isUndeclared(Variable variable) {
    return undeclared.contains(variable);
  }

  Set<Variable> storedIn(Expr expr) {
    Set<Variable> found = Parts.freeVariables(expr);
    found.retainAll(stored);
    return found;
  }

  boolean readsClaim(Expr expr) {
    return Parts.of(expr).anyMatch(this::isClaimed);
  }

  /** Whether this very expression is a claim, or a variable that is computed from one. */
  boolean isClaimed(Expr part) {
    return parameters.isClaim(part) || isAmong(part, claimed);
  }

  /** Whether it reads a claim, or what a permission has accepted, such as the user's vertex. */
  boolean readsUser(Expr expr) {
    return readsClaim(expr) || !Collections.disjoint(storedIn(expr), accepted);
  }

  /** The caller may have stored one side of such a condition, as in a saved search. */
  boolean comparesElements(Expr condition) {
    return !readsClaim(condition) && Parts.of(condition).anyMatch(Forms::comparesVariables);
  }

  /**
   * Whether a comparison with the user's data is a filter once something else has allowed its row.
   * Any other, such as {@code user.id IN doc.readers}, may always be what hides that row.
   */
  boolean mayBeFilter(Expr condition) {
    return Forms.isBound(condition) || isSteered(condition);
  }

  /**
   * Whether a test asks what kind of row one is, as {@code 'public' IN l.tags} does. It has no
   * parameter, no bound and no arithmetic, and reads no other row than the user.
   */
  boolean statesFact(Expr test) {
    return storedIn(test).stream().filter(each -> !users.contains(each)).count() <= 1
        && !isSteered(test)
        && Parts.of(test).noneMatch(part -> Forms.isBound(part) || Forms.isArithmetic(part));
  }

  /** Whether it tries a caller's value, other than an id. */
  boolean searches(Expr condition) {
    return isSteered(condition) && namedBy(condition) == null;
  }

  /** Such a condition may be a permission though it reads no claim, as a test for a seal is. */
  boolean isFixedSubquery(Expr condition) {
    return !isSteered(condition) && Parts.of(condition).anyMatch(Expr.Subquery.class::isInstance);
  }

  /** Whether the caller has a hand in its value. */
  boolean isSteered(Expr expr) {
    return steeredParts(expr) > 0;
  }

  private long steeredParts(Expr expr) {
    return Parts.of(expr)
        .filter(part -> parameters.isGiven(part) || isAmong(part, steered))
        .count();
  }

  private static boolean isAmong(Expr part, Set<Variable> variables) {
    return part instanceof Variable && variables.contains(part);
  }

  /**
   * Whether it brings a caller's value, other than an id, together with one that may be hidden. By
   * repeating that, a caller can search for the hidden one.
   */
  boolean probes(Expr expr) {
    return switch (expr) {
      case Expr.And _, Expr.Or _, Expr.Unary _, Expr.Case _ -> anyProbes(expr);
      case Expr.Quantified _, Expr.Comprehension _, Expr.ListOf _, Expr.MapOf _ -> anyProbes(expr);
      default ->
          storedIn(expr).stream().anyMatch(v -> undeclared.contains(v) && !accepted.contains(v))
              && steeredParts(expr)
                  > Parts.of(expr)
                      .filter(part -> namedBy(part) != null)
                      .mapToLong(this::steeredParts)
                      .sum();
    };
  }

  private boolean anyProbes(Expr expr) {
    return expr.children().stream().anyMatch(this::probes);
  }

  /** Whether a pattern has a vertex that is bound already, or is named by its id. */
  static boolean startsFromGiven(Clause.Match match) {
    return match.nodes().stream().anyMatch(PatternVertex::bound)
        || match.conditions().stream().anyMatch(each -> namedBy(each) != null);
  }

  /** The variable, if any, whose id a condition gives or lists. */
  static @Nullable Variable namedBy(Expr condition) {
    if (!(condition instanceof Expr.Binary(var operator, var left, var right))) {
      return null;
    }
    Variable owner = ownerOfId(left);
    return switch (operator) {
      case EQUAL -> owner != null ? owner : ownerOfId(right);
      case IN -> owner;
      default -> null;
    };
  }

  private static @Nullable Variable ownerOfId(Expr side) {
    return side instanceof Expr.Property(Variable owner, String name) && name.equals(Entities.ID)
        ? owner
        : null;
  }
}
