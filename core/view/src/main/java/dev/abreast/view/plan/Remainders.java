package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.graph.Name;
import dev.abreast.view.leeway.ColumnKind;
import dev.abreast.view.leeway.Remainder;
import dev.abreast.view.watch.Load;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Describes the second half of a finished plan that shares, for its views to find leeway by. */
final class Remainders {
  private Remainders() {}

  /** The bindings are those of the rows that are joined with a part. */
  static Remainder of(Sharing sharing, Map<Variable, Binding> own, Draft draft) {
    Map<Integer, List<Variable>> ownSlots = new HashMap<>();
    own.forEach((variable, binding) ->
        slotsOf(binding, draft)
            .forEach(slot -> ownSlots.computeIfAbsent(slot, _ -> new ArrayList<>()).add(variable)));
    List<Variable> columns = sharing.part().columns();
    return new Remainder(
        sharing.rest(),
        sharing.rest().clauses().stream()
            .map(clause -> Syntax.variables(Syntax.within(List.of(clause))))
            .toList(),
        seeks(sharing.rest().clauses(), draft),
        columns,
        columns.stream().map(column -> kindOf(column, sharing)).toList(),
        ownSlots);
  }

  private static Map<Integer, Remainder.Seek> seeks(List<Clause> clauses, Draft draft) {
    Map<Integer, Remainder.Seek> seeks = new HashMap<>();
    for (int i = 0; i < clauses.size(); i++) {
      if (clauses.get(i) instanceof Clause.Match match
          && match.nodes().size() == 1
          && match.nodes().getFirst() instanceof PatternVertex(var vertex, var bound, var label, _)
          && !bound
          && label != null
          && draft.statistics.labels().carriersOf(label).isEmpty()) {
        for (Expr condition : match.conditions()) {
          if (condition instanceof Expr.Binary(var operator, var left, Expr.Parameter(int id))
              && operator == BinaryOperator.EQUAL
              && left.equals(new Expr.Property(vertex, Entities.ID))) {
            seeks.put(i, new Remainder.Seek(vertex, Name.of(label), id));
          }
        }
      }
    }
    return seeks;
  }

  private static Stream<Integer> slotsOf(Binding binding, Draft draft) {
    return switch (binding) {
      case Binding.Stored stored ->
          Stream.concat(
              Stream.of(stored.slot()), Stream.ofNullable(draft.handles.get(stored.slot())));
      case Binding.Found found when found.kind() == Kind.VERTEX ->
          Stream.of(Load.Kind.VERTEX, Load.Kind.VERTEX_HANDLE)
              .flatMap(kind -> Stream.ofNullable(found.step().offers.slotOf(new Load(kind, null))));
      default -> Stream.empty();
    };
  }

  private static ColumnKind kindOf(Variable column, Sharing sharing) {
    if (sharing.properties().containsKey(column)) {
      return ColumnKind.FIXED;
    }
    boolean isPartialSum =
        sharing.part().clauses().stream()
            .flatMap(clause ->
                clause instanceof Clause.Aggregate total
                    ? total.aggregations().stream()
                    : Stream.empty())
            .anyMatch(each ->
                each.result().equals(column) && each.kind() == Aggregation.Kind.PART_OF_SUM);
    return isPartialSum ? ColumnKind.PARTIAL_SUM : ColumnKind.PLAIN;
  }
}
