package dev.abreast.cypher;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.check.Checker;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.syntax.Syntax;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.ValueType;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Condition;
import dev.abreast.model.Condition.Constant;
import dev.abreast.model.Condition.Operation;
import dev.abreast.model.Condition.Operator;
import dev.abreast.model.Condition.Side;
import dev.abreast.model.DeclaredType;
import dev.abreast.model.DeclaredType.Kind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the Cypher after REQUIRE into a {@link Condition}, or refuses what that can't say. */
final class ConditionReader {
  /** In the order of the names that {@link #read} takes. */
  static final List<Side> SIDES = List.of(Side.OWN, Side.START, Side.END);

  private static final int MOST_PARTS = 200;
  private static final int MOST_CHARS = 16_384;

  /** Its {@link ConditionText} has up to two brackets for each, and must be readable again. */
  private static final int MOST_LEVELS = 20;

  private final Position position;
  private final boolean isOfEdges;
  private final List<@Nullable Object> arguments;

  private ConditionReader(Position position, boolean isOfEdges, List<@Nullable Object> arguments) {
    this.position = position;
    this.isOfEdges = isOfEdges;
    this.arguments = arguments;
  }

  /**
   * Reads a condition.
   *
   * @param position where the text stands in its statement
   * @param names the variable of each {@link Side} that the pattern has, or null
   * @param premises it need only hold where all of these do
   */
  static Condition read(
      String text, Position position, List<@Nullable String> names, List<Condition> premises) {
    String inPlace = "\n".repeat(position.line() - 1) + " ".repeat(position.column() - 1) + text;
    Query query = Checker.checkConstraint(Syntax.parseCondition(inPlace), names);
    if (!query.parameterNames().isEmpty()) {
      throw position.unsupported("a constraint's condition takes no parameter; write its value");
    }
    Expr test = ((Clause.Filter) query.shape().clauses().getFirst()).conditions().getFirst();
    Condition condition =
        new ConditionReader(position, names.size() > 1, query.arguments(Map.of())).of(test);
    if (!premises.isEmpty()) {
      condition = new Operation(Operator.OR, not(and(premises)), condition);
    }
    if (!fits(condition, MOST_LEVELS, new int[] {MOST_PARTS})
        || ConditionText.of(condition).length() > MOST_CHARS) {
      throw position.unsupported(
          "a constraint's condition has at most %d operators and operands, %d levels and %,d characters"
              .formatted(MOST_PARTS, MOST_LEVELS, MOST_CHARS));
    }
    return condition;
  }

  /** It stops at the limit, since a part that is used twice doubles at each level. */
  private static boolean fits(Condition condition, int levels, int[] partsLeft) {
    return levels > 0
        && partsLeft[0]-- > 0
        && condition.operands().stream().allMatch(each -> fits(each, levels - 1, partsLeft));
  }

  private Condition of(Expr expr) {
    return switch (expr) {
      case Expr.Literal(var value) -> constant(value);
      case Expr.Parameter(int index) -> constant(arguments.get(index));
      case Expr.Property(Expr.Variable element, String name) ->
          new Condition.Property(sideOf(element), ConstraintStatement.storable(name, position));
      case Expr.HasLabel(Expr.Variable vertex, String label)
          when !isOfEdges || sideOf(vertex) != Side.OWN ->
          new Condition.HasLabel(sideOf(vertex), ConstraintStatement.storable(label, position));
      case Expr.And(var operands) -> and(all(operands));
      case Expr.Or(var operands) -> new Operation(Operator.OR, all(operands));
      case Expr.Unary(var operator, var operand) ->
          switch (operator) {
            case NOT -> not(of(operand));
            case IS_NULL -> new Operation(Operator.IS_NULL, of(operand));
            case IS_NOT_NULL -> isPresent(of(operand));
            case NEGATE -> new Operation(Operator.NEGATE, of(operand));
            case PLUS -> throw refusal("a + before a value");
          };
      case Expr.Binary(var operator, var left, var right) -> binary(operator, of(left), of(right));
      case Expr.Coalesce(var operands)
          when operands.getFirst() instanceof Expr.Call test
              && test.function() == ScalarFunction.HAS_TYPE ->
          hasType(test, operands.getLast().equals(new Expr.Literal(true)));
      case Expr.Coalesce(var operands) -> new Operation(Operator.COALESCE, all(operands));
      case Expr.Case choice -> choice(choice);
      case Expr.Call call ->
          switch (call.function()) {
            case ABS -> new Operation(Operator.ABS, all(call.arguments()));
            case SIZE -> new Operation(Operator.SIZE, all(call.arguments()));
            case NOW -> throw refusal("the clock");
            default -> throw refusal(call.function().label());
          };
      case Expr.Timestamp _ -> throw refusal("the clock");
      case Expr.Subquery _ -> throw refusal("a pattern");
      case Expr.ListOf _ -> throw refusal("a list of anything but constants");
      case Expr.Quantified _, Expr.Comprehension _, Expr.Reduce _ -> throw refusal("a loop");
      default ->
          throw refusal("a map, an edge's type, a part of a value, or a whole vertex or edge");
    };
  }

