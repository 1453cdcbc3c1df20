package dev.abreast.view.hub;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.Ranks;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.watch.Load;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Some edges of a hub: first those that have changed since its copy, and then the others. */
public final class Selection {
  /** How many vertices are fetched together. */
  static final int RUN = 32;

  private final Hub hub;
  private final Snapshot graph;
  private final LongOpenHashSet changed;
  private final LongIterator changedLeft;
  private final BitSet positions;

  /** For a selection in order: the column, and the positions that have no value in it. */
  private final @Nullable Column order;

  private final boolean descends;
  private int ranked;
  private int unranked;

  private final int[] run = new int[RUN];
  private int runSize;
  private int taken;

  /**
   * The properties that will be read. They are as in the copy for each edge that hasn't changed.
   */
  private final EdgeValues[] values;

  private int vertex;
  private long edge;

  Selection(
      Hub hub,
      Snapshot graph,
      LongOpenHashSet changed,
      BitSet positions,
      @Nullable Column order,
      Hubs.Ask ask) {
    this.hub = hub;
    this.graph = graph;
    this.changed = changed;
    this.changedLeft = changed.iterator();
    this.positions = positions;
    this.order = order;
    this.descends = ask.descends();
    values =
        ask.ofEdges().stream().map(hub::values).filter(Objects::nonNull).toArray(EdgeValues[]::new);
  }

  /**
   * Moves to the next edge, and returns false at the end.
   *
   * @param bound for a selection in order: edges may be left out whose rank is above this, or whose
   *     rank's complement is if the order descends
   * @param readsVertices whether the records of the far ends will be read
   */
  public boolean next(long bound, boolean readsVertices) {
    while (changedLeft.hasNext()) {
      edge = changedLeft.nextLong();
      if (graph.hasEdge(edge)) {
        vertex = hub.family.direction() == Direction.OUT ? graph.to(edge) : graph.from(edge);
        return true;
      }
    }
    if (taken == runSize) {
      takeRun(bound, readsVertices);
    }
    if (taken == runSize) {
      return false;
    }
    vertex = hub.vertices.getInt(run[taken]);
    edge = hub.edges.getLong(run[taken++]);
    return true;
  }

  /** The far end. */
  public int vertex() {
    return vertex;
  }

  public long edge() {
    return edge;
  }

  /** Reads a value of the edge or of its far end into a slot. */
  public void read(Load load, Registers row, int slot) {
    EdgeValues kept = null;
    for (int i = 0; taken > 0 && kept == null && i < values.length; i++) {
      kept = values[i].load.equals(load) ? values[i] : null;
    }
    if (kept != null && kept.has(run[taken - 1])) {
      kept.read(run[taken - 1], row, slot);
      return;
    }
    load.read(graph, vertex, edge, null, row, slot);
    if (kept != null) {
      kept.offer(run[taken - 1], row, slot);
    }
  }

  private void takeRun(long bound, boolean readsVertices) {
    taken = 0;
    runSize = 0;
    for (int position; runSize < RUN && (position = nextPosition(bound)) >= 0; ) {
      if (!changed.contains(hub.edges.getLong(position))) {
        run[runSize++] = position;
      }
    }
    boolean readsEdges = false;
    for (int i = 0; values.length > 0 && i < runSize && !readsEdges; i++) {
      readsEdges = !hasAny(run[i]);
    }
    if (readsEdges || readsVertices) {
      hub.prefetch(graph, runSize, i -> run[i], readsEdges);
    }
  }

  private boolean hasAny(int position) {
    for (EdgeValues each : values) {
      if (each.has(position)) {
        return true;
      }
    }
    return false;
  }

  /** Null ranks last, so it comes first where the order descends. */
  private int nextPosition(long bound) {
    if (order == null) {
      return nextUnranked();
    }
    int first = descends ? nextUnranked() : nextRanked(order, bound);
    if (first >= 0 || (!descends && bound < Ranks.NULL)) {
      return first;
    }
    return descends ? nextRanked(order, bound) : nextUnranked();
  }

  private int nextUnranked() {
    while (unranked >= 0) {
      int position = positions.nextSetBit(unranked);
      unranked = position < 0 ? -1 : position + 1;
      if (position >= 0 && (order == null || !order.present.get(position))) {
        return position;
      }
    }
    return -1;
  }

  private int nextRanked(Column column, long bound) {
    while (ranked < column.values.length) {
      int index = descends ? column.values.length - 1 - ranked : ranked;
      if ((descends ? ~column.values[index] : column.values[index]) > bound) {
        return -1;
      }
      ranked++;
      if (positions.get(column.positions[index])) {
        return column.positions[index];
      }
    }
    return -1;
  }
}
