package dev.abreast.cypher.check;

import dev.abreast.cypher.Query;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Literal;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.grammar.CypherParser;
import dev.abreast.cypher.grammar.CypherParser.AndContext;
import dev.abreast.cypher.grammar.CypherParser.ComparisonContext;
import dev.abreast.cypher.grammar.CypherParser.ExpressionContext;
import dev.abreast.cypher.grammar.CypherParser.LookupContext;
import dev.abreast.cypher.grammar.CypherParser.NotContext;
import dev.abreast.cypher.grammar.CypherParser.ParameterAtomContext;
import dev.abreast.cypher.grammar.CypherParser.PowerContext;
import dev.abreast.cypher.grammar.CypherParser.PredicateContext;
import dev.abreast.cypher.grammar.CypherParser.ProductContext;
import dev.abreast.cypher.grammar.CypherParser.SignedContext;
import dev.abreast.cypher.grammar.CypherParser.SumContext;
import dev.abreast.cypher.grammar.CypherParser.TestContext;
import dev.abreast.cypher.grammar.CypherParser.VariableContext;
import dev.abreast.cypher.grammar.CypherParser.WhereContext;
import dev.abreast.cypher.grammar.CypherParser.XorContext;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.syntax.QueryLimits;
import dev.abreast.cypher.syntax.Syntax;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.model.BrokenInvariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** Checks operators, from OR down to property lookups. */
final class Expressions {
  private final Checker checker;

  /** A MATCH binds its named paths after its conditions, which therefore compute them in place. */
  private final Map<Variable, Expr> unboundPaths = new HashMap<>();

  /** The value of each variable in which a subquery's WITH holds such a path. */
  private final Map<Variable, Expr> heldPaths = new HashMap<>();

  private int depth;
  private int operands;
  private int repeatedChars;

  Expressions(Checker checker) {
    this.checker = checker;
  }

  static Expr and(List<Expr> operands) {
    List<Expr> flat = operands.stream().flatMap(operand -> conjuncts(operand).stream()).toList();
    return flat.size() == 1 ? flat.getFirst() : new Expr.And(flat);
  }

  static Expr or(List<Expr> operands) {
    return operands.size() == 1 ? operands.getFirst() : new Expr.Or(List.copyOf(operands));
  }

  static List<Expr> conjuncts(Expr condition) {
    return condition instanceof Expr.And and ? and.operands() : List.of(condition);
  }

  void beginInlining(Map<Variable, Expr> paths) {
    unboundPaths.putAll(paths);
  }

  void endInlining(Map<Variable, Expr> paths) {
    unboundPaths.keySet().removeAll(paths.keySet());
  }

  Expr variable(VariableContext syntax, Scope scope) {
    return valueOf(scope.resolve(syntax));
  }

  Expr valueOf(Variable variable) {
    return unboundPaths.getOrDefault(variable, variable);
  }

  void noteHeld(Variable variable, Expr value) {
    if (unboundPaths.containsValue(value)) {
      heldPaths.put(variable, value);
    }
  }

  /** Whether one variable only holds the path that another has yet to be bound to. */
  boolean holdsPath(Variable holder, Variable path) {
    return valueOf(path).equals(heldPaths.get(holder));
  }

  List<Expr> conditions(@Nullable WhereContext syntax, Scope scope) {
    return syntax == null ? List.of() : conjuncts(condition(syntax.expression(), scope));
  }

  Expr condition(ExpressionContext syntax, Scope scope) {
    return checker.typing.condition(value(syntax, scope), syntax);
  }

  Expr value(ExpressionContext syntax, Scope scope) {
    Variable key = scope.grouped().isEmpty() ? null : scope.grouped().get(Phrase.of(syntax));
    if (key != null) {
      return key;
    }
    return deeper(
        syntax, 1, () -> junction(syntax.xor(), operand -> xor(operand, scope), Expressions::or));
  }

