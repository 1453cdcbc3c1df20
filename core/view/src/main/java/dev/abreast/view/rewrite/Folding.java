package dev.abreast.view.rewrite;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Takes out the choices that the arguments have made already.
 *
 * <pre>{@code
 * $x IS NULL OR f.x = $x                        true, or f.x = $x
 * f.x = coalesce($x, f.x)                       f.x = f.x, or f.x = $x
 * f.x = $x, under the policy f.x IN $auth.xs    f.x = $x
 * ORDER BY CASE $by WHEN 'age' THEN f.age END   ORDER BY f.age, or no key
 * }</pre>
 */
final class Folding {
  private static final Expr TRUE = new Expr.Literal(true);

  private final Context context;
  private final Facts facts;

  private Folding(Context context) {
    this.context = context;
    this.facts = context.facts();
  }

  static Block apply(Block block, Context context) {
    var folding = new Folding(context);
    Map<Expr, Expr> constants = new HashMap<>();
    List<Clause> clauses = new ArrayList<>();
    for (Clause written : block.clauses()) {
      Clause clause =
          folding.clause(
              constants.isEmpty()
                  ? written
                  : Trees.mapAllParts(
                      written,
                      part ->
                          part instanceof Variable ? constants.getOrDefault(part, part) : part));
      if (clause instanceof Clause.Let let) {
        let.bindings().stream()
            .filter(each -> isConstant(each.value()))
            .forEach(each -> constants.put(each.variable(), each.value()));
      }
      if (clause instanceof Clause.Slice(int stage, var order, var skip, var limit)) {
        clauses.add(new Clause.Slice(stage, folding.order(order, constants.keySet()), skip, limit));
      } else if (!(clause instanceof Clause.Filter filter && filter.conditions().isEmpty())) {
        clauses.add(clause);
      }
    }
    clauses = withLateConstants(clauses);
    List<SortKey> order = folding.order(block.order(), constants.keySet());
    return order.equals(block.order())
        ? Trees.with(block, clauses)
        : Trees.block(clauses, block.columns(), order);
  }

  /**
   * Binds an argument after the UNWIND that follows it. A long list would else be kept for each
   * element.
   */
  private static List<Clause> withLateConstants(List<Clause> clauses) {
    for (int i = 0; i < clauses.size(); i++) {
      for (Clause.Binding binding : Trees.bindings(clauses.subList(i, i + 1))) {
        int end = i + 1;
        while (binding.value() instanceof Expr.Parameter
            && end < Trees.endOfRun(clauses, i)
            && !Trees.reads(clauses.get(end)).contains(binding.variable())) {
          end++;
        }
        if (clauses.subList(i, end).stream().anyMatch(Clause.Unwind.class::isInstance)) {
          List<Clause> moved =
              new ArrayList<>(Trees.withoutBindings(clauses.subList(0, end), List.of(binding)));
          moved.add(new Clause.Let(clauses.get(end - 1).stage(), List.of(binding)));
          return Trees.concat(moved, clauses.subList(end, clauses.size()));
        }
      }
    }
    return clauses;
  }

  private static boolean isConstant(Expr value) {
    return value instanceof Expr.Literal || value instanceof Expr.Parameter;
  }

  /** A ranking is taken from an index only by its first key, so that must be one which varies. */
  private List<SortKey> order(List<SortKey> order, Set<Expr> constants) {
    List<SortKey> rest =
        order.stream().dropWhile(key -> constants.contains(key.variable())).toList();
    return rest.isEmpty() || context.isTuning() ? order : rest;
  }

  private Clause clause(Clause clause) {
    return switch (clause) {
      case Clause.Match match -> {
        Clause.Match folded = withChosenKeys(match.mapConditions(each -> test(each, true)));
        yield Trees.withConditions(folded, Trees.without(folded.conditions(), List.of(TRUE)));
      }
      case Clause.Filter filter -> {
        Clause.Filter folded = filter.mapConditions(each -> test(each, true));
        yield folded.with(Trees.without(folded.conditions(), List.of(TRUE)));
      }
      default -> Trees.mapExpressions(clause, expr -> fold(expr, false));
    };
  }

