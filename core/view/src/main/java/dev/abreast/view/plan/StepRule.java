package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A condition that one edge or vertex of a chain can make false: all(), none() or NOT any().
 *
 * @param loop the same as an all() or a none()
 * @param ofEdges whether it goes through edges, and else through vertices
 * @param beginsWithChain whether the path that it goes through has no hop before the chain
 * @param endsWithChain the same for hops after it
 */
record StepRule(
    Expr condition,
    Expr.Quantified loop,
    boolean ofEdges,
    boolean beginsWithChain,
    boolean endsWithChain) {

  /** Null unless the condition is such a rule for this chain, and has no subquery. */
  static @Nullable StepRule of(Expr condition, Hop chain) {
    Expr.Quantified loop = asLoop(condition);
    if (loop == null || Syntax.within(loop).anyMatch(Expr.Subquery.class::isInstance)) {
      return null;
    }
    if (loop.list().equals(chain.edge())) {
      return new StepRule(condition, loop, true, true, true);
    }
    if (loop.list() instanceof Expr.Call(var members, var paths)
        && (members == ScalarFunction.RELATIONSHIPS || members == ScalarFunction.NODES)
        && paths.getFirst() instanceof Expr.Call(var function, var arguments)
        && function == ScalarFunction.PATH_OF
        && arguments.getLast() instanceof Expr.ListOf(var hops)
        && hops.contains(chain.edge())) {
      return new StepRule(
          condition,
          loop,
          members == ScalarFunction.RELATIONSHIPS,
          hops.getFirst().equals(chain.edge()),
          hops.getLast().equals(chain.edge()));
    }
    return null;
  }

  /** What must be true of each element. */
  Expr test() {
    return loop.quantifier() != Quantifier.NONE
        ? loop.test()
        : new Expr.Unary(UnaryOperator.NOT, loop.test());
  }

  /**
   * True unless the first few elements make the condition false. It goes through them in order, so
   * after an error no element can, and after a null a later one may still fail the query.
   */
  Expr mayHoldAfter(Variable path) {
    var first =
        new Expr.Call(ofEdges ? ScalarFunction.RELATIONSHIPS : ScalarFunction.NODES, List.of(path));
    Expr yes = new Expr.Literal(true);
    Expr soFar = new Expr.Quantified(loop.quantifier(), loop.element(), first, loop.test());
    return new Expr.Tentative(new Expr.Coalesce(List.of(soFar, yes)), yes);
  }

  private static Expr.@Nullable Quantified asLoop(Expr condition) {
    return switch (condition) {
      case Expr.Quantified loop
          when loop.quantifier() != Quantifier.ANY && loop.quantifier() != Quantifier.SINGLE ->
          loop;
      case Expr.Unary(var operator, Expr.Quantified any)
          when operator == UnaryOperator.NOT && any.quantifier() == Quantifier.ANY ->
          new Expr.Quantified(Quantifier.NONE, any.element(), any.list(), any.test());
      default -> null;
    };
  }
}
