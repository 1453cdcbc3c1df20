package dev.abreast.graph.index;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.IndexLookups;
import dev.abreast.graph.Interval;
import dev.abreast.graph.store.StoreSnapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Walks part of an index as of one snapshot. It holds the vertices of one leaf, or the places of
 * its edges, and that leaf's parent, in which it mostly finds the next.
 */
public final class IndexWalk {
  private Page page = new Page();
  private Page parent = new Page();

  /** The next leaf's place in the parent, or 0 if the way to it begins at the root. */
  private int sibling;

  private final IntArrayList vertices = new IntArrayList();
  private int taken;
  private @Nullable PropertyIndex index;
  private boolean descends;
  private long @Nullable [] corners;

  /** The ends of what is left, which are both included. */
  private final IndexEntry first = new IndexEntry();

  private final IndexEntry last = new IndexEntry();
  private final IndexEntry fence = new IndexEntry();
  private boolean hasMore;

  /** Those whose value has the same hash as this one. */
  public void openValue(PropertyIndex of, Object value) {
    of.keyLayout.file(value, null, 0, first);
    last.set(first);
    if (of.definition.isOfEdges()) {
      last.ofEdge(-1);
    }
    last.vertex = Integer.MAX_VALUE;
    open(of, false, null);
  }

  public void openInterval(
      PropertyIndex of,
      List<? extends @Nullable Object> group,
      Interval interval,
      boolean backwards) {
    IndexKeyLayout.InOrder.first(interval, first);
    IndexKeyLayout.InOrder.last(interval, last);
    IndexKeyLayout.InOrder.group(group, first);
    IndexKeyLayout.InOrder.group(group, last);
    open(of, backwards, null);
  }

  public void openBoxes(PropertyIndex of, List<Interval.Box> boxes) {
    ZOrder.at(0, first);
    ZOrder.at(ZOrder.END - 1, last).vertex = Integer.MAX_VALUE;
    open(of, false, ((ZOrder) of.keyLayout).corners(boxes));
  }

  private void open(PropertyIndex of, boolean backwards, long @Nullable [] boxes) {
    index = of;
    descends = backwards;
    corners = boxes;
    sibling = 0;
    hasMore = first.compareTo(last) <= 0;
    vertices.clear();
    taken = 0;
  }

  /** The next vertex, or {@link StoreSnapshot#NONE}. */
  public int next(StoreSnapshot snapshot, boolean prefetches) {
    while (taken == vertices.size()) {
      if (!hasMore) {
        return StoreSnapshot.NONE;
      }
      takeLeaf(snapshot);
      if (prefetches && vertices.size() > 1) {
        snapshot.prefetch(vertices.size(), vertices::getInt);
      }
    }
    return vertices.getInt(taken++);
  }

  /** The same for an index of edges, or {@link IndexLookups#NO_EDGE}. */
  public long nextEdge(StoreSnapshot snapshot) {
    int at = next(snapshot, false);
    return at == StoreSnapshot.NONE ? IndexLookups.NO_EDGE : page.copy(at, fence).edge();
  }

  /** Passes over the rest of the leaf, and returns how many vertices that was. */
  public int skipLeaf() {
    int skipped = vertices.size() - taken;
    taken = vertices.size();
    return skipped;
  }

  private void takeLeaf(StoreSnapshot snapshot) {
    PropertyIndex own = requireNonNull(index);
    IndexEntry start = descends ? last : first;
    hasMore = false;
    // Only a page further up has the fence of a first or a last child.
    if (corners == null && sibling > 0 && sibling + 1 < parent.count()) {
      enter(sibling, snapshot);
    } else {
      own.read(own.root, snapshot, page);
    }
    while (page.isInner()) {
      Page spare = parent;
      parent = page;
      page = spare;
      enter(parent.countUpTo(start) - 1, snapshot);
    }
    collect();
    if (hasMore) {
      start.set(fence).vertex -= descends ? 1 : 0;
      hasMore = first.compareTo(last) <= 0 && (corners == null || skipToBox(corners));
    }
  }

  private void enter(int child, StoreSnapshot snapshot) {
    int edge = descends ? child : child + 1;
    if (edge > 0 && edge < parent.count()) {
      parent.copy(edge, fence);
      hasMore = true;
    }
    sibling = descends ? child - 1 : child + 1;
    requireNonNull(index).read(parent.child(child), snapshot, page);
  }

  private void collect() {
    vertices.clear();
    taken = 0;
    boolean isOfEdges = requireNonNull(index).definition.isOfEdges();
    int from = page.countUpTo(first);
    from -= from > 0 && page.compare(first, from - 1) == 0 ? 1 : 0;
    int to = page.countUpTo(last);
    for (int i = from; i < to; i++) {
      int at = descends ? to - 1 - (i - from) : i;
      if (corners == null || ZOrder.holds(corners, page.number(at, ZOrder.KEY_BYTES))) {
        vertices.add(isOfEdges ? at : page.vertex(at));
      }
    }
  }

  private boolean skipToBox(long[] boxes) {
    long square = IndexEntry.number(first.key.data, 0, first.key.length, ZOrder.KEY_BYTES);
    long next = ZOrder.next(boxes, square);
    if (next != square && next != ZOrder.END) {
      ZOrder.at(next, first);
    }
    return next != ZOrder.END;
  }
}
