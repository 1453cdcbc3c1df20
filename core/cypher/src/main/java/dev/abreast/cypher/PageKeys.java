package dev.abreast.cypher;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.ScalarFunction;
import java.util.List;
import java.util.stream.Stream;

/** The keys by which a long list's query cuts its rows into pages. */
public final class PageKeys {
  private static final List<String> ENDS = List.of("after", "until");

  private PageKeys() {}

  /**
   * Whether a query has a long list's parameters, and gives {@code sortsAfter} more than one key to
   * compare with the ends. A row can then be past one page's end and before the next one's start.
   */
  public static boolean differ(Query query) {
    return query.parameterNames().containsAll(ENDS)
        && query.parameterNames().contains("limit")
        && Parts.of(query.shape()).flatMap(part -> keysIn(part, query)).distinct().count() > 1;
  }

  private static Stream<Expr> keysIn(Expr part, Query query) {
    return part instanceof Expr.Call(var function, var pair)
            && function == ScalarFunction.SORTS_AFTER
            && pair.stream().anyMatch(side -> readsAnEnd(side, query))
        ? pair.stream().filter(side -> !readsAnEnd(side, query)).map(key -> asWritten(key, query))
        : Stream.empty();
  }

  private static boolean readsAnEnd(Expr side, Query query) {
    return Parts.of(side)
        .anyMatch(part ->
            part instanceof Expr.Parameter parameter
                && ENDS.contains(String.valueOf(query.nameOf(parameter))));
  }

  private static Expr asWritten(Expr key, Query query) {
    return key instanceof Expr.Parameter parameter
        ? query.asWritten(parameter)
        : key.mapOperands(operand -> asWritten(operand, query));
  }
}
