package dev.abreast.view.leeway;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.ExactSum;
import dev.abreast.cypher.value.Order;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.eval.ValueHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An aggregation in a trial. A total is least where all its terms are, and greatest likewise. */
record Grouping(Clause.Aggregate clause, Calculator calculator) {
  /** The groups of some rows. It gives none where it has required all in them to be steady. */
  List<TrialRow> of(List<TrialRow> rows) {
    new Standings(rows, clause.collectOrder(), calculator).requireSteady();
    new Standings(rows, clause.firstOrder(), calculator).requireSteady();
    List<@Nullable Object> terms = new ArrayList<>();
    clause.aggregations().forEach(each -> terms.addAll(column(rows, each.argument())));
    clause.keys().forEach(key -> column(rows, key).forEach(Span::blame));
    List<List<TrialRow>> groups = Span.isAmong(terms) ? split(rows) : List.of();
    if (groups.isEmpty()) {
      terms.forEach(Span::blame);
    }
    return groups.stream().map(this::reduce).toList();
  }

  /** Empty unless the group and the weight of each row are known. */
  private List<List<TrialRow>> split(List<TrialRow> rows) {
    Map<List<@Nullable Object>, List<TrialRow>> groups = ValueHash.newMap();
    for (TrialRow row : rows) {
      if (row.weight == TrialRow.ANY) {
        return List.of();
      }
      List<@Nullable Object> keys = new ArrayList<>();
      for (Variable key : clause.keys()) {
        Object value = calculator.neededValue(key, row);
        if (value instanceof Unknown || value instanceof Span) {
          return List.of();
        }
        keys.add(Equality.groupKey(value));
      }
      groups.computeIfAbsent(keys, _ -> new ArrayList<>(1)).add(row);
    }
    return List.copyOf(groups.values());
  }

  private TrialRow reduce(List<TrialRow> group) {
    var result = new TrialRow(null, 1);
    for (Variable key : clause.keys()) {
      // Both 1 and 1.0 are in one group, which may show either.
      Object value = group.getFirst().get(key);
      if (group.stream().allMatch(row -> Objects.equals(row.get(key), value))) {
        result.set(key, value);
      }
    }
    clause.aggregations().forEach(each -> result.set(each.result(), aggregate(each, group)));
    return result;
  }

  private @Nullable Object aggregate(Aggregation aggregation, List<TrialRow> group) {
    List<@Nullable Object> terms = column(group, aggregation.argument());
    Aggregation.Kind kind = aggregation.kind();
    if (aggregation.distinct() || !terms.stream().allMatch(term -> fits(term, kind))) {
      return Span.blameAll(terms);
    }
    try {
      Object low = total(kind, terms, group, false);
      return Span.isAmong(terms)
          ? Span.over(Arrays.asList(low, total(kind, terms, group, true)), terms)
          : low;
    } catch (QueryError _) {
      return Span.blameAll(terms);
    }
  }

  private static boolean fits(@Nullable Object term, Aggregation.Kind kind) {
    boolean isPartialSum = term instanceof Span span ? span.isPartialSum : term instanceof List;
    boolean isNumber = term instanceof Number || (term instanceof Span && !isPartialSum);
    return switch (kind) {
      case COUNT -> !(term instanceof Unknown);
      case SUM, AVG, MIN, MAX -> term == null || isNumber;
      case SUM_OF_PARTS -> term == null || isPartialSum;
      default -> false;
    };
  }

  private static @Nullable Object total(
      Aggregation.Kind kind, List<@Nullable Object> terms, List<TrialRow> group, boolean isHigh) {
    var sum = new ExactSum();
    Object best = null;
    for (int i = 0; i < terms.size(); i++) {
      Object term = Span.end(terms.get(i), isHigh);
      long weight = group.get(i).weight;
      if (term != null) {
        switch (kind) {
          case COUNT -> sum.add(1L, weight);
          case SUM_OF_PARTS -> addPart(sum, term, weight);
          case MIN -> best = first(best, term, Order.TOTAL);
          case MAX -> best = first(best, term, Order.REVERSE_TOTAL);
          default -> sum.add(term, weight);
        }
      }
    }
    return switch (kind) {
      case MIN, MAX -> best;
      case AVG -> sum.average();
      default -> sum.sum();
    };
  }

  private static void addPart(ExactSum sum, Object term, long weight) {
    if (term instanceof List<?> part) {
      sum.addPart(part, weight);
    } else {
      sum.add(term, weight);
    }
  }

  private static Object first(@Nullable Object best, Object term, Order order) {
    if (best != null && best.getClass() != term.getClass()) {
      throw new QueryError("the type of the result depends on which term wins");
    }
    return best == null || order.compare(term, best) < 0 ? term : best;
  }

  /** With no variable, as in {@code count(*)}, each row has a value that isn't null. */
  private List<@Nullable Object> column(List<TrialRow> rows, @Nullable Variable variable) {
    List<@Nullable Object> values = new ArrayList<>(rows.size());
    rows.forEach(row -> values.add(variable == null ? row : calculator.value(variable, row)));
    return values;
  }
}
