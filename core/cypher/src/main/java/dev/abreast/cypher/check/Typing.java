package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Literal;
import dev.abreast.cypher.ast.Expr.Parameter;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.ValueType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Works out which kinds of value an expression may have, and refuses one that cannot fit. */
final class Typing {
  private final Parameters parameters;
  private final List<Types> slots = new ArrayList<>();

  /** Patterns used as expressions, until something takes them as a condition. */
  private final Map<Expr, Position> barePatterns = new LinkedHashMap<>();

  Typing(Parameters parameters) {
    this.parameters = parameters;
  }

  void declare(Variable variable, Types types) {
    slots.add(variable.slot(), types);
  }

  void noteBarePattern(Expr exists, Position position) {
    barePatterns.put(exists, position);
  }

  void checkPatternsAreConditions() {
    if (!barePatterns.isEmpty()) {
      throw barePatterns
          .values()
          .iterator()
          .next()
          .bad("a pattern is a condition, not a value; use EXISTS { }, COUNT { } or [pattern | x]");
    }
  }

  /** Returns the expression if it could be a boolean. */
  Expr condition(Expr expr, ParserRuleContext syntax) {
    if (expr instanceof Expr.Exists) {
      barePatterns.remove(expr);
    }
    return expect(expr, Types.BOOLEAN, "a condition", syntax);
  }

  /** Returns the expression if it could have a wanted type. */
  Expr expect(Expr expr, Types wanted, String who, ParserRuleContext syntax) {
    if (!of(expr).fits(wanted)) {
      throw Position.of(syntax).bad(who + " needs " + wanted + ", but gets " + of(expr));
    }
    return expr;
  }

  Types of(Expr expr) {
    return switch (expr) {
      case Literal _, Parameter _ ->
          parameters.isConstant(expr) ? ofValue(parameters.valueOf(expr)) : Types.ANY;
      case Variable e -> slots.get(e.slot());
      case Expr.Timestamp _, Expr.Count _ -> Types.INTEGER;
      case Expr.HasLabel _, Expr.And _, Expr.Or _, Expr.Quantified _, Expr.Exists _ ->
          Types.BOOLEAN;
      case Expr.ListOf _, Expr.Comprehension _, Expr.Collect _ -> Types.LIST;
      case Expr.MapOf _ -> Types.MAP;
      case Expr.Call e -> e.function().result();
      case Expr.Unary e ->
          switch (e.operator()) {
            case NEGATE, PLUS -> Types.NUMBER;
            case NOT, IS_NULL, IS_NOT_NULL -> Types.BOOLEAN;
          };
      case Expr.Binary e ->
          switch (e.operator()) {
            case ADD, CONCATENATE -> Types.NUMBER.or(Types.STRING).or(Types.LIST);
            case SUBTRACT, MULTIPLY, DIVIDE, MODULO, POWER -> Types.NUMBER;
            default -> Types.BOOLEAN;
          };
      case Expr.Property _, Expr.Coalesce _, Expr.Case _, Expr.Reduce _ -> Types.ANY;
    };
  }

  /** The types of a list's elements. */
  Types ofElements(Expr list) {
    if (parameters.isConstant(list) && parameters.valueOf(list) instanceof List<?> elements) {
      return elements.stream().map(Typing::ofValue).reduce(Types.NULL, Types::or);
    }
    return Types.ANY;
  }

  private static Types ofValue(@Nullable Object value) {
    return Types.of(ValueType.of(value));
  }
}
