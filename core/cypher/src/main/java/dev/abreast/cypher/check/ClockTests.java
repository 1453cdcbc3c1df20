package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import java.util.List;

/**
 * Has a policy read the clock only where the conditions that are joined to that test by AND hold. A
 * view sets an alarm for each time that it compares with the clock, and a quiet cluster then takes
 * a revision, which every console can see. The policy allows the same elements as before.
 */
final class ClockTests {
  private final Typing typing;

  ClockTests(Typing typing) {
    this.typing = typing;
  }

  /** Takes conjuncts of a policy outside any subquery, where null and an error both hide. */
  List<Expr> last(List<Expr> conjuncts) {
    List<Expr> others = conjuncts.stream().filter(each -> !readsClock(each)).toList();
    return conjuncts.stream()
        .map(each -> readsClock(each) ? behind(others, within(each)) : each)
        .toList();
  }

  private Expr within(Expr part) {
    return switch (part) {
      case Expr.Or _ -> part.mapOperands(this::within);
      case Expr.And(var operands) -> new Expr.And(last(operands));
      case Expr.Exists(Block body) -> new Expr.Exists(ordered(body));
      default -> part;
    };
  }

  private Block ordered(Block body) {
    List<Clause> clauses =
        body.clauses().stream()
            .map(each -> each instanceof Clause.Match match ? ordered(match) : each)
            .toList();
    return new Block(body.imports(), clauses, body.columns(), body.order());
  }

  /** A test of the clock that rejects a row also spares it the errors of the others. */
  private Clause ordered(Clause.Match match) {
    List<Expr> others =
        match.conditions().stream()
            .filter(each -> !readsClock(each) && !readsChain(each, match))
            .map(each ->
                typing.mayFail(each) ? new Expr.Tentative(each, new Expr.Literal(true)) : each)
            .toList();
    return match.mapConditions(
        each -> readsClock(each) && !readsChain(each, match) ? behind(others, each) : each);
  }

  /** Such a test may have to be made, and to fail, step by step. */
  private static boolean readsChain(Expr test, Clause.Match match) {
    return match.hops().stream()
        .anyMatch(hop -> hop.length() != null && Parts.freeVariables(test).contains(hop.edge()));
  }

  private static Expr behind(List<Expr> others, Expr test) {
    return others.isEmpty()
        ? test
        : new Expr.Case(
            null, List.of(new Expr.When(Expressions.and(others), test)), new Expr.Literal(false));
  }

  private static boolean readsClock(Expr test) {
    return Parts.of(test).anyMatch(Expr.Timestamp.class::isInstance);
  }
}
