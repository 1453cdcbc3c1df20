package dev.abreast.view.rowview;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.hub.Hubs;
import dev.abreast.view.hub.Selection;
import dev.abreast.view.watch.Region;
import dev.abreast.view.watch.Sieve;
import it.unimi.dsi.fastutil.Arrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives the drivers that pass the gates of a {@link DriverRanking}, the best first, at one
 * revision. It reads short lists whole, and takes from the {@link Hubs} only what a round needs.
 * Each round finds twice as many as the last, and all that tie with those.
 */
final class BestDrivers {
  /** From {@link #next}: ask again, in this slice or a later one. */
  static final int BUSY = -1;

  /** From {@link #next}: there are enough rows, and {@link #bound} is settled. */
  static final int DONE = -2;

  private static final int RUN = 32;
  private static final int CANDIDATE_BYTES = 24;

  /** The drivers of one leg of one source. */
  private interface Supply {
    /** The next, or {@link Snapshot#NONE} if there is none for now. Those past a bound may wait. */
    int next(long bound);
  }

  final IntArrayList sources;

  /** All drivers up to this rank have been given, once it is {@link #DONE}. */
  long bound = Long.MIN_VALUE;

  /** Whether it needs the slice to end, since a hub's copy takes more work or may be locked. */
  boolean waits;

  private final RowPlan plan;
  private final DriverRanking ranking;
  private final RowPlan.Driver driver;
  private final Region region;
  private final List<Supply> supplies = new ArrayList<>(2);

  /** The drivers that have been read. Those from {@link #given} on have yet to be given. */
  private final LongArrayList ranks = new LongArrayList();

  private final IntArrayList vertices = new IntArrayList();
  private int given;

  /** The ranks of the best of those, as many as the round wants, with the worst on top. */
  private final LongHeapPriorityQueue best =
      new LongHeapPriorityQueue(LongComparators.OPPOSITE_COMPARATOR);

  private int wanted;

  /** How many supplies have nothing more for this round. */
  private int drained;

  /** Every driver up to this rank has been read, once all supplies are drained. */
  private long completeTo;

  private boolean mayBlock;
  private long awaitedCopy;

  /**
   * Begins a search.
   *
   * @param mayBlock whether the caller's thread may wait for another that is sorting a hub
   */
  BestDrivers(RowFrame frame, IntArrayList sources, int wanted, boolean mayBlock) {
    this.plan = frame.plan;
    this.ranking = requireNonNull(plan.ranking);
    this.driver = requireNonNull(plan.driver);
    this.region = ranking.region(frame.arguments, Sieve.NO_BOUND);
    this.sources = sources;
    this.wanted = wanted;
    this.mayBlock = mayBlock;
  }

  /** About how many edges lead from some sources to drivers. */
  static long count(Snapshot graph, IntArrayList sources, Legs legs) {
    long edges = 0;
    for (int i = 0; i < sources.size() * legs.size(); i++) {
      int leg = i % legs.size();
      edges +=
          graph
              .estimates()
              .degree(sources.getInt(i / legs.size()), legs.type(leg), legs.direction(leg));
    }
    return edges;
  }

  long bytes() {
    return (long) CANDIDATE_BYTES * ranks.size();
  }

  /** Does a little work. With enough rows, it gives only the drivers that tie with the last. */
  int next(RowFrame frame, boolean hasEnough) {
    if (supplies.size() < sources.size() * driver.legs().size()) {
      open(frame);
      return BUSY;
    }
    if (drained < supplies.size()) {
      read(frame);
      return BUSY;
    }
    boolean hasNext = given < ranks.size() && ranks.getLong(given) <= completeTo;
    if (hasNext && (!hasEnough || ranks.getLong(given) == bound)) {
      bound = ranks.getLong(given);
      int vertex = vertices.getInt(given++);
      // Several edges may lead to one driver.
      return given > 1 && vertices.getInt(given - 2) == vertex ? BUSY : vertex;
    }
    if (!hasNext && (completeTo == Sieve.NO_BOUND || supplies.isEmpty())) {
      bound = Sieve.NO_BOUND;
      return DONE;
    }
    if (hasEnough) {
      return DONE;
    }
    beginRound();
    return BUSY;
  }