  private <T extends ParserRuleContext> Expr junction(
      List<T> syntax, Function<T, Expr> check, Function<List<Expr>, Expr> join) {
    return join.apply(logical(syntax, check));
  }

  private <T extends ParserRuleContext> List<Expr> logical(
      List<T> syntax, Function<T, Expr> check) {
    if (syntax.size() == 1) {
      return List.of(check.apply(syntax.getFirst()));
    }
    List<Expr> conditions = new ArrayList<>();
    for (T operand : syntax) {
      conditions.add(
          checker.typing.condition(deeper(operand, 1, () -> check.apply(operand)), operand));
    }
    return conditions;
  }

  private Expr xor(XorContext syntax, Scope scope) {
    Function<AndContext, Expr> conjunction =
        and -> junction(and.not(), not -> not(not, scope), Expressions::and);
    return deeper(
        syntax,
        syntax.getChildCount() / 2,
        () ->
            logical(syntax.and(), conjunction).stream()
                .reduce((left, right) -> new Expr.Binary(BinaryOperator.XOR, left, right))
                .orElseThrow());
  }

  private Expr not(NotContext syntax, Scope scope) {
    int nots = syntax.getChildCount() - 1;
    Expr result = deeper(syntax, nots, () -> comparison(syntax.comparison(), scope));
    for (int i = 0; i < nots; i++) {
      result = new Expr.Unary(UnaryOperator.NOT, checker.typing.condition(result, syntax));
    }
    return result;
  }

  /** {@code a < b < c} is {@code a < b AND b < c}. */
  private Expr comparison(ComparisonContext syntax, Scope scope) {
    List<PredicateContext> sides = syntax.predicate();
    if (sides.size() == 1) {
      return predicate(sides.getFirst(), scope);
    }
    var draws = new Draws(checker, syntax);
    Map<PredicateContext, Expr> drawn = new HashMap<>();
    for (PredicateContext side : sides.subList(1, sides.size() - 1)) {
      repeat(side);
      if (checker.allowsRandomValues && Draws.areIn(side)) {
        drawn.put(side, draws.once(predicate(side, scope)));
      }
    }
    List<Expr> pairs = new ArrayList<>();
    for (int i = 0; i < syntax.operators.size(); i++) {
      pairs.add(
          chain(
              sides.subList(i, i + 2),
              syntax.operators.subList(i, i + 1),
              side -> drawn.containsKey(side) ? drawn.get(side) : predicate(side, scope)));
    }
    return draws.around(and(pairs));
  }

  private Expr predicate(PredicateContext syntax, Scope scope) {
    List<TestContext> tests = syntax.test();
    return deeper(
        syntax,
        tests.size(),
        () -> {
          Expr result = sum(syntax.sum(), scope);
          for (TestContext test : tests) {
            result = test(result, test, scope);
          }
          return result;
        });
  }

  private Expr test(Expr subject, TestContext syntax, Scope scope) {
    if (syntax.IS() != null && syntax.NULL().getText().startsWith(Syntax.TYPE_MARK)) {
      return TypeTests.of(subject, syntax, checker.edition);
    }
    if (syntax.IS() != null) {
      return new Expr.Unary(
          syntax.NOT() == null ? UnaryOperator.IS_NULL : UnaryOperator.IS_NOT_NULL, subject);
    }
    return binary(syntax.operator, subject, sum(syntax.sum(), scope), syntax);
  }

  private Expr sum(SumContext syntax, Scope scope) {
    return chain(syntax.product(), syntax.operators, operand -> product(operand, scope));
  }

  private Expr product(ProductContext syntax, Scope scope) {
    return chain(syntax.power(), syntax.operators, operand -> power(operand, scope));
  }

  private Expr power(PowerContext syntax, Scope scope) {
    return chain(syntax.signed(), syntax.operators, operand -> signed(operand, scope));
  }

