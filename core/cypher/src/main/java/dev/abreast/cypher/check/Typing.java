package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Literal;
import dev.abreast.cypher.ast.Expr.Parameter;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Search;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.cypher.value.ValueType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Works out which kinds of value an expression may have, and refuses one that cannot fit. */
final class Typing {
  /** What can be negated, summed and averaged. */
  static final Types AMOUNT = Types.NUMBER.or(Types.DURATION);

  private final Parameters parameters;
  private final List<Types> slots = new ArrayList<>();

  private final Set<Variable> plain = new HashSet<>();

  /** Patterns used as expressions, until something takes them as a condition. */
  private final Map<Expr, Position> barePatterns = new LinkedHashMap<>();

  Typing(Parameters parameters) {
    this.parameters = parameters;
  }

  void declare(Variable variable, Types types) {
    slots.add(variable.slot(), types);
  }

  /** Notes that a variable holds a value, or an element of it. */
  void derive(Variable variable, Expr source) {
    if (isPlain(source)) {
      plain.add(variable);
    }
  }

  /**
   * Whether a value is more than a null of the text, and holds no vertex or edge at any depth, as
   * no parameter or stored property does.
   */
  boolean isPlain(Expr value) {
    return switch (value) {
      case Variable variable -> plain.contains(variable);
      case Literal _, Parameter _ ->
          !parameters.isConstant(value) || !ofElements(value).fits(Types.ENTITY);
      case Expr.Property(var subject, _) -> isElement(subject) || isPlain(subject);
      case Expr.Call(var function, var arguments) ->
          switch (function) {
            case RANGE, SPLIT, KEYS, LABELS -> true;
            case PROPERTIES -> isElement(arguments.getFirst());
            case INDEX, SLICE, HEAD, LAST, TAIL, REVERSE -> isPlain(arguments.getFirst());
            default -> false;
          };
      case Expr.Comprehension loop -> isPlain(loop.result());
      case Expr.ListOf _, Expr.Coalesce _, Expr.Binary _ ->
          !value.children().stream().allMatch(parameters::isConstant)
              && value.children().stream()
                  .allMatch(each -> parameters.isConstant(each) || isPlain(each));
      default -> false;
    };
  }

  void noteBarePattern(Expr exists, Position position) {
    barePatterns.put(exists, position);
  }