  private List<Condition> all(List<Expr> operands) {
    return operands.stream().map(this::of).toList();
  }

  private static Side sideOf(Expr.Variable element) {
    return SIDES.get(element.slot());
  }

  private Condition constant(@Nullable Object value) {
    if (value != null
        && !(value instanceof List<?> list
            ? list.stream().allMatch(ConditionReader::isPlain)
            : isPlain(value))) {
      throw refusal(
          "a map, a point, a duration, half of a surrogate pair, or a null or a list inside a list");
    }
    return new Constant(value instanceof List<?> list ? List.copyOf(list) : value);
  }

  private static boolean isPlain(@Nullable Object value) {
    return value instanceof String text
        ? StandardCharsets.UTF_8.newEncoder().canEncode(text)
        : value != null && Types.SCALAR.or(Types.INSTANT).contains(ValueType.of(value));
  }

  private Condition binary(BinaryOperator operator, Condition left, Condition right) {
    return switch (operator) {
      case MATCHES, POWER, CONCATENATE -> throw refusal(operator.symbol());
      default -> {
        if (operator == BinaryOperator.CONTAINS && !(right instanceof Constant)) {
          throw refusal("anything but a constant after CONTAINS");
        }
        if (operator == BinaryOperator.ADD
            && Stream.of(left, right)
                .anyMatch(
                    side -> side instanceof Constant(var value) && !(value instanceof Number))) {
          throw refusal("+ for anything but numbers");
        }
        yield new Operation(Operator.valueOf(operator.name()), left, right);
      }
    };
  }

  private Condition hasType(Expr.Call test, boolean mayBeNull) {
    Kind kind =
        switch (ValueType.valueOf(
            String.valueOf(((Expr.Literal) test.arguments().getLast()).value()))) {
          case BOOLEAN -> Kind.BOOLEAN;
          case STRING -> Kind.STRING;
          case INTEGER -> Kind.INTEGER;
          case FLOAT -> Kind.FLOAT;
          case DATE -> Kind.DATE;
          case LOCAL_TIME -> Kind.LOCAL_TIME;
          case TIME -> Kind.ZONED_TIME;
          case LOCAL_DATE_TIME -> Kind.LOCAL_DATETIME;
          case DATE_TIME -> Kind.ZONED_DATETIME;
          case DURATION -> Kind.DURATION;
          case POINT -> Kind.POINT;
          default -> throw refusal("a type that no property has");
        };
    Condition value = of(test.arguments().getFirst());
    Condition fits = new Condition.HasType(value, new DeclaredType(List.of(kind), List.of()));
    return mayBeNull ? fits : and(List.of(fits, isPresent(value)));
  }

  private Condition choice(Expr.Case choice) {
    List<Condition> operands = new ArrayList<>();
    Condition subject = choice.subject() == null ? null : of(choice.subject());
    for (Expr.When branch : choice.branches()) {
      operands.add(
          subject == null
              ? of(branch.test())
              : new Operation(Operator.EQUAL, subject, of(branch.test())));
      operands.add(of(branch.result()));
    }
    operands.add(of(choice.otherwise()));
    return new Operation(Operator.CASE, List.copyOf(operands));
  }

  private static Condition isPresent(Condition value) {
    return not(new Operation(Operator.IS_NULL, value));
  }

  private static Condition not(Condition test) {
    return new Operation(Operator.NOT, test);
  }

  /** It is flat, as the checker will make it of its text. */
  private static Condition and(List<Condition> tests) {
    List<Condition> flat =
        tests.stream()
            .flatMap(test ->
                test instanceof Operation inner && inner.operator() == Operator.AND
                    ? inner.operands().stream()
                    : Stream.of(test))
            .toList();
    return flat.size() == 1 ? flat.getFirst() : new Operation(Operator.AND, flat);
  }

  private AbreastException refusal(String what) {
    return position.unsupported("a constraint's condition cannot use " + what);
  }
}
