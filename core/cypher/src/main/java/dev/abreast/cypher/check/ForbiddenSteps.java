package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.Search;
import dev.abreast.cypher.value.Handling;
import dev.abreast.cypher.value.Quantifier;
import java.util.List;
import java.util.Set;

/**
 * Where a written permission asks whether a chain exists, forbids each step whose test fails. A
 * listed chain meets other errors than a search does, so its bound would else decide which rows the
 * permission rejects.
 *
 * <p>It changes only places where a further match can never turn true into false. So the permission
 * accepts a row only if it would do so whatever the failed tests had given.
 */
final class ForbiddenSteps extends Traversal {
  private final Typing typing;

  ForbiddenSteps(Typing typing) {
    this.typing = typing;
  }

  @Override
  Clause clause(Clause clause) {
    Clause.Match tests = asMatch(clause);
    return tests == null ? super.clause(clause) : asClause(match(tests));
  }

  /** It leaves alone a clause whose {@link InnerFilters} ask whether a permission has failed. */
  @Override
  Clause.Match match(Clause.Match match) {
    Clause.Match next = super.match(match);
    List<Expr> permissions = next.barrier().permissions();
    boolean asks =
        next.conditions().stream()
            .flatMap(Parts::of)
            .anyMatch(
                each -> each instanceof Expr.Case test && InnerFilters.onlySteersErrors(test));
    return asks
        ? next
        : next.mapConditions(
            each -> permissions.contains(each) || rejects(each) ? granting(each) : each);
  }

  private static boolean rejects(Expr condition) {
    return condition instanceof Expr.Handled test && test.handling() == Handling.REJECTS;
  }

  /** A part of a permission that can only grant more by being true. */
  private Expr granting(Expr part) {
    return switch (part) {
      case Expr.And _, Expr.Or _ -> part.mapOperands(this::granting);
      case Expr.Handled _ when rejects(part) -> part.mapOperands(this::granting);
      case Expr.Coalesce(var operands) when part.equals(Forms.orFalse(operands.getFirst())) ->
          part.mapOperands(this::granting);
      case Expr.Exists(Block body) when body.clauses().stream().allMatch(ForbiddenSteps::grows) -> {
        List<Clause> clauses = body.clauses().stream().map(this::granting).toList();
        yield new Expr.Exists(new Block(body.imports(), clauses, body.columns(), body.order()));
      }
      default -> part;
    };
  }

  /** Whether more rows before a clause can only give more rows after it. */
  private static boolean grows(Clause clause) {
    return switch (clause) {
      case Clause.Match _, Clause.Filter _, Clause.Let _, Clause.Unwind _, Clause.Apply _ -> true;
      case Clause.Aggregate total -> total.aggregations().isEmpty();
      case Clause.Union _, Clause.Slice _ -> false;
    };
  }

  private Clause granting(Clause clause) {
    Clause.Match match = asMatch(clause);
    if (match == null) {
      return clause;
    }
    Clause.Match next = match.mapConditions(this::granting);
    for (Hop hop : match.hops()) {
      if (takesAnyPath(hop)) {
        var steps = new StepTests(hop, match.hops());
        next =
            next.mapConditions(each ->
                steps.isTest(each) && !match.barrier().permissions().contains(each)
                    ? forbidding(each)
                    : each);
      }
    }
    List<Hop> hops = match.hops().stream().map(this::forbidding).toList();
    return asClause(next.with(next.nodes(), hops, next.conditions()));
  }

  /** A chain that is chosen, as by shortestPath(), would give way to another. */
  private static boolean takesAnyPath(Hop hop) {
    Search search = hop.search();
    return hop.length() != null && (search == null || !search.goal().chooses());
  }

  private Expr forbidding(Expr condition) {
    var loop = (Expr.Quantified) condition;
    Expr step = StepTests.stepOf(loop);
    Expr test = orFalse(step, Set.of(loop.element()));
    return test.equals(step)
        ? condition
        : new Expr.Quantified(Quantifier.EACH, loop.element(), loop.list(), test);
  }

  private Hop forbidding(Hop hop) {
    Search search = hop.search();
    return search != null && takesAnyPath(hop)
        ? hop.mapSearch(test -> orFalse(test, search.roles().keySet()))
        : hop;
  }

  /** A test that can't fail stays as it is, so that a planner can tell so. */
  private Expr orFalse(Expr test, Set<Variable> parts) {
    return test instanceof Expr.Handled || !typing.mayFail(withoutReads(test, parts))
        ? test
        : new Expr.Handled(test, Handling.REJECTS);
  }

  /** The parts of a step are elements whatever their types say, so reading them never fails. */
  private static Expr withoutReads(Expr expr, Set<Variable> parts) {
    return switch (expr) {
      case Expr.Property(Variable part, _) when parts.contains(part) -> part;
      case Expr.HasLabel(Variable part, _) when parts.contains(part) -> new Expr.Literal(true);
      case Expr.Subquery _ -> expr;
      default -> expr.mapOperands(each -> withoutReads(each, parts));
    };
  }
}