  /** Where a query picks one of the keys that a policy allows, that one becomes the policy. */
  private Clause.Match withChosenKeys(Clause.Match match) {
    for (Expr policy : match.barrier().policies()) {
      if (policy instanceof Expr.Binary(var operator, Expr.Property key, Expr.Parameter allowed)
          && operator == BinaryOperator.IN) {
        for (Expr test : match.conditions()) {
          if (test instanceof Expr.Binary(_, var left, Expr.Parameter chosen)
              && Forms.isEquality(test)
              && left.equals(key)
              && context.ask(new Expr.Binary(operator, chosen, allowed)).isTrue()) {
            Clause.Match narrower = match.mapConditions(each -> each.equals(policy) ? test : each);
            return Trees.withConditions(
                narrower, narrower.conditions().stream().distinct().toList());
          }
        }
      }
    }
    return match;
  }

  /** The same as {@link #fold}, for an expression that has to be a boolean or null. */
  private Expr test(Expr test, boolean onlyTrueCounts) {
    Expr folded = fold(test, onlyTrueCounts);
    Answer answer = folded instanceof Expr.Literal ? Answer.UNKNOWN : context.ask(folded);
    return answer.truth() != null || answer.isNull() ? new Expr.Literal(answer.truth()) : folded;
  }

  /** Where {@code onlyTrueCounts}, the value is taken as a condition, and false is as null. */
  private Expr fold(Expr expr, boolean onlyTrueCounts) {
    return switch (expr) {
      case Expr.Tentative _ -> expr;
      case Expr.Or(var operands) -> junction(operands, true, onlyTrueCounts);
      // An AND with a null operand fails where another one does, and with a false one it doesn't.
      case Expr.And(var operands) ->
          junction(operands, false, onlyTrueCounts && !facts.canFail(expr));
      case Expr.Coalesce(var operands) -> coalesce(Trees.map(operands, each -> fold(each, false)));
      case Expr.Case choice -> choice(choice, onlyTrueCounts);
      default -> expr.mapOperands(operand -> fold(operand, false));
    };
  }

  private Expr junction(List<Expr> operands, boolean decisive, boolean onlyTrueCounts) {
    List<Expr> kept = new ArrayList<>();
    for (Expr operand : operands) {
      Expr folded = test(operand, onlyTrueCounts);
      Object value = folded instanceof Expr.Literal literal ? literal.value() : folded;
      if ((value == null && onlyTrueCounts ? (Object) false : value) instanceof Boolean truth) {
        if (truth == decisive) {
          return new Expr.Literal(decisive);
        }
      } else {
        kept.add(folded);
      }
    }
    if (kept.isEmpty()) {
      return new Expr.Literal(!decisive);
    }
    if (kept.size() == 1 && (onlyTrueCounts || facts.is(kept.getFirst(), Types.BOOLEAN))) {
      return kept.getFirst();
    }
    return decisive ? new Expr.Or(List.copyOf(kept)) : new Expr.And(List.copyOf(kept));
  }

  private Expr coalesce(List<Expr> operands) {
    Expr first = operands.getFirst();
    Answer isNull = operands.size() == 1 ? Answer.UNKNOWN : context.ask(Trees.isNull(first));
    if (operands.size() == 1 || isNull.rejects()) {
      return first;
    }
    return isNull.isTrue()
        ? coalesce(operands.subList(1, operands.size()))
        : new Expr.Coalesce(List.copyOf(operands));
  }

  private Expr choice(Expr.Case choice, boolean onlyTrueCounts) {
    Expr subject = choice.subject() == null ? null : fold(choice.subject(), false);
    List<Expr.When> kept = new ArrayList<>();
    Expr otherwise = choice.otherwise();
    for (Expr.When branch : choice.branches()) {
      Expr test = subject == null ? test(branch.test(), true) : fold(branch.test(), false);
      Answer isTaken = context.ask(subject == null ? test : Trees.equal(subject, test));
      if (isTaken.isTrue()) {
        otherwise = branch.result();
        break;
      }
      if (!isTaken.rejects()) {
        kept.add(new Expr.When(test, fold(branch.result(), onlyTrueCounts)));
      }
    }
    otherwise = fold(otherwise, onlyTrueCounts);
    return kept.isEmpty() ? otherwise : new Expr.Case(subject, List.copyOf(kept), otherwise);
  }
}
