package dev.abreast.cypher;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.ScalarFunction;
import java.util.List;

/** The keys by which a long list's query cuts its rows into pages. */
public final class PageKeys {
  private static final List<String> ENDS = List.of("after", "until");

  private PageKeys() {}

  /** What to do about a query whose keys {@link #differ}. */
  public static final String REMEDY =
      "give sortsAfter the same key for $after and $until, or a long list can lose rows. To be sure of that, name the key once with WITH. If this is no long list, rename one of them";

  /**
   * Whether a query has a long list's parameters, and gives {@code sortsAfter} more than one key to
   * compare with the ends. A row can then be past one page's end and before the next one's start.
   */
  public static boolean differ(String text) {
    if (!ENDS.stream().allMatch(text::contains)) {
      return false;
    }
    Query query = Cypher.parse(text);
    if (!query.parameterNames().containsAll(ENDS) || !query.parameterNames().contains("limit")) {
      return false;
    }
    return differ(query.shape(), query);
  }

  /**
   * A row comes from one branch of a union, so if only those compare, each may have its own key. A
   * branch that leaves an end to the others may not.
   */
  private static boolean differ(Block block, Query query) {
    List<Expr> calls = callsIn(block);
    for (Clause clause : block.clauses()) {
      List<Block> branches =
          switch (clause) {
            case Clause.Union union -> union.branches();
            case Clause.Apply apply -> List.of(apply.body());
            default -> List.of();
          };
      if (!calls.isEmpty()
          && branches.stream().mapToInt(each -> callsIn(each).size()).sum() == calls.size()
          && branches.stream().noneMatch(each -> comparesOneEnd(each, query))) {
        return branches.stream().anyMatch(each -> differ(each, query));
      }
    }
    List<List<Expr>> candidates =
        comparisonsOfEnds(calls, query).stream()
            .map(call -> possibleKeys(call, query))
            .filter(keys -> !keys.isEmpty())
            .toList();
    return !candidates.isEmpty()
        && candidates.getFirst().stream()
            .noneMatch(key -> candidates.stream().allMatch(keys -> keys.contains(key)));
  }

  private static boolean comparesOneEnd(Block block, Query query) {
    List<Expr> calls = comparisonsOfEnds(callsIn(block), query);
    return calls.stream().allMatch(call -> reads(call, ENDS, query))
        && ENDS.stream()
                .filter(end -> calls.stream().anyMatch(call -> reads(call, List.of(end), query)))
                .count()
            == 1;
  }

  private static List<Expr> callsIn(Block block) {
    return Parts.of(block)
        .filter(part ->
            part instanceof Expr.Call(var function, _) && function == ScalarFunction.SORTS_AFTER)
        .toList();
  }

  /** An end that no call names may reach any of them through a variable. */
  private static List<Expr> comparisonsOfEnds(List<Expr> calls, Query query) {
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
        .map(key -> Outline.of(key, query))
        .toList();
  }

  private static boolean reads(Expr expr, List<String> names, Query query) {
    return Parts.of(expr)
        .anyMatch(part ->
            part instanceof Expr.Parameter parameter
                && names.contains(String.valueOf(query.nameOf(parameter))));
  }
}