  /** Says whether an expression was written as a pattern alone, which may then be a value. */
  boolean takeBarePattern(Expr exists) {
    return barePatterns.remove(exists) != null;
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

  /** False only if no row can make a condition fail. */
  boolean mayFail(Expr condition) {
    return mayFail(condition, this::isElement, value -> isSafe(value, this::isElement));
  }

  /** The same for the tests of a chain's steps, whose variables hold vertices and edges. */
  boolean mayFail(Search search) {
    Predicate<Expr> isElement =
        value ->
            (value instanceof Variable part && search.roles().containsKey(part))
                || isElement(value);
    Predicate<Expr> isSafe = value -> isSafeInStep(value, search, isElement);
    return search.tests().stream().anyMatch(test -> mayFail(test, isElement, isSafe));
  }

  /** It knows more forms than {@link #isSafe}, since here a doubt can get a query refused. */
  private boolean isSafeInStep(Expr value, Search search, Predicate<Expr> isElement) {
    boolean takesAnyOperands =
        switch (value) {
          case Expr.Coalesce _ -> true;
          case Expr.Binary(var operator, _, var list) when operator == BinaryOperator.IN ->
              parameters.isConstant(list) && of(list).isAmong(Types.LIST);
          case Expr.Call(var function, var arguments) ->
              switch (function) {
                case TYPE -> isEdge(arguments.getFirst(), search);
                case NOW -> arguments.getLast().equals(new Literal("Z"));
                case HELD_BEFORE -> true;
                default -> false;
              };
          default -> false;
        };
    return takesAnyOperands
        ? value.children().stream().allMatch(part -> isSafeInStep(part, search, isElement))
        : isSafe(value, isElement);
  }

  private static boolean isEdge(Expr value, Search search) {
    return value instanceof Variable part && search.roles().get(part) == Search.Role.EDGE;
  }

  private static boolean mayFail(
      Expr condition, Predicate<Expr> isElement, Predicate<Expr> isSafe) {
    Predicate<Expr> mayFail = part -> mayFail(part, isElement, isSafe);
    return switch (condition) {
      case Expr.Literal _ -> false;
      case Expr.HasLabel(var subject, _) -> !isElement.test(subject);
      case Expr.Binary(var operator, var left, var right) ->
          operator.canFail() ? !isSafe.test(condition) : !isSafe.test(left) || !isSafe.test(right);
      case Expr.Unary(var operator, var operand) ->
          operator == UnaryOperator.NOT ? mayFail.test(operand) : !isSafe.test(operand);
      case Expr.And _, Expr.Or _ -> condition.children().stream().anyMatch(mayFail);
      case Expr.Exists(var body) ->
          !body.clauses().stream()
              .allMatch(clause ->
                  clause instanceof Clause.Match match
                      && match.hops().stream().allMatch(hop -> hop.search() == null)
                      && match.conditions().stream().noneMatch(mayFail));
      default -> true;
    };
  }

  /** The opposite, for a value of any type. */
  boolean neverFails(Expr value) {
    return isSafe(value, this::isElement) || !mayFail(value);
  }

  private static boolean isSafe(Expr value, Predicate<Expr> isElement) {
    return value instanceof Expr.Property property
        ? isElement.test(property.subject())
        : (value.children().isEmpty() && !(value instanceof Expr.Subquery));
  }

  private boolean isElement(Expr value) {
    return value instanceof Variable && of(value).isAmong(Types.ENTITY);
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

  /** Refuses arithmetic that no values of these types allow. */
  void checkArithmetic(BinaryOperator operator, Expr left, Expr right, ParserRuleContext syntax) {
    Types a = of(left);
    Types b = of(right);
    if (a.equals(Types.NULL)
        || b.equals(Types.NULL)
        || !ofArithmetic(operator, a, b).equals(Types.NULL)) {
      return;
    }
    if (a.isAmong(Types.COMPOUND) || b.isAmong(Types.COMPOUND)) {
      throw Position.of(syntax).bad(operator.misfit(a, b));
    }
    if (operator != BinaryOperator.ADD) {
      expect(left, Types.NUMBER, operator.symbol(), syntax);
      expect(right, Types.NUMBER, operator.symbol(), syntax);
    }
  }

  /**
   * Refuses a comparison of a point or a temporal value that would never hold, and so would match
   * nothing without a word. A parameter on the other side is checked when it gets its value.
   */
  void checkComparison(BinaryOperator operator, Expr left, Expr right, ParserRuleContext syntax) {
    boolean orders = operator != BinaryOperator.EQUAL && operator != BinaryOperator.NOT_EQUAL;
    for (Types side : List.of(of(left), of(right))) {
      if (orders && side.isAmong(Types.DURATION.or(Types.POINT))) {
        throw Position.of(syntax)
            .bad(
                operator.symbol()
                    + " cannot compare "
                    + side
                    + "; "
                    + (side.fits(Types.POINT)
                        ? "use point.withinBBox() or point.distance()"
                        : "add it to a time and compare that, or compare duration.inSeconds(a, b).seconds"));
      }
    }
    checkComparable(left, right, syntax);
    checkComparable(right, left, syntax);
  }

  /** The same for {@code value IN list}. */
  void checkMembership(Expr value, Expr list, ParserRuleContext syntax) {
    Types elements = ofElements(list);
    if (of(value).isAmong(Types.COMPOUND) || elements.isAmong(Types.COMPOUND)) {
      requireComparable(of(value), elements, Position.of(syntax));
    }
  }

  /** The same for the tests of strings. */
  void checkIsText(BinaryOperator operator, Expr left, Expr right, ParserRuleContext syntax) {
    for (Expr side : List.of(left, right)) {
      if (of(side).isAmong(Types.COMPOUND)) {
        expect(side, Types.STRING, operator.symbol(), syntax);
      }
    }
  }

  static void requireComparable(Types a, Types b, Position position) {
    if (!a.fits(b) && !b.fits(a)) {
      throw position.bad(
          "cannot compare "
              + a
              + " with "
              + b
              + "; convert one, as with date(), datetime() or toString()");
    }
  }

  private void checkComparable(Expr one, Expr other, ParserRuleContext syntax) {
    if (of(one).isAmong(Types.COMPOUND)) {
      requireComparable(of(one), of(other), Position.of(syntax));
      parameters.noteCompared(other, of(one), Position.of(syntax));
    }
  }

  private static Types ofArithmetic(BinaryOperator operator, Types a, Types b) {
    Types result = a.fits(Types.NUMBER) && b.fits(Types.NUMBER) ? Types.NUMBER : Types.NULL;
    Types shifted = b.fits(Types.DURATION) ? a.and(Types.TEMPORAL) : Types.NULL;
    Types scaled = b.fits(Types.NUMBER) ? a.and(Types.DURATION) : Types.NULL;
    return switch (operator) {
      case ADD -> {
        Types joined = a.or(b).and(Types.STRING.or(Types.LIST));
        yield result
            .or(shifted)
            .or(a.fits(Types.DURATION) ? b.and(Types.TEMPORAL) : Types.NULL)
            .or(joined);
      }
      case SUBTRACT -> result.or(shifted);
      case MULTIPLY ->
          result.or(scaled).or(a.fits(Types.NUMBER) ? b.and(Types.DURATION) : Types.NULL);
      case DIVIDE -> result.or(scaled);
      default -> result;
    };
  }

  Types of(Expr expr) {
    return switch (expr) {
      case Literal _, Parameter _ ->
          parameters.isConstant(expr) ? ofValue(parameters.valueOf(expr)) : Types.ANY;
      case Variable e -> slots.get(e.slot());
      case Expr.Timestamp _, Expr.Count _ -> Types.INTEGER;
      case Expr.HasLabel _,
          Expr.And _,
          Expr.Or _,
          Expr.Tentative _,
          Expr.Quantified _,
          Expr.Exists _ ->
          Types.BOOLEAN;
      case Expr.ListOf _, Expr.Comprehension _, Expr.Collect _ -> Types.LIST;
      case Expr.MapOf _ -> Types.MAP;
      case Expr.Call e -> e.function().result();
      case Expr.Unary e ->
          switch (e.operator()) {
            case NEGATE, PLUS -> of(e.operand()).and(AMOUNT);
            case NOT, IS_NULL, IS_NOT_NULL -> Types.BOOLEAN;
          };
      case Expr.Binary e ->
          switch (e.operator()) {
            case CONCATENATE -> Types.STRING.or(Types.LIST);
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, POWER ->
                ofArithmetic(e.operator(), of(e.left()), of(e.right()));
            default -> Types.BOOLEAN;
          };
      case Expr.Property e ->
          of(e.subject()).isAmong(Types.COMPOUND) ? Types.NUMBER.or(Types.STRING) : Types.ANY;
      case Expr.Coalesce _, Expr.Case _, Expr.Reduce _ -> Types.ANY;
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
