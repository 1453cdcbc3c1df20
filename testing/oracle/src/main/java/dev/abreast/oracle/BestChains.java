package dev.abreast.oracle;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Search;
import dev.abreast.cypher.value.Costs;
import dev.abreast.cypher.value.EdgeHandle;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.Order;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.VertexHandle;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the chains of a {@link Search} between the two ends that a row holds. It always extends the
 * chain that could still end best, so whole chains come out in their order.
 */
final class BestChains {
  /** A chain, and the least error of its steps. */
  record Chain(List<EdgeHandle> edges, @Nullable QueryError error) {}

  private record Length(Number cost, int hops) implements Comparable<Length> {
    static final Length NONE = new Length(Costs.ZERO, 0);

    Length plus(Length other) {
      return new Length(Costs.add(cost, other.cost), hops + other.hops);
    }

    @Override
    public int compareTo(Length other) {
      int order = Costs.compare(cost, other.cost);
      return order != 0 ? order : hops - other.hops;
    }
  }

  private record Step(
      VertexHandle from,
      EdgeHandle edge,
      VertexHandle to,
      Length length,
      @Nullable QueryError error) {}

  /** No chain that begins with it is shorter than {@code least}. One that is whole has ended. */
  private record Partial(
      Chain chain, VertexHandle at, Length length, Length least, boolean isWhole) {}

  private final Hop hop;
  private final Search search;
  private final Values values;
  private final Row row;
  private final List<Step> steps = new ArrayList<>();
  private final VertexHandle end;
  private final PriorityQueue<Partial> queue =
      new PriorityQueue<>(
          Comparator.comparing(Partial::least)
              .thenComparing(each -> each.chain.edges, Order.TOTAL));

  private boolean hasNegativeCost;

  BestChains(Hop hop, Row row, Handles graph, Values values) {
    this.hop = hop;
    this.search = requireNonNull(hop.search());
    this.values = values;
    this.row = row;
    this.end = (VertexHandle) requireNonNull(row.get(hop.right()));
    for (EdgeHandle edge : graph.edges()) {
      if (hop.types().isEmpty() || hop.types().contains(edge.id().type())) {
        for (VertexHandle from : Stream.of(edge.from(), edge.to()).distinct().toList()) {
          VertexHandle to = Matcher.across(edge, from, hop.direction());
          if (to != null) {
            addStep(from, edge, to);
          }
        }
      }
    }
  }

  List<Chain> list() {
    Hop.Length bounds = requireNonNull(hop.length());
    long count = search.count() == null ? 1 : (Long) requireNonNull(values.of(search.count(), row));
    List<Chain> chains = new ArrayList<>();
    Length first = null;
    VertexHandle start = (VertexHandle) requireNonNull(row.get(hop.left()));
    add(new Chain(List.of(), hasNegativeCost ? Costs.NEGATIVE : null), start, Length.NONE);
    for (Partial next = queue.poll(); next != null; next = queue.poll()) {
      if (search.goal() == Search.Goal.ALL_BEST
          ? first != null && next.least.compareTo(first) > 0
          : search.goal() != Search.Goal.EVERY && chains.size() >= count) {
        break;
      }
      if (next.isWhole) {
        chains.add(next.chain);
        first = first == null ? next.length : first;
        continue;
      }
      if (next.at.equals(end)
          && next.length.hops >= bounds.min()
          && next.length.hops <= bounds.max()) {
        queue.add(new Partial(next.chain, end, next.length, next.length, true));
      }
      for (Step step : next.length.hops < bounds.max() ? steps : List.<Step>of()) {
        if (step.from.equals(next.at) && !next.chain.edges.contains(step.edge)) {
          QueryError error =
              step.error == null ? next.chain.error : step.error.least(next.chain.error);
          add(
              new Chain(Matcher.plus(next.chain.edges, step.edge), error),
              step.to,
              next.length.plus(step.length));
        }
      }
    }
    return chains;
  }

  /** Queues a chain, if the edges that it has not used can take it to the end. */
  private void add(Chain chain, VertexHandle at, Length length) {
    List<Step> unused = steps.stream().filter(step -> !chain.edges.contains(step.edge)).toList();
    Map<VertexHandle, Length> left = new HashMap<>(Map.of(end, Length.NONE));
    for (boolean lowered = true; lowered; ) {
      lowered = false;
      for (Step step : unused) {
        Length after = left.get(step.to);
        Length known = left.get(step.from);
        if (after != null && (known == null || after.plus(step.length).compareTo(known) < 0)) {
          left.put(step.from, after.plus(step.length));
          lowered = true;
        }
      }
    }
    Length rest = left.get(at);
    if (rest != null) {
      queue.add(new Partial(chain, at, length, length.plus(rest), false));
    }
  }

  private void addStep(VertexHandle from, EdgeHandle edge, VertexHandle to) {
    Row inside = row;
    for (var role : search.roles().entrySet()) {
      inside =
          inside.with(
              role.getKey(),
              switch (role.getValue()) {
                case LEFT -> from;
                case EDGE -> edge;
                case RIGHT -> to;
              });
    }
    QueryError least = null;
    for (Expr test : search.tests()) {
      try {
        if (!Logic.accepts(values.of(test, inside))) {
          return;
        }
      } catch (QueryError error) {
        least = error.least(least);
      }
    }
    Number cost = Costs.ZERO;

    try {
      cost = search.cost() == null ? cost : Costs.checked(values.of(search.cost(), inside));
    } catch (QueryError error) {
      least = error.least(least);
      hasNegativeCost |= error.equals(Costs.NEGATIVE);
    }
    steps.add(new Step(from, edge, to, new Length(cost, 1), least));
  }
}