  /** Operators of one precedence, which bind from the left. */
  private <T extends ParserRuleContext> Expr chain(
      List<T> syntax, List<Token> operators, Function<T, Expr> check) {
    if (operators.isEmpty()) {
      return check.apply(syntax.getFirst());
    }
    return deeper(
        syntax.getFirst(),
        operators.size(),
        () -> {
          Expr result = check.apply(syntax.getFirst());
          for (int i = 0; i < operators.size(); i++) {
            result =
                binary(operators.get(i), result, check.apply(syntax.get(i + 1)), syntax.get(i));
          }
          return result;
        });
  }

  private Expr binary(Token token, Expr left, Expr right, ParserRuleContext syntax) {
    BinaryOperator operator = operator(token);
    switch (operator) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, POWER ->
          checker.typing.checkArithmetic(operator, left, right, syntax);
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          checker.typing.checkComparison(operator, left, right, syntax);
      case IN ->
          checker.typing.checkMembership(
              left, checker.typing.expect(right, Types.LIST, "IN", syntax), syntax);
      case STARTS_WITH, ENDS_WITH, CONTAINS, MATCHES ->
          checker.typing.checkIsText(operator, left, right, syntax);
      default -> {}
    }
    return new Expr.Binary(operator, left, right);
  }

  private static BinaryOperator operator(Token token) {
    return switch (token.getType()) {
      case CypherParser.EQ -> BinaryOperator.EQUAL;
      case CypherParser.NE -> BinaryOperator.NOT_EQUAL;
      case CypherParser.LT -> BinaryOperator.LESS;
      case CypherParser.LE -> BinaryOperator.LESS_OR_EQUAL;
      case CypherParser.GT -> BinaryOperator.GREATER;
      case CypherParser.GE -> BinaryOperator.GREATER_OR_EQUAL;
      case CypherParser.STARTS -> BinaryOperator.STARTS_WITH;
      case CypherParser.ENDS -> BinaryOperator.ENDS_WITH;
      case CypherParser.CONTAINS -> BinaryOperator.CONTAINS;
      case CypherParser.MATCHES -> BinaryOperator.MATCHES;
      case CypherParser.IN -> BinaryOperator.IN;
      case CypherParser.PLUS -> BinaryOperator.ADD;
      case CypherParser.MINUS -> BinaryOperator.SUBTRACT;
      case CypherParser.CONCATENATE -> BinaryOperator.CONCATENATE;
      case CypherParser.STAR -> BinaryOperator.MULTIPLY;
      case CypherParser.SLASH -> BinaryOperator.DIVIDE;
      case CypherParser.PERCENT -> BinaryOperator.MODULO;
      case CypherParser.CARET -> BinaryOperator.POWER;
      default -> throw new BrokenInvariant("the grammar has an unknown operator: " + token);
    };
  }

  Expr signed(SignedContext syntax, Scope scope) {
    boolean negative = isNegativeNumber(syntax);
    List<Token> signs = syntax.signs.subList(0, syntax.signs.size() - (negative ? 1 : 0));
    Expr result =
        deeper(
            syntax,
            syntax.getChildCount() - 1,
            () ->
                negative
                    ? checker.parameters.constant(Literals.negative(syntax.getStop()))
                    : lookups(syntax, scope));
    if (!checker.parameters.isConstant(result)) {
      count(syntax);
    }
    for (Token sign : signs.reversed()) {
      boolean minus = sign.getType() == CypherParser.MINUS;
      checker.typing.expect(result, minus ? Typing.AMOUNT : Types.NUMBER, sign.getText(), syntax);
      result = new Expr.Unary(minus ? UnaryOperator.NEGATE : UnaryOperator.PLUS, result);
    }
    return result;
  }

  private static boolean isNegativeNumber(SignedContext syntax) {
    int type = syntax.getStop().getType();
    return (type == CypherParser.INTEGER || type == CypherParser.FLOAT)
        && !syntax.signs.isEmpty()
        && syntax.signs.getLast().getType() == CypherParser.MINUS;
  }

  private Expr lookups(SignedContext syntax, Scope scope) {
    List<LookupContext> lookups = syntax.lookup();
    // The longest start of it that is a grouping key stands for that key.
    Expr result = null;
    int done = 0;
    if (!scope.grouped().isEmpty()) {
      List<ParseTree> start = new ArrayList<>(List.of(syntax.atom()));
      for (LookupContext lookup : lookups) {
        start.add(lookup);
        Variable key = scope.grouped().get(Phrase.of(start));
        if (key != null) {
          result = key;
          done = start.size() - 1;
        }
      }
    }
    if (result == null && readsClaim(syntax)) {
      String name = Query.AUTH + "." + Literals.name(lookups.get(done++).name());
      result = checker.parameters.named(name, Position.of(syntax));
    } else if (result == null) {
      result = checker.atoms.atom(syntax.atom(), scope);
    }
    for (LookupContext lookup : lookups.subList(done, lookups.size())) {
      result = lookup(result, lookup, scope);
    }
    return syntax.labels() == null ? result : labelTest(result, syntax);
  }

  private static boolean readsClaim(SignedContext syntax) {
    return syntax.atom() instanceof ParameterAtomContext atom
        && atom.getText().equals("$" + Query.AUTH)
        && !syntax.lookup().isEmpty()
        && syntax.lookup(0).name() != null;
  }

  private Expr labelTest(Expr subject, SignedContext syntax) {
    checker.typing.expect(subject, Types.ENTITY, "a label test", syntax);
    if (subject instanceof Variable) {
      return Labels.test(subject, syntax.labels());
    }
    // The test may repeat its subject, so a loop over one element gives that a name.
    Variable once = checker.variable(null, Types.ENTITY, syntax);
    return new Expr.Quantified(
        Quantifier.ALL,
        once,
        new Expr.ListOf(List.of(subject)),
        Labels.test(once, syntax.labels()));
  }

  private Expr lookup(Expr subject, LookupContext syntax, Scope scope) {
    if (syntax.name() != null) {
      if (!checker.typing.of(subject).fits(Types.COMPOUND)) {
        checker.typing.expect(subject, Types.KEYED, "a property lookup", syntax);
      }
      return new Expr.Property(subject, Literals.name(syntax.name()));
    }
    List<Expr> arguments = new ArrayList<>(List.of(subject));
    arguments.add(syntax.from == null ? new Literal(0L) : value(syntax.from, scope));
    if (syntax.to != null) {
      arguments.add(value(syntax.to, scope));
    }
    return checker.calls.apply(
        syntax.DOTS() == null ? ScalarFunction.INDEX : ScalarFunction.SLICE, arguments, syntax);
  }

  /** Counts an operand that is no constant. */
  void count(ParserRuleContext syntax) {
    if (++operands > checker.most(QueryLimits.OPERANDS)) {
      throw Position.of(syntax).tooMany(QueryLimits.OPERANDS, "operands");
    }
  }

  /** Counts text that is about to be checked once more. Nested, that would double at each level. */
  void repeat(ParserRuleContext syntax) {
    repeatedChars += syntax.getStop().getStopIndex() - syntax.getStart().getStartIndex() + 1;
    if (repeatedChars > QueryLimits.TEXT_CHARS) {
      throw Position.of(syntax)
          .tooMany(QueryLimits.TEXT_CHARS, "characters in operands that are used twice");
    }
  }

  int repeatedChars() {
    return repeatedChars;
  }

  private Expr deeper(ParserRuleContext syntax, int levels, Supplier<Expr> check) {
    depth += levels;
    if (depth > QueryLimits.EXPRESSION_DEPTH) {
      throw Position.of(syntax)
          .tooMany(QueryLimits.EXPRESSION_DEPTH, "operators inside one another");
    }
    Expr result = check.get();
    depth -= levels;
    return result;
  }
}
