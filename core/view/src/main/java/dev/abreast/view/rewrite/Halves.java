package dev.abreast.view.rewrite;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Expr.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates that are computed in two steps, with the same result.
 *
 * @param partial for each of the smaller groups that a group falls into
 * @param whole from those, under the names that the query reads
 */
public record Halves(List<Aggregation> partial, List<Aggregation> whole) {
  /** Null if one of them can't be. {@code names} gives a new variable for each partial result. */
  public static @Nullable Halves of(
      List<Aggregation> aggregations, Function<Aggregation, Variable> names) {
    var halves = new Halves(new ArrayList<>(), new ArrayList<>());
    for (Aggregation each : aggregations) {
      Aggregation.Kind adding =
          switch (each.kind()) {
            case COUNT -> Aggregation.Kind.SUM;
            case SUM -> Aggregation.Kind.SUM_OF_PARTS;
            case AVG -> Aggregation.Kind.AVG_OF_PARTS;
            case MIN, MAX -> each.kind();
            default -> null;
          };
      if (adding == null || each.distinct()) {
        return null;
      }
      boolean isSum = each.kind() == Aggregation.Kind.SUM || each.kind() == Aggregation.Kind.AVG;
      Variable result = names.apply(each);
      halves.partial.add(
          new Aggregation(
              result, isSum ? Aggregation.Kind.PART_OF_SUM : each.kind(), each.argument(), false));
      halves.whole.add(new Aggregation(each.result(), adding, result, false));
    }
    return halves;
  }

  public List<Variable> results() {
    return partial.stream().map(Aggregation::result).toList();
  }
}
