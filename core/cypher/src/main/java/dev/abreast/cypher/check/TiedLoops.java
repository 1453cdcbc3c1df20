package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Quantified;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the conditions that hold only if some element of a list passes a test that may hold a
 * permission, as {@code any(c IN $auth.carriers WHERE filter AND c = l.carrier)} does.
 */
final class TiedLoops {
  private final Parameters parameters;
  private final Set<Expr> sources;
  private final Map<Expr, Quantified> found = new HashMap<>();

  /** Adds to {@code sources} the elements of the lists that come from those. */
  TiedLoops(Parameters parameters, Set<Expr> sources) {
    this.parameters = parameters;
    this.sources = sources;
  }

  /** Each such part of the conditions so far, with the {@code any()} that follows from it. */
  Map<Expr, Quantified> found() {
    return found;
  }

  void search(Expr condition) {
    Quantified loop = asAny(condition);
    if (condition instanceof Expr.And || condition instanceof Expr.Or) {
      condition.children().forEach(this::search);
    } else if (loop != null
        && readsSource(loop)
        && !sources.containsAll(Parts.freeVariables(loop))) {
      boolean isFirm =
          Parts.inputs(loop.list()).stream()
              .allMatch(each -> sources.contains(each) || parameters.isConstant(each));
      if (readsSource(loop.list()) && (isFirm || !readsSource(loop.test()))) {
        sources.add(loop.element());
      }
      found.put(condition, loop);
      search(loop.test());
    }
  }

  /**
   * Whether its test computes on the element, and so is likely to fail for one that the conditions
   * beside it skip. Other tests can fail too: see {@link #tentativeCopy}.
   */
  static boolean mayFailForSome(Quantified loop) {
    return Parts.of(loop.test())
        .flatMap(part ->
            switch (part) {
              case Expr.Binary(var operator, _, var list) when operator == BinaryOperator.IN ->
                  Parts.of(list);
              case Expr.Binary binary when binary.operator().canFail() -> Parts.of(binary);
              case Expr.Call call -> Parts.of(call);
              default -> Stream.empty();
            })
        .anyMatch(loop.element()::equals);
  }

  /**
   * The loop with only its permission. An element for which that fails passes, so that only the
   * loop itself raises errors. But one that the loop skips whatever the row holds does not pass, or
   * it would let every other tenant's row through to the filters.
   */
  static Quantified tentativeCopy(Quantified loop, Expr permission) {
    var test = new Expr.Tentative(permission, onElementAlone(loop.test(), loop.element()));
    return new Quantified(loop.quantifier(), loop.element(), loop.list(), test);
  }

  /** A cheap test that reads no other variable, and is false only where the given one is. */
  private static Expr onElementAlone(Expr test, Expr.Variable element) {
    if (test instanceof Expr.And || test instanceof Expr.Or) {
      List<Expr> operands =
          test.children().stream().map(each -> onElementAlone(each, element)).toList();
      return test instanceof Expr.And ? new Expr.And(operands) : new Expr.Or(operands);
    }
    return !Forms.isCostly(test) && Set.of(element).containsAll(Parts.freeVariables(test))
        ? test
        : new Expr.Literal(true);
  }

  private boolean readsSource(Expr expr) {
    return Parts.inputs(expr).stream().anyMatch(sources::contains);
  }

  private @Nullable Quantified asAny(Expr condition) {
    return switch (condition) {
      case Quantified(var quantifier, var element, var list, var test)
          when quantifier == Quantifier.ANY || quantifier == Quantifier.SINGLE ->
          new Quantified(Quantifier.ANY, element, list, test);
      case Expr.Unary(var operator, Quantified loop)
          when operator == UnaryOperator.NOT && loop.quantifier() == Quantifier.NONE ->
          new Quantified(Quantifier.ANY, loop.element(), loop.list(), loop.test());
      case Expr.Binary(var operator, Expr.Call(var function, var arguments), var bound)
          when function == ScalarFunction.SIZE
              && arguments.getFirst() instanceof Expr.Comprehension loop
              && rulesOutZero(operator, bound) ->
          new Quantified(Quantifier.ANY, loop.element(), loop.list(), loop.filter());
      default -> null;
    };
  }

  private boolean rulesOutZero(BinaryOperator operator, Expr bound) {
    return parameters.isConstant(bound)
        && parameters.valueOf(bound) instanceof Long count
        && switch (operator) {
          case GREATER -> count >= 0;
          case GREATER_OR_EQUAL, EQUAL -> count > 0;
          case NOT_EQUAL -> count == 0;
          default -> false;
        };
  }
}
