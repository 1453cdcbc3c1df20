package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.Types;
import dev.abreast.view.rewrite.Facts;

/**
 * Tells which expressions make an {@linkplain dev.abreast.view.eval.Assignments.Assignment
 * assignment} that some rows may skip.
 */
final class Failures {
  private final Flow flow;
  private final Facts facts;

  Failures(Flow flow) {
    this.flow = flow;
    this.facts = flow.draft.facts;
  }

  boolean maySkipTest(Expr test) {
    return facts.is(test, Types.BOOLEAN) && maySkip(test);
  }

  boolean maySkip(Expr expr) {
    return flow.draft.hasWorkToSpare()
        && (!facts.canFail(expr) || (flow.isOutermost() && failsAlike(expr)));
  }

  /** Whether it fails only by constants that it computes for every row. */
  private boolean failsAlike(Expr expr) {
    boolean computesAll =
        expr instanceof Expr.Binary || expr instanceof Expr.Unary || expr instanceof Expr.MapOf;
    return isConstant(expr)
        || (computesAll
            && !facts.failsByItself(expr)
            && expr.children().stream().allMatch(this::maySkip));
  }

  /** It may read the clock. */
  private boolean isConstant(Expr expr) {
    return flow.draft
        .within(expr)
        .noneMatch(part ->
            part instanceof Expr.Subquery
                || (part instanceof Variable variable && varies(variable)));
  }

  private boolean varies(Variable variable) {
    Expr value = flow.moving(variable);
    return value == null || !isConstant(value);
  }
}
