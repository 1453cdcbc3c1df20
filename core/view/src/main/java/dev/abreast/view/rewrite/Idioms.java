package dev.abreast.view.rewrite;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.List;

/**
 * Spells an expression in the one way that the planner knows.
 *
 * <pre>{@code
 * NOT n.p <> $x                      n.p = $x
 * coalesce(n.p, 0) > 5               n.p > 5
 * any(x IN $all WHERE n.p = x)       n.p IN $all
 * $x IN [n.p, n.q]                   n.p = $x OR n.q = $x
 * size([(n)-->(m) | m]) > 0          EXISTS { (n)-->(m) }
 * n[$name], $label IN labels(n)      n.age, n:Item
 * }</pre>
 */
final class Idioms {
  private static final Expr TRUE = new Expr.Literal(true);

  /** An IN over a written list with more elements than this stays one. */
  private static final int FEW_ELEMENTS = 8;

  private final Context context;
  private final Facts facts;

  private Idioms(Context context) {
    this.context = context;
    this.facts = context.facts();
  }

  static Block apply(Block block, Context context) {
    return Trees.with(block, Trees.map(block.clauses(), new Idioms(context)::clause));
  }

  private Clause clause(Clause clause) {
    if (Trees.barrierOf(clause).hidesAny()) {
      return clause;
    }
    if (clause instanceof Clause.Unwind(int stage, Expr.Collect(Block rows), var element, var place)
        && place == null) {
      List<Clause> named = List.of(Trees.let(stage, element, rows.columns().getFirst()));
      return new Clause.Apply(
          stage, Trees.block(Trees.concat(rows.clauses(), named), List.of(element)), false);
    }
    boolean tests = clause instanceof Clause.Match || clause instanceof Clause.Filter;
    Clause plain = Trees.mapExpressions(clause, expr -> Trees.mapParts(expr, this::value));
    return tests ? Trees.mapConditions(plain, this::condition) : plain;
  }

  private Expr value(Expr expr) {
    return switch (expr) {
      case Expr.Unary(var operator, var operand) when operator == UnaryOperator.NOT ->
          negation(operand);
      case Expr.Binary binary when binary.operator() == BinaryOperator.IN -> membership(binary);
      case Expr.Binary binary -> comparison(binary);
      case Expr.Quantified loop -> quantified(loop);
      case Expr.Call(var function, var arguments)
          when arguments.size() == 1 && arguments.getFirst() instanceof Expr.Collect(Block rows) ->
          switch (function) {
            case SIZE -> new Expr.Count(Trees.block(rows.clauses(), List.of()));
            case IS_EMPTY -> Trees.not(new Expr.Exists(Trees.block(rows.clauses(), List.of())));
            default -> expr;
          };
      case Expr.Call(var function, var arguments)
          when function == ScalarFunction.INDEX
              && arguments.getFirst() instanceof Variable
              && facts.is(arguments.getFirst(), Types.ENTITY) -> {
        String name = context.nameIn(arguments.getLast());
        yield name == null ? expr : new Expr.Property(arguments.getFirst(), name);
      }
      case Expr.Or(var operands) ->
          new Expr.Or(operands.stream().flatMap(each -> Trees.disjuncts(each).stream()).toList());
      default -> expr;
    };
  }

  /** {@code NOT a < b} stays, since it is true of NaN. */
  private Expr negation(Expr operand) {
    return switch (operand) {
      case Expr.Unary(var inner, var test)
          when inner == UnaryOperator.NOT && facts.is(test, Types.BOOLEAN) ->
          test;
      case Expr.Unary(var inner, var value) when inner == UnaryOperator.IS_NULL ->
          Trees.isNotNull(value);
      case Expr.Unary(var inner, var value) when inner == UnaryOperator.IS_NOT_NULL ->
          Trees.isNull(value);
      case Expr.Binary(var inner, var left, var right) when inner == BinaryOperator.NOT_EQUAL ->
          Trees.equal(left, right);
      case Expr.Or(var operands)
          when !facts.canFail(operand) && operands.stream().anyMatch(Idioms::isNegative) ->
          new Expr.And(Trees.map(operands, this::negation));
      case Expr.And(var operands)
          when !facts.canFail(operand) && operands.stream().allMatch(Idioms::isNegative) ->
          new Expr.Or(Trees.map(operands, this::negation));
      default -> Trees.not(operand);
    };
  }

  private static boolean isNegative(Expr test) {
    return (test instanceof Expr.Unary unary && unary.operator() == UnaryOperator.NOT)
        || (test instanceof Expr.Binary binary && binary.operator() == BinaryOperator.NOT_EQUAL);
  }

  private Expr membership(Expr.Binary test) {
    if (test.right() instanceof Expr.Call(var function, var arguments)
        && function == ScalarFunction.LABELS
        && facts.is(arguments.getFirst(), Types.VERTEX)) {
      String label = context.nameIn(test.left());
      return label == null ? test : new Expr.HasLabel(arguments.getFirst(), label);
    }
    boolean listsProperties =
        test.right() instanceof Expr.ListOf(var elements)
            && !elements.isEmpty()
            && elements.size() <= FEW_ELEMENTS
            && elements.stream().allMatch(each -> each instanceof Expr.Property(Variable _, _));
    return listsProperties && Answer.isQuestion(test.left()) && !facts.canFail(test)
        ? Trees.anyOf(Trees.map(test.right().children(), each -> Trees.equal(each, test.left())))
        : test;
  }

