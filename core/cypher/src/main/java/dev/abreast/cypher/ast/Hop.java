package dev.abreast.cypher.ast;

import dev.abreast.cypher.ast.Expr.Variable;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An edge of a pattern, or a chain of edges, between two of its nodes.
 *
 * @param edge holds the edge; with a {@code length}, the list of edges from left to right
 * @param bound as in {@link PatternVertex}; never set together with {@code length}
 * @param types the distinct types allowed, or empty for any
 * @param search null if every chain matches; never set without {@code length}
 */
public record Hop(
    Variable left,
    Variable edge,
    Variable right,
    boolean bound,
    List<String> types,
    Direction direction,
    @Nullable Length length,
    @Nullable Search search) {

  public Hop with(Search newSearch) {
    return new Hop(left, edge, right, bound, types, direction, length, newSearch);
  }

  /** The same with other expressions in the place of its search's tests and cost, if it has one. */
  public Hop mapSearch(Function<Expr, Expr> change) {
    return search instanceof Search(_, _, var roles, var tests, var cost)
        ? with(
            search.with(
                roles,
                tests.stream().map(change).toList(),
                cost == null ? null : change.apply(cost)))
        : this;
  }

  /** Its left end, its edge and its right end. */
  public List<Variable> variables() {
    return List.of(left, edge, right);
  }

  /** Which way the edges point. */
  public enum Direction {
    LEFT_TO_RIGHT,
    RIGHT_TO_LEFT,
    /** An edge matches once each way round, but a self-loop only once. */
    EITHER
  }

  /**
   * How many edges, inclusive. With none, both ends are the same vertex. Nothing matches if {@code
   * min > max}.
   */
  public record Length(int min, int max) {
    /** The {@code max} of a chain that has no bound. */
    public static final int UNBOUNDED = Integer.MAX_VALUE;

    public boolean isUnbounded() {
      return max == UNBOUNDED;
    }
  }
}
