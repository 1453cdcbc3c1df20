package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.operator.walk.Edges;
import dev.abreast.view.operator.walk.Walk;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Shares the edges into a hub between all the views of a plan. When a hub's property changes, each
 * of them asks which of its own sources lead there. Once they have spent on that about what it
 * costs to list the hub's edges, one of them does. Any thread may call it: a race costs a second
 * list.
 */
final class RecentNeighbours {
  /** Listing more edges than this in one go would hold a thread up for too long. */
  private static final int MAX_EDGES = 1 << 20;

  /** About how many edges can be listed for the cost of searching the graph for one. */
  private static final int EDGES_PER_SEARCH = 16;

  /** The edges of one vertex at one revision, in order of their other ends. */
  static final class Listed {
    private final Snapshot graph;
    private final int hub;
    private final long[] ends;
    private final long[] edges;

    private Listed(Snapshot graph, int hub, long[] ends, long[] edges) {
      this.graph = graph;
      this.hub = hub;
      this.ends = ends;
      this.edges = edges;
      LongArrays.radixSort(ends, edges);
    }

    void forEachEdge(int end, LongConsumer visitor) {
      int at = Arrays.binarySearch(ends, end);
      while (at > 0 && ends[at - 1] == end) {
        at--;
      }
      for (; at >= 0 && at < ends.length && ends[at] == end; at++) {
        visitor.accept(edges[at]);
      }
    }
  }

  private volatile WeakReference<@Nullable Listed> recent = new WeakReference<>(null);

  /** A hash of the last hub and revision asked for, and the searches since. Both are only hints. */
  private int lastAsked;

  private long searches;

  /** The hub's edges, or null if the caller has to make its searches in the graph. */
  @SuppressWarnings("ReferenceEquality") // Views that advance together are given one snapshot.
  @Nullable Listed of(int hub, long degree, int ownSearches, Edges edges, Snapshot graph) {
    Listed known = recent.get();
    if (known != null && known.hub == hub && known.graph == graph) {
      return known;
    }
    int asked = 31 * hub + Long.hashCode(graph.revision());
    searches = asked == lastAsked ? searches + ownSearches : 0;
    lastAsked = asked;
    if (degree > MAX_EDGES || searches * EDGES_PER_SEARCH < degree) {
      return null;
    }
    searches = Long.MIN_VALUE / EDGES_PER_SEARCH;
    known = list(hub, edges, graph);
    recent = new WeakReference<>(known);
    searches = 0;
    return known;
  }

  private static Listed list(int hub, Edges edges, Snapshot graph) {
    LongArrayList ends = new LongArrayList();
    LongArrayList handles = new LongArrayList();
    Walk walk = Walk.take();
    while (edges.advance(walk, hub, Snapshot.NONE, graph)) {
      ends.add(walk.vertex);
      handles.add(walk.edge);
    }
    walk.giveBack();
    return new Listed(graph, hub, ends.toLongArray(), handles.toLongArray());
  }
}