  private void open(RowFrame frame) {
    Legs legs = driver.legs();
    int source = sources.getInt(supplies.size() / legs.size());
    int leg = supplies.size() % legs.size();
    Name type = requireNonNull(legs.type(leg));
    Snapshot graph = frame.graph;
    long degree = graph.estimates().degree(source, type, legs.direction(leg));
    boolean isWalkable = degree <= plan.limits.candidates();
    if (degree >= plan.limits.hubEdges()) {
      waits = !mayBlock;
      mayBlock = true;
      if (waits) {
        return;
      }
      Hubs.Ask ask = ranking.ask(source, type, legs, leg, region, wanted);
      Hubs.Answer answer = ranking.hubs.select(graph, ask);
      if (answer == Hubs.Other.NO_COPY && !isWalkable) {
        // Only the second to ask makes a copy.
        answer = ranking.hubs.select(graph, ask);
      }
      // If the copy that it has waited for was dropped, the next would be too.
      waits = answer instanceof Hubs.NotYet(long copy) && (awaitedCopy == 0 || awaitedCopy == copy);
      awaitedCopy = waits ? ((Hubs.NotYet) answer).copy() : 0;
      if (answer instanceof Hubs.Selected(Selection some)) {
        supplies.add(limit -> some.next(limit) ? some.vertex() : Snapshot.NONE);
      }
      if (waits || answer instanceof Hubs.Selected) {
        return;
      }
    }
    HandOver.unless(isWalkable, "a hub with no copy");
    supplies.add(new Walk(graph, graph.edges(source, type, legs.direction(leg), new Cursor())));
  }

  private void read(RowFrame frame) {
    long limit = best.size() < wanted ? Sieve.NO_BOUND : best.firstLong();
    int vertex = supplies.get(drained).next(limit);
    if (vertex == Snapshot.NONE) {
      if (++drained == supplies.size()) {
        endRound(limit);
      }
      return;
    }
    frame.allow(plan.limits.unitWork());
    frame.charge(1);
    var found = new FoundVertex(frame, vertex, driver.vertices());
    if (ranking.passesGates(frame, found)) {
      HandOver.unless(ranks.size() < plan.limits.candidates(), "many candidates");
      ranks.add(ranking.rank(frame, found));
      vertices.add(vertex);
      offer(ranks.topLong());
    }
  }

  private void offer(long rank) {
    if (best.size() == wanted && rank < best.firstLong()) {
      best.dequeueLong();
    }
    if (best.size() < wanted) {
      best.enqueue(rank);
    }
  }

  private void beginRound() {
    wanted *= 2;
    drained = 0;
    best.clear();
    for (int i = given; i < ranks.size() && best.size() < wanted; i++) {
      best.enqueue(ranks.getLong(i));
    }
  }

  private void endRound(long limit) {
    completeTo = supplies.stream().allMatch(Walk.class::isInstance) ? Sieve.NO_BOUND : limit;
    long[] keys = ranks.elements();
    int[] values = vertices.elements();
    Arrays.quickSort(
        given,
        ranks.size(),
        (a, b) ->
            keys[a] != keys[b]
                ? Long.compare(keys[a], keys[b])
                : Integer.compare(values[a], values[b]),
        (a, b) -> {
          LongArrays.swap(keys, a, b);
          IntArrays.swap(values, a, b);
        });
  }

  /** Goes through a whole list, and fetches its far ends a run at a time. */
  private static final class Walk implements Supply {
    private final Snapshot graph;
    private final Cursor cursor;
    private final int[] run = new int[RUN];
    private int size;
    private int taken;
    private boolean hasMore = true;

    Walk(Snapshot graph, Cursor cursor) {
      this.graph = graph;
      this.cursor = cursor;
    }

    @Override
    public int next(long bound) {
      if (taken == size) {
        taken = 0;
        size = 0;
        while (hasMore && size < RUN && (hasMore = cursor.next())) {
          run[size++] = cursor.vertex();
        }
        graph.prefetch(size, i -> run[i]);
      }
      return taken < size ? run[taken++] : Snapshot.NONE;
    }
  }
}
