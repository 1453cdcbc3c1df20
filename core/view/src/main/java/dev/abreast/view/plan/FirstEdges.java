package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.Order;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Name;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.EdgeRef;
import dev.abreast.view.eval.VertexRef;
import dev.abreast.view.operator.lookup.EdgeSeekStep;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Plans a query for the first few of very many edges, such as {@code MATCH p = ()-[:ON]->() RETURN
 * p LIMIT 25}. A hop would keep and watch every vertex that it might start from. This scans the
 * edges under one watch, and keeps only the ranking.
 *
 * <p>Vertices have no ranks by which a screen could drop rows. So the rows are first sorted by how
 * many {@linkplain Samples#milestones milestones} their vertex has passed, which changes no order.
 *
 * @param leading the end of the edges that the query's first key goes by
 */
record FirstEdges(Clause.Match match, PatternVertex leading, Order order, Flow flow) {
  /** An end has very many vertices if it has this many for each edge that makes a hub. */
  private static final int HUBS = 64;

  /** Null unless the query is one hop with no condition, values that can't fail, and a limit. */
  static @Nullable FirstEdges of(Block query, Flow flow) {
    List<Clause> clauses = query.clauses();
    if (clauses.isEmpty()
        || !(clauses.getFirst() instanceof Clause.Match match
            && clauses.getLast() instanceof Clause.Slice slice)
        || slice.limit() == null
        || slice.order().isEmpty()
        || !slice.order().equals(query.order())
        || !query.columns().contains(slice.order().getFirst().variable())
        || !isWideHop(match, flow.draft.statistics)) {
      return null;
    }
    Expr key = slice.order().getFirst().variable();
    for (Clause clause : clauses.subList(1, clauses.size() - 1).reversed()) {
      if (!(clause instanceof Clause.Let let)) {
        return null;
      }
      for (Clause.Binding binding : let.bindings()) {
        if (flow.draft.facts.canFail(binding.value())) {
          return null;
        }
        key = key.equals(binding.variable()) ? binding.value() : key;
      }
    }
    Expr start = startOf(key, match.hops().getFirst());
    return match.nodes().stream()
        .filter(node -> node.variable().equals(start))
        .map(node -> new FirstEdges(match, node, slice.order().getFirst().order(), flow))
        .findAny()
        .orElse(null);
  }

  /** Plans the match, and returns the key to put before the query's own. */
  SortKey plan() {
    Hop hop = match.hops().getFirst();
    Name type = hop.types().isEmpty() ? null : Name.of(hop.types().getFirst());
    EdgeSeekStep step = EdgeSeekStep.scan(type);
    step.putOnSpine();
    var edge = new Binding.Found(step, Kind.EDGE, flow);
    List<Code> tests = new ArrayList<>();
    for (PatternVertex node : match.nodes()) {
      if (node.label() != null) {
        tests.add(ofEnd(edge, node, end -> end.id().label().equals(node.label())));
      }
    }
    Filters filters = Filters.of(match, List.of(), flow);
    filters.bind(hop.edge(), edge);
    filters.append(step, "scan " + Text.arrow(hop, true), tests);
    for (PatternVertex node : match.nodes()) {
      flow.bind(
          node.variable(),
          new Binding.Stored(
              flow.store(match.stage(), ofEnd(edge, node, end -> end)), Kind.VERTEX));
    }

    Direction away = leading.variable().equals(from(hop)) ? Direction.OUT : Direction.IN;
    List<VertexRef> milestones = flow.draft.statistics.milestones(leading.label(), type, away);
    Code passed =
        ofEnd(
            edge,
            leading,
            end -> {
              int at = Collections.binarySearch(milestones, end, Order.ASCENDING);
              return (long) (at < 0 ? ~at : at);
            });
    Variable key = flow.draft.newVariable();
    flow.bind(key, new Binding.Stored(flow.store(match.stage(), passed), Kind.PLAIN));
    return new SortKey(key, order);
  }

  private Code ofEnd(Binding.Found edge, PatternVertex node, Function<VertexRef, Object> value) {
    boolean isFrom = node.variable().equals(from(match.hops().getFirst()));
    int slot = edge.value();
    return Code.pure(
        frame ->
            frame.get(slot) instanceof EdgeRef whole
                ? value.apply(isFrom ? whole.from() : whole.to())
                : null,
        slot);
  }

  private static boolean isWideHop(Clause.Match match, Statistics statistics) {
    if (match.hops().size() != 1
        || match.nodes().size() != 2
        || !match.conditions().isEmpty()
        || match.barrier().hidesAny()) {
      return false;
    }
    Hop hop = match.hops().getFirst();
    return hop.length() == null
        && hop.types().size() <= 1
        && hop.direction() != Hop.Direction.EITHER
        && !hop.left().equals(hop.right())
        && match.nodes().stream()
            .map(PatternVertex::label)
            .allMatch(label ->
                statistics.vertices(label) > HUBS * statistics.tuning.hubEdges()
                    && (label == null || statistics.labels().carriersOf(label).isEmpty()));
  }

  private static Expr startOf(Expr value, Hop hop) {
    if (value instanceof Expr.Call(var function, var parts) && function == ScalarFunction.PATH_OF) {
      return parts.getFirst();
    }
    return value.equals(hop.edge()) ? from(hop) : value;
  }

  private static Variable from(Hop hop) {
    return hop.direction() == Hop.Direction.LEFT_TO_RIGHT ? hop.left() : hop.right();
  }
}
