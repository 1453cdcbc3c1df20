package dev.abreast.cypher.ast;

import dev.abreast.cypher.ast.Expr.Parameter;
import dev.abreast.cypher.ast.Expr.Variable;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link Hop} search for the chains between each pair of ends. Chains go by their exact
 * cost, then by their length, then by their edges from left to right. A chain uses no edge twice,
 * but may use those of the pattern's other hops.
 *
 * <p>A step that no test rejects may be taken, even if a test or its cost fails. A cost that fails
 * counts as 0. A chain that is matched fails as a condition does, with its steps' least error. If
 * any such step in the whole graph has a negative cost, every chain has that error too.
 *
 * @param count how many chains, a {@code Long} that is not negative; null for one
 * @param roles the variables through which the tests and the cost see one step
 * @param tests what each step must pass. They may read the pattern's variables, other than the
 *     lists of its searches
 * @param cost goes through {@link dev.abreast.cypher.value.Costs#checked}; null if all are 0
 */
public record Search(
    Goal goal,
    @Nullable Parameter count,
    Map<Variable, Role> roles,
    List<Expr> tests,
    @Nullable Expr cost) {

  /** Which chains match. */
  public enum Goal {
    /** The first {@code count}. */
    BEST,
    /** All that have the first one's cost and length. */
    ALL_BEST,
    /** The first. Nothing reads it, and matching more of them would change no result. */
    REACH,
    /** All of them. Its tests keep it off the edges of the pattern's other hops. */
    EVERY;

    /** Whether the query itself has asked for only some of them. */
    public boolean chooses() {
      return this == BEST || this == ALL_BEST;
    }
  }

  /** A part of one step. */
  public enum Role {
    LEFT,
    EDGE,
    RIGHT
  }

  /** The same kind of search with other steps. */
  public Search with(Map<Variable, Role> newRoles, List<Expr> newTests, @Nullable Expr newCost) {
    return new Search(goal, count, newRoles, newTests, newCost);
  }

  /** The tests, the cost and the count. */
  public List<Expr> expressions() {
    return Stream.of(tests.stream(), Stream.ofNullable(cost), Stream.<Expr>ofNullable(count))
        .flatMap(each -> each)
        .toList();
  }
}
