package dev.abreast.cypher;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.ScalarFunction;
import java.util.List;

/** The keys by which a long list's query cuts its rows into pages. */
public final class PageKeys {
  private static final List<String> ENDS = List.of("after", "until");

  private PageKeys() {}

  /**
   * Whether a query has a long list's parameters, and gives {@code sortsAfter} more than one key to
   * compare with the ends. A row can then be past one page's end and before the next one's start.
   */
  public static boolean differ(Query query) {
    if (!query.parameterNames().containsAll(ENDS) || !query.parameterNames().contains("limit")) {
      return false;
    }
    List<List<Expr>> candidates =
        comparisonsOfEnds(query).stream()
            .map(call -> possibleKeys(call, query))
            .filter(keys -> !keys.isEmpty())
            .toList();
    return !candidates.isEmpty()
        && candidates.getFirst().stream()
            .noneMatch(key -> candidates.stream().allMatch(keys -> keys.contains(key)));
  }

  /** An end that no call names may reach any of them through a variable. */
  private static List<Expr> comparisonsOfEnds(Query query) {
    List<Expr> calls =
        Parts.of(query.shape())
            .filter(part ->
                part instanceof Expr.Call(var function, _)
                    && function == ScalarFunction.SORTS_AFTER)
            .toList();
    boolean namesBoth =
        ENDS.stream()
            .allMatch(end -> calls.stream().anyMatch(call -> reads(call, List.of(end), query)));
    return calls.stream()
        .filter(call -> reads(call, ENDS, query) || (!namesBoth && comparesVariables(call)))
        .toList();
  }

  /** A side with no variable is neither a row's key nor a renamed end. */
  private static boolean comparesVariables(Expr call) {
    return call.children().stream()
        .allMatch(side -> Parts.of(side).anyMatch(Expr.Variable.class::isInstance));
  }

  private static List<Expr> possibleKeys(Expr call, Query query) {
    return call.children().stream()
        .filter(side -> !reads(side, ENDS, query))
        .map(key -> asWritten(key, query))
        .toList();
  }

  private static boolean reads(Expr expr, List<String> names, Query query) {
    return Parts.of(expr)
        .anyMatch(part ->
            part instanceof Expr.Parameter parameter
                && names.contains(String.valueOf(query.nameOf(parameter))));
  }

  private static Expr asWritten(Expr key, Query query) {
    return key instanceof Expr.Parameter parameter
        ? query.asWritten(parameter)
        : key.mapOperands(operand -> asWritten(operand, query));
  }
}
