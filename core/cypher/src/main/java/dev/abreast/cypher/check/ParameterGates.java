package dev.abreast.cypher.check;

import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Handling;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Computes before the whole query those parts of a permission that read only parameters, such as
 * {@code toLower($code)}. If the caller makes one fail, the query then fails whatever the rows are.
 * In its place, that error would tell whether a hidden row has passed another filter.
 */
final class ParameterGates {
  private static final Expr UNKNOWN = new Expr.Literal(null);
  private static final Expr TRUE = new Expr.Literal(true);

  private final Origins origins;

  /** The conditions so far that read no row, and may keep every row from a later one. */
  private final List<Expr> switches = new ArrayList<>();

  /** Those by which the caller can search among the values of rows. */
  private final List<Expr> filters = new ArrayList<>();

  private final List<Expr> gates = new ArrayList<>();

  ParameterGates(Origins origins) {
    this.origins = origins;
  }

  /** Goes through the clauses of a block, whose switches hold only there. */
  List<Clause> inBlock(Supplier<List<Clause>> clauses) {
    int outer = switches.size();
    List<Clause> all = clauses.get();
    switches.subList(outer, switches.size()).clear();
    return all;
  }

  /** Takes each condition that goes before or beside the permissions that are added next. */
  void note(Expr condition) {
    if (isKnown(condition, Set.of())) {
      switches.add(Expr.Tentative.orFalse(Forms.orFalse(condition)));
    } else if (origins.comparesElements(condition) || origins.searches(condition)) {
      filters.add(condition);
    }
  }

  /** Takes a permission whose errors count. */
  void add(Expr permission) {
    Expr risk = riskOf(permission, Set.of());
    if (origins.isSteered(risk) && !filters.stream().allMatch(permission::equals)) {
      gates.add(new Expr.And(Stream.concat(switches.stream(), Stream.of(risk)).toList()));
    }
  }

  /** Returns the new shape, and keeps each of the writes behind the same clause. */
  Block putFirst(Block shape, List<WritingQuery.Step> writes) {
    Block gated = ClaimGates.putFirst(gates, Handling.COUNTS, shape);
    int added = gated.clauses().size() - shape.clauses().size();
    writes.replaceAll(step ->
        new WritingQuery.Step(step.position() + added, step.order(), step.ties(), step.write()));
    return gated;
  }

  /**
   * What is left of an expression without its rows. It gives null, or fails if a part that some row
   * could come to does.
   *
   * @param given the variables of the loops around it whose lists are known
   */
  private Expr riskOf(Expr part, Set<Variable> given) {
    if (!origins.isSteered(part)) {
      return UNKNOWN;
    }
    if (isKnown(part, given)) {
      return part.children().isEmpty() ? UNKNOWN : computing(List.of(part));
    }
    return switch (part) {
      case Expr.And _, Expr.Or _ -> riskOfJunction(part, given);
      case Expr.Case choice -> riskOfChoice(choice, given);
      case Expr.Quantified loop -> riskOfLoop(loop.element(), loop.list(), loop.test(), given);
      case Expr.Comprehension(var element, var list, var filter, var result) ->
          riskOfLoop(element, list, choice(filter, result, UNKNOWN), given);
      case Expr.Binary(var operator, var left, var right)
          when (operator == BinaryOperator.IN || operator == BinaryOperator.MATCHES)
              && isKnown(right, given)
              && origins.isSteered(right) ->
          computing(
              List.of(riskOf(left, given), new Expr.Binary(operator, new Expr.Literal(""), right)));
      default -> computing(part.children().stream().map(each -> riskOf(each, given)).toList());
    };
  }

  /** An operand that reads no row may decide, as in {@code $n = 0 OR l.km > 1 / $n}. */
  private Expr riskOfJunction(Expr junction, Set<Variable> given) {
    Expr rest = junction.mapOperands(each -> testOf(each, given));
    return origins.isSteered(rest) ? computing(List.of(rest)) : UNKNOWN;
  }

  /** The error of a claim only rejects rows. */
  private Expr testOf(Expr test, Set<Variable> given) {
    if (!isKnown(test, given)) {
      return riskOf(test, given);
    }
    return origins.isSteered(test) ? test : Expr.Tentative.orFalse(test);
  }

  private Expr riskOfChoice(Expr.Case choice, Set<Variable> given) {
    Expr subject = choice.subject();
    Expr rest = riskOf(choice.otherwise(), given);
    for (Expr.When branch : choice.branches().reversed()) {
      Expr test =
          subject == null
              ? branch.test()
              : new Expr.Binary(BinaryOperator.EQUAL, subject, branch.test());
      Expr result = riskOf(branch.result(), given);
      rest =
          isKnown(test, given)
              ? choice(testOf(test, given), result, rest)
              : computing(List.of(riskOf(test, given), result, rest));
    }
    return rest;
  }

  private Expr riskOfLoop(Variable element, Expr list, Expr body, Set<Variable> given) {
    if (!isKnown(list, given) || !origins.isSteered(list)) {
      return computing(List.of(riskOf(list, given), riskOf(body, given)));
    }
    Set<Variable> inner = new HashSet<>(given);
    inner.add(element);
    return computing(List.of(new Expr.Comprehension(element, list, TRUE, riskOf(body, inner))));
  }

  private static Expr choice(Expr test, Expr result, Expr otherwise) {
    return new Expr.Case(null, List.of(new Expr.When(test, result)), otherwise);
  }

  /** Null, once some values have been computed. */
  private static Expr computing(List<Expr> values) {
    List<Expr> all = values.stream().filter(each -> !each.equals(UNKNOWN)).toList();
    return all.isEmpty()
        ? UNKNOWN
        : choice(new Expr.Unary(UnaryOperator.IS_NULL, new Expr.ListOf(all)), TRUE, UNKNOWN);
  }

  private static boolean isKnown(Expr value, Set<Variable> given) {
    return given.containsAll(Parts.freeVariables(value))
        && !Forms.drawsUuid(value)
        && Parts.of(value)
            .noneMatch(part -> part instanceof Expr.Subquery || part instanceof Expr.Timestamp);
  }
}
