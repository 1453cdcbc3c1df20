package dev.abreast.cypher.ast;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.ScalarFunction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A policy's test in the match of a MERGE. An element passes it also if the running statement has
 * created it, since only a later clause may make it visible. The caller supplied all that it holds.
 */
public record Exemption(Variable element, Expr test) {
  /** The one that a condition is, or null. */
  public static @Nullable Exemption in(Expr condition) {
    return condition instanceof Expr.Or(var operands)
            && operands.getFirst() instanceof Expr.Call(var function, var arguments)
            && function == ScalarFunction.IS_NEW
        ? new Exemption((Variable) arguments.getFirst(), operands.getLast())
        : null;
  }

  /** What a condition asks of the elements that the statement has not created. */
  public static Expr forOthers(Expr condition) {
    Exemption exemption = in(condition);
    return exemption == null ? condition : exemption.test;
  }

  public Expr condition() {
    return new Expr.Or(List.of(new Expr.Call(ScalarFunction.IS_NEW, List.of(element)), test));
  }
}
