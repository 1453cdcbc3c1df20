package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.model.Ranks;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Vertex;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Expansion} that takes its edges by a {@link Ranking}, and stops once they have led to
 * as many rows as the limit keeps. Of the other edges it reads only the ranking's columns, so the
 * commit doesn't conflict with writes to their other properties.
 */
final class RankedExpansion implements Pattern.Step {
  private static final int USUAL_EDGES = 48;

  private final Expansion whole;
  private final Ranking.Column[] columns;
  private final List<Ranking.Check> checks;
  private final boolean descends;
  private final int nearSlot;
  private final @Nullable String type;
  private final boolean outgoing;

  RankedExpansion(Move.Expand expand, Ranking ranking, Expansion whole) {
    this.whole = whole;
    columns = ranking.columns().toArray(Ranking.Column[]::new);
    checks = ranking.checks();
    descends = ranking.descends();
    nearSlot = expand.near().slot();
    type = Expansion.typesOf(expand.hop())[0];
    outgoing = expand.isForwards();
  }

  @Override
  public void take(Matcher matcher) {
    var summaries = new Ranking.Summary[columns.length];
    Arrays.setAll(summaries, _ -> new Ranking.Summary());
    List<Edge> edges = new ArrayList<>(USUAL_EDGES);
    LongArrayList ranks = new LongArrayList(USUAL_EDGES);
    // A shared value alone may show that a scan would be in vain, as a duration in a sum does.
    if (mayFail(matcher, summaries)) {
      whole.take(matcher);
      return;
    }
    scan(matcher, summaries, edges, ranks);
    if (mayFail(matcher, summaries)) {
      whole.takeSome(matcher, matcher.reader.ordered(edges, outgoing), outgoing);
    } else {
      crossInOrder(matcher, edges, ranks.elements());
    }
  }

  private void scan(
      Matcher matcher, Ranking.Summary[] summaries, List<Edge> edges, LongArrayList ranks) {
    Reader reader = matcher.reader;
    reader.scanEdges(
        (Vertex) requireNonNull(matcher.row.get(nearSlot)),
        type,
        outgoing,
        edge -> {
          Vertex far = outgoing ? edge.to() : edge.from();
          // The price of a listing has room for the key, since it needs no sort.
          matcher.run.budget.charge(columns.length - 1L);
          for (int i = 0; i < columns.length; i++) {
            Object value = reader.startOf(columns[i].isOfEdge() ? edge : far, columns[i].name());
            summaries[i].add(value);
            if (i == 0) {
              ranks.add(descends ? ~Ranks.of(value) : Ranks.of(value));
            }
          }
          edges.add(edge);
        });
  }

  private boolean mayFail(Matcher matcher, Ranking.Summary[] summaries) {
    try {
      for (Ranking.Check check : checks) {
        if (!check.passes(matcher.run, matcher.row, summaries)) {
          return true;
        }
      }
      return false;
    } catch (QueryError _) {
      return true;
    }
  }

  /** Edges that share a rank are all crossed, since only the whole keys tell their order. */
  private void crossInOrder(Matcher matcher, List<Edge> edges, long[] ranks) {
    int[] places = new int[edges.size()];
    Arrays.setAll(places, place -> place);
    var rest = new IntHeapPriorityQueue(places, (a, b) -> Long.compare(ranks[a], ranks[b]));
    long enough = matcher.matches + matcher.wanted;
    List<Edge> tied = new ArrayList<>();
    while (!rest.isEmpty() && matcher.matches < enough) {
      tied.clear();
      long rank = ranks[rest.firstInt()];
      while (!rest.isEmpty() && ranks[rest.firstInt()] == rank) {
        tied.add(edges.get(rest.dequeueInt()));
      }
      whole.takeSome(matcher, matcher.reader.ordered(tied, outgoing), outgoing);
    }
  }
}
