package dev.abreast.cypher.ast;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A part of a policy that gives the value of one property, as {@code this.carrier = $auth.carrier}
 * does, or a list of values. An index that has the property as its prefix keeps the vertices that
 * pass apart from all others.
 *
 * @param value reads nothing of the vertex
 */
public record PolicyKey(Expr condition, String property, Expr value, boolean isList) {
  /** The key that a condition on a vertex is, or null. */
  public static @Nullable PolicyKey in(Expr condition, Variable vertex) {
    if (!(condition instanceof Expr.Binary(var operator, var left, var right))) {
      return null;
    }
    if (operator == BinaryOperator.IN) {
      return of(condition, vertex, left, right, true);
    }
    if (operator != BinaryOperator.EQUAL) {
      return null;
    }
    PolicyKey direct = of(condition, vertex, left, right, false);
    return direct != null ? direct : of(condition, vertex, right, left, false);
  }

  /** The key that alone decides whether a vertex is visible, or null if there is none. */
  public static @Nullable PolicyKey deciding(Variable vertex, Barrier barrier) {
    List<Expr> tests = testsOf(vertex, barrier);
    return tests.size() == 1 && !hasWitnesses(vertex, barrier)
        ? in(tests.getFirst(), vertex)
        : null;
  }

  /** The conditions that the policies put on a vertex. */
  public static List<Expr> testsOf(Variable vertex, Barrier barrier) {
    return barrier.policies().stream()
        .filter(each -> Parts.freeVariables(each).contains(vertex))
        .distinct()
        .toList();
  }

  /** Whether other parts of the pattern stand in for one of those conditions. */
  public static boolean hasWitnesses(Variable vertex, Barrier barrier) {
    return !barrier.witnesses().getOrDefault(vertex, Set.of()).stream().allMatch(vertex::equals);
  }

  private static @Nullable PolicyKey of(
      Expr condition, Variable vertex, Expr side, Expr value, boolean isList) {
    return side instanceof Expr.Property(Variable owner, String name)
            && owner.equals(vertex)
            && !name.equals(Entities.ID)
            && Parts.freeVariables(value).isEmpty()
        ? new PolicyKey(condition, name, value, isList)
        : null;
  }
}