  private Expr comparison(Expr.Binary test) {
    BinaryOperator mirrored = Trees.mirrored(test.operator());
    if (mirrored == null) {
      return test;
    }
    if (test.left() instanceof Expr.Count count) {
      return existence(count, test.operator(), test.right(), test);
    }
    if (test.right() instanceof Expr.Count count) {
      return existence(count, mirrored, test.left(), test);
    }
    if (mirrored == test.operator()
        && !Answer.isQuestion(test.left())
        && facts.is(test.left(), Types.LIST)
        && context.ask(Trees.equal(test.right(), new Expr.ListOf(List.of()))).isTrue()) {
      Expr isEmpty = new Expr.Call(ScalarFunction.IS_EMPTY, List.of(test.left()));
      return mirrored == BinaryOperator.EQUAL ? isEmpty : Trees.not(isEmpty);
    }
    boolean isAsItSays =
        test.operator() == BinaryOperator.EQUAL
            && test.right().equals(TRUE)
            && !(test.left() instanceof Variable)
            && !Answer.isQuestion(test.left())
            && facts.is(test.left(), Types.BOOLEAN);
    return isAsItSays ? test.left() : test;
  }

  private Expr existence(Expr.Count count, BinaryOperator operator, Expr number, Expr written) {
    boolean comparesWithOne =
        operator == BinaryOperator.GREATER_OR_EQUAL || operator == BinaryOperator.LESS;
    if (!context.ask(Trees.equal(number, new Expr.Literal(comparesWithOne ? 1L : 0L))).isTrue()) {
      return written;
    }
    Expr exists = new Expr.Exists(count.body());
    return switch (operator) {
      case GREATER, GREATER_OR_EQUAL, NOT_EQUAL -> exists;
      default -> Trees.not(exists);
    };
  }

  private Expr quantified(Expr.Quantified loop) {
    BinaryOperator wanted =
        loop.quantifier() == Quantifier.ALL ? BinaryOperator.NOT_EQUAL : BinaryOperator.EQUAL;
    if (loop.quantifier() == Quantifier.SINGLE
        || loop.quantifier() == Quantifier.EACH
        || !(loop.test() instanceof Expr.Binary(var operator, var left, var right))
        || operator != wanted
        || !loop.test().children().contains(loop.element())) {
      return loop;
    }
    Expr sought = left.equals(loop.element()) ? right : left;
    if (Trees.readsAny(sought, List.of(loop.element())) || facts.canFail(sought)) {
      return loop;
    }
    Expr isAmong = new Expr.Binary(BinaryOperator.IN, sought, loop.list());
    return loop.quantifier() == Quantifier.ANY ? isAmong : Trees.not(isAmong);
  }

  /** The forms that hold only where false is as null. */
  private Expr condition(Expr test) {
    return switch (test) {
      case Expr.Or(var operands) -> new Expr.Or(Trees.map(operands, this::alternative));
      case Expr.And(var operands) when !facts.canFail(test) ->
          new Expr.And(Trees.map(operands, this::condition));
      case Expr.Coalesce(var operands) when operands.size() == 2 && rejects(operands.getLast()) ->
          operands.getFirst();
      case Expr.Case(var subject, var branches, var otherwise)
          when subject == null
              && branches.size() == 1
              && branches.getFirst().result().equals(TRUE)
              && rejects(otherwise)
              && !facts.canFailAsTest(branches.getFirst().test()) ->
          branches.getFirst().test();
      case Expr.Binary(var operator, Expr.Coalesce(var operands), var other)
          when operands.size() == 2
              && (Trees.mirrored(operator) != null || operator == BinaryOperator.IN)
              && context.ask(new Expr.Binary(operator, operands.getLast(), other)).rejects() ->
          new Expr.Binary(operator, operands.getFirst(), other);
      case Expr.Binary(var operator, Expr.Call(var function, var arguments), var number)
          when operator == BinaryOperator.GREATER
              && function == ScalarFunction.SIZE
              && arguments.getFirst() instanceof Expr.Comprehension loop
              && !facts.canFail(loop)
              && context.ask(Trees.equal(number, new Expr.Literal(0L))).isTrue() ->
          new Expr.Quantified(Quantifier.ANY, loop.element(), loop.list(), loop.filter());
      default -> test;
    };
  }

  private static boolean rejects(Expr test) {
    return test instanceof Expr.Literal(var value) && (value == null || value.equals(false));
  }

  /** Alternatives are sought together if each has the same property on its left. */
  private Expr alternative(Expr test) {
    return test instanceof Expr.Binary(var operator, Expr.Parameter value, Expr.Property property)
            && operator == BinaryOperator.EQUAL
        ? Trees.equal(property, value)
        : condition(test);
  }
}
