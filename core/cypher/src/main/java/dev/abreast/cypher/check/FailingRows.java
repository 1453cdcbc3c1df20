package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds a query that calls {@code fail()} for a row, or divides by a written zero, and could give
 * some row once that one is hidden. A call is known to be harmless only where it has the same
 * outcome for all rows, and each row of the result has passed it.
 */
final class FailingRows {
  /** The variables that have one value in all rows. */
  private final Set<Variable> fixed = new HashSet<>();

  private final Checker checker;
  private boolean hasMatched;
  private boolean hasTestedMatch;

  private FailingRows(Checker checker) {
    this.checker = checker;
  }

  static boolean mayGainByHiding(Block query, Checker checker) {
    var rows = new FailingRows(checker);
    return Parts.of(query).anyMatch(rows::isFailure)
        && query.clauses().stream().anyMatch(rows::mayGainAt);
  }

  private boolean mayGainAt(Clause clause) {
    return switch (clause) {
      case Clause.Match match -> {
        hasMatched = true;
        match.conditions().forEach(this::noteGivenById);
        yield match.hops().stream().anyMatch(hop -> hop.search() != null && fails(match))
            || failsBySomeRows(match.conditions());
      }
      case Clause.Filter filter -> failsBySomeRows(filter.conditions());
      case Clause.Let let -> {
        let.bindings().stream()
            .filter(binding -> isFixed(binding.value()))
            .forEach(binding -> fixed.add(binding.variable()));
        yield failsBySomeRows(let.bindings().stream().map(Clause.Binding::value).toList());
      }
      case Clause.Unwind unwind -> failsBySomeRows(List.of(unwind.list()));
      case Clause.Aggregate total -> hasTestedMatch && total.keys().isEmpty();
      case Clause.Slice _ -> false;
      case Clause.Apply _, Clause.Union _ -> {
        hasMatched = true;
        yield fails(clause);
      }
    };
  }

  private void noteGivenById(Expr condition) {
    if (condition instanceof Expr.Binary(var operator, Expr left, Expr right)
        && operator == BinaryOperator.EQUAL) {
      noteGivenById(left, right);
      noteGivenById(right, left);
    }
  }

  private void noteGivenById(Expr side, Expr value) {
    if (side instanceof Expr.Property(Variable vertex, String name)
        && name.equals(Entities.ID)
        && isFixed(value)) {
      fixed.add(vertex);
    }
  }

  private boolean failsBySomeRows(List<Expr> values) {
    List<Expr> failing =
        values.stream().filter(each -> Parts.of(each).anyMatch(this::isFailure)).toList();
    hasTestedMatch |= hasMatched && !failing.isEmpty();
    return failing.stream()
        .anyMatch(each -> hasFailingSubquery(each) || (hasMatched && !isFixed(each)));
  }

  private boolean isFixed(Expr value) {
    return fixed.containsAll(Parts.freeVariables(value));
  }

  private boolean hasFailingSubquery(Expr value) {
    return Parts.of(value)
        .anyMatch(part ->
            part instanceof Expr.Subquery subquery
                && Parts.of(subquery.body()).anyMatch(this::isFailure));
  }

  private boolean fails(Clause clause) {
    return Parts.of(List.of(clause)).anyMatch(this::isFailure);
  }

  private boolean isFailure(Expr part) {
    return switch (part) {
      case Expr.Call call -> call.function() == ScalarFunction.FAIL;
      case Expr.Binary(var operator, _, Expr divisor) ->
          (operator == BinaryOperator.DIVIDE || operator == BinaryOperator.MODULO)
              && namesZero(divisor);
      default -> false;
    };
  }

  /** Whether the text itself makes a value zero, for all rows or for some. */
  private boolean namesZero(Expr value) {
    return switch (value) {
      case Expr.Case choice ->
          namesZero(choice.otherwise())
              || choice.branches().stream().anyMatch(branch -> namesZero(branch.result()));
      case Expr.Call(var function, var arguments) ->
          function == ScalarFunction.TO_INTEGER
              && checker.typing.of(arguments.getFirst()).isAmong(Types.BOOLEAN);
      default ->
          checker.parameters.isConstant(value)
              && Long.valueOf(0).equals(checker.parameters.valueOf(value));
    };
  }
}
