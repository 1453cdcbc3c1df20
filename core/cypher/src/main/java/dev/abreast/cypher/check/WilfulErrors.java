package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says which errors a caller can bring about by its choice of parameters. */
final class WilfulErrors {
  private final Origins origins;
  private final Typing typing;

  WilfulErrors(Origins origins, Typing typing) {
    this.origins = origins;
    this.typing = typing;
  }

  /**
   * The parts of an expression that the caller can make fail, or can give a type that makes their
   * operator fail. Two expressions with the same cause fail together.
   */
  Set<Expr> causesIn(Expr expr) {
    return Parts.of(expr).flatMap(this::causesOf).collect(Collectors.toSet());
  }

  /** The same for a whole condition, which has to be a boolean. */
  Set<Expr> causesInCondition(Expr condition) {
    return causesIn(new Expr.And(List.of(condition)));
  }

  private Stream<Expr> causesOf(Expr part) {
    return switch (part) {
      case Expr.And _, Expr.Or _ ->
          part.children().stream().flatMap(each -> misfit(each, Types.BOOLEAN));
      case Expr.Unary(var operator, var operand) ->
          switch (operator) {
            case UnaryOperator.NOT -> misfit(operand, Types.BOOLEAN);
            case UnaryOperator.NEGATE, UnaryOperator.PLUS -> ifSteered(part);
            case UnaryOperator.IS_NULL, UnaryOperator.IS_NOT_NULL -> Stream.empty();
          };
      case Expr.Binary(var operator, _, var list) when operator == BinaryOperator.IN ->
          misfit(list, Types.LIST);
      case Expr.Binary test when test.operator().canFail() -> ifSteered(part);
      case Expr.Call _ -> ifSteered(part);
      case Expr.Property(var subject, _) -> misfit(subject, Types.ENTITY.or(Types.MAP));
      case Expr.Quantified loop ->
          Stream.concat(misfit(loop.list(), Types.LIST), ifStopsByRow(loop));
      case Expr.Comprehension loop -> misfit(loop.list(), Types.LIST);
      case Expr.Reduce loop -> misfit(loop.list(), Types.LIST);
      default -> Stream.empty();
    };
  }

  /** Such a loop comes to an element that fails only if the row has not ended it before. */
  private Stream<Expr> ifStopsByRow(Expr.Quantified loop) {
    boolean mayFail = !origins.storedIn(loop).isEmpty() && !causesIn(loop.test()).isEmpty();
    return mayFail && origins.isSteered(loop.list()) ? Stream.of(loop) : Stream.empty();
  }

  private Stream<Expr> misfit(Expr operand, Types wanted) {
    return typing.of(operand).isAmong(wanted) ? Stream.empty() : ifSteered(operand);
  }

  private Stream<Expr> ifSteered(Expr part) {
    return origins.isSteered(part) ? Stream.of(part) : Stream.empty();
  }

  /** Whether a cause fails for some stored values and not for others, as an overflow does. */
  boolean dependsOnRow(Expr cause) {
    return switch (cause) {
      case Expr.Binary test when test.operator() == BinaryOperator.MATCHES -> false;
      case Expr.Call(_, var arguments) ->
          arguments.stream()
              .anyMatch(each -> origins.isSteered(each) && !origins.storedIn(each).isEmpty());
      default -> !origins.storedIn(cause).isEmpty();
    };
  }
}
