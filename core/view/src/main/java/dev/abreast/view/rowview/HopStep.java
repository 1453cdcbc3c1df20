package dev.abreast.view.rowview;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Hop;
import dev.abreast.graph.Snapshot;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows one edge, or a bounded chain of them, to new vertices or to one that is known. */
final class HopStep extends Step {
  /** Fetching fewer vertices ahead than this saves nothing. */
  private static final int LEAST_PREFETCHED = 2;

  /**
   * The vertices that a hop binds.
   *
   * @param label null for any
   */
  record Target(Site site, @Nullable LabelTest label) {}

  private final Legs legs;
  private final int near;
  private final int far;
  private final Site lists;

  /** Null if the far end is bound already. */
  private final @Nullable Target target;

  /** Null for one edge, which is then bound by itself and not as a list. */
  private final Hop.@Nullable Length length;

  private final boolean isFromLeft;

  /** The slots of the match's earlier edges and chains, with which this may share none. */
  private final int[] earlier;

  /** Takes the edge, if anything reads it. It may be set until the plan is made. */
  int edge = Steps.UNUSED;

  HopStep(
      Hop hop,
      boolean isFromLeft,
      int near,
      int far,
      Site lists,
      @Nullable Target target,
      int[] earlier) {
    this.legs = new Legs(hop, isFromLeft);
    this.length = hop.length();
    this.isFromLeft = isFromLeft;
    this.near = near;
    this.far = far;
    this.lists = lists;
    this.target = target;
    this.earlier = earlier;
  }

  @Override
  boolean run(RowFrame frame) {
    var from = (FoundVertex) requireNonNull(frame.slots[near]);
    int only =
        target == null ? ((FoundVertex) requireNonNull(frame.slots[far])).vertex : Snapshot.NONE;
    return length == null
        ? hop(frame, from, only)
        : walk(frame, length, from, only, new ArrayList<>());
  }

  private boolean hop(RowFrame frame, FoundVertex from, int only) {
    LongArrayList edges = frame.edges;
    int start = edges.size();
    int end = find(frame, from, only);
    boolean hasLabel = target == null || end == start || hasLabel(target, frame.graph);
    if (target != null
        && end - start >= 2 * LEAST_PREFETCHED
        && (target.site.isLoaded || !hasLabel)) {
      frame.graph.prefetch((end - start) / 2, i -> (int) edges.getLong(start + 2 * i + 1));
    }
    boolean goesOn = true;
    for (int at = start; goesOn && at < end; at += 2) {
      long found = edges.getLong(at);
      if (!isUsed(frame, found) && bind(frame, (int) edges.getLong(at + 1), hasLabel)) {
        if (edge != Steps.UNUSED) {
          frame.slots[edge] = new FoundEdge(frame, found, lists);
        }
        goesOn = emit(frame);
      }
    }
    edges.size(start);
    return goesOn;
  }

  private boolean walk(
      RowFrame frame, Hop.Length bounds, FoundVertex from, int only, List<FoundEdge> chain) {
    if (chain.size() >= bounds.min()
        && (only == Snapshot.NONE || only == from.vertex)
        && bind(frame, from.vertex, false)) {
      if (edge != Steps.UNUSED) {
        frame.slots[edge] = List.copyOf(isFromLeft ? chain : chain.reversed());
      }
      if (!emit(frame)) {
        return false;
      }
    }
    if (chain.size() >= bounds.max()) {
      return true;
    }
    LongArrayList edges = frame.edges;
    int start = edges.size();
    int end = find(frame, from, chain.size() + 1 == bounds.max() ? only : Snapshot.NONE);
    boolean goesOn = true;
    for (int at = start; goesOn && at < end; at += 2) {
      var found = new FoundEdge(frame, edges.getLong(at), lists);
      if (!chain.contains(found) && !isUsed(frame, found.edge)) {
        chain.add(found);
        var reached = new FoundVertex(frame, (int) edges.getLong(at + 1), frame.plan.anyProperty);
        goesOn = walk(frame, bounds, reached, only, chain);
        chain.removeLast();
      }
    }
    edges.size(start);
    return goesOn;
  }

  /** Returns where the edges that it has added to the frame's end. */
  private int find(RowFrame frame, FoundVertex from, int only) {
    if (only == Snapshot.NONE) {
      legs.watch(frame, from, lists);
    } else {
      legs.watchBetween(frame, from, only, lists);
    }
    legs.find(frame, from, only);
    return frame.edges.size();
  }

  /** Whether every far end is known to have the label, with no need to read it. */
  private boolean hasLabel(Target wanted, Snapshot graph) {
    return wanted.label == null || legs.leadOnlyTo(wanted.label.name(), graph);
  }

  private boolean bind(RowFrame frame, int vertex, boolean hasLabel) {
    if (target == null) {
      return true;
    }
    var found = new FoundVertex(frame, vertex, target.site);
    frame.slots[far] = found;
    return hasLabel || target.label == null || target.label.accepts(frame, found);
  }

  private boolean isUsed(RowFrame frame, long candidate) {
    for (int slot : earlier) {
      Object other = requireNonNull(frame.slots[slot]);
      if ((other instanceof FoundEdge one && one.edge == candidate)
          || (other instanceof List<?> chain
              && chain.contains(new FoundEdge(frame, candidate, lists)))) {
        return true;
      }
    }
    return false;
  }
}
