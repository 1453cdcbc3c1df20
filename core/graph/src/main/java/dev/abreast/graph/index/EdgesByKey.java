package dev.abreast.graph.index;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.layout.EdgeEnds;
import dev.abreast.graph.layout.EdgeLists;
import dev.abreast.graph.layout.Edges;
import dev.abreast.graph.memory.KeyedHash;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.graph.tree.TreeEditor;
import dev.abreast.graph.tree.TreeNode;
import dev.abreast.graph.tree.TreeWalk;
import dev.abreast.graph.version.Cells;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/**
 * Finds a hub's edges by key, for patterns that leave the far end open. An edge list is in order of
 * far end, so a long one that is often searched by key gets a second B-tree, in order of the key's
 * hash. Only the writer uses these trees, they have no history, and no outcome depends on them.
 */
public final class EdgesByKey {
  /** A search that passes this many edges is a long one. */
  public static final int LONG_SEARCH_EDGES = Scale.of(64, 2);

  /** Building a tree costs about as much as this many searches without it. */
  private static final int SEARCHES_BEFORE_BUILDING = Scale.of(16, 2);

  private static final int MAX_LISTS_COUNTED = 1 << 16;
  private static final int MAX_CHANGES_KEPT = Scale.of(1 << 16, 4);

  // An entry's high half is one of these, or a larger number from the key's hash. Its low half is
  // the far end of a packed edge, and the cell of any other.
  private static final int PACKED = 0;
  private static final int EMPTY_KEY = 1;

  private final StoreSnapshot newest;
  private final Cells cells;
  private final TreeEditor tree;
  private final TreeWalk walk = new TreeWalk();
  private final EdgeEnds ends = new EdgeEnds();

  // Both are by vertex and list code.
  private final Long2IntMap roots = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap longSearches = new Long2IntOpenHashMap();

  /**
   * The step's changes to trees, as three longs each: the list, the entry, and 1 if it was made.
   */
  private final LongArrayList changes = new LongArrayList();

  /** The lists whose trees {@link #changes} can't take back. */
  private final LongOpenHashSet toBuildOnUndo = new LongOpenHashSet();

  // The list being searched.
  private int vertex;
  private int type;
  private Direction direction = Direction.OUT;

  public EdgesByKey(Store store) {

    newest = StoreSnapshot.ofWriter(store);
    cells = store.newCells(Cells.INDEX);
    cells.keepHistory(false);
    tree = new TreeEditor(cells);
  }

  /**
   * Starts on the edges of a list that may have the key in {@code [from, to)} of {@code utf8}.
   * Returns false if the list has no tree, and so must be walked.
   */
  public boolean open(int vertex, int type, Direction direction, byte[] utf8, int from, int to) {
    this.vertex = vertex;
    this.type = type;
    this.direction = direction;
    long list = list(vertex, type, direction);
    if (longSearches.get(list) >= SEARCHES_BEFORE_BUILDING) {
      longSearches.remove(list);
      build(list);
      toBuildOnUndo.add(list);
    }
    int root = roots.get(list);
    if (root != 0) {
      int last = from == to ? EMPTY_KEY : place(KeyedHash.of(utf8, from, to));
      long first = TreeNode.key(from == to ? PACKED : last, 0);
      walk.open(cells, root, Cells.NEWEST, first, TreeNode.key(last, Integer.MAX_VALUE));
    }
    return root != 0;
  }

  /** Moves to the next edge, whose key the caller must check. */
  public boolean next() {
    return walk.next();
  }

  public long edge() {
    int low = (int) walk.key();
    return TreeNode.high(walk.key()) == PACKED
        ? Edges.inList(vertex, type, direction == Direction.OUT, low, 0)
        : Edges.ofCell(low);
  }

  /** Notes that the list for which {@link #open} last returned false is a long one. */
  public void noteLongSearch() {
    if (longSearches.size() == MAX_LISTS_COUNTED) {
      longSearches.clear();
    }
    longSearches.addTo(list(vertex, type, direction), 1);
  }

  /** Follows the making or the removal of an edge. Its cell, if any, holds its identity. */
  public void follow(long edge, boolean isMade) {
    if (!roots.isEmpty()) {
      ends.read(edge, newest);
      follow(list(ends.from, ends.type, Direction.OUT), ends.to, isMade);
      follow(list(ends.to, ends.type, Direction.IN), ends.from, isMade);
    }
  }

  private void follow(long list, int farEnd, boolean isMade) {
    int root = roots.get(list);
    if (root == 0) {
      return;
    }
    long entry = entry(farEnd);
    if (changes.size() < 3 * MAX_CHANGES_KEPT) {
      changes.add(list);
      changes.add(entry);
      changes.add(isMade ? 1 : 0);
    } else {
      toBuildOnUndo.add(list);
    }
    change(list, entry, isMade);
  }

  private void change(long list, long entry, boolean isMade) {
    if (isMade) {
      tree.add(roots.get(list), entry);
    } else if (tree.remove(roots.get(list), entry)) {
      tree.free(roots.remove(list));
      toBuildOnUndo.add(list);
    }
    cells.endStep(true);
  }

  /**
   * Call it once the lists are as the step leaves them. The trees outlast a step that is undone, or
   * each of many refused commits could pay for them anew.
   */
  public void endStep(boolean kept) {
    if (changes.isEmpty() && toBuildOnUndo.isEmpty()) {
      return;
    }
    if (!kept) {
      for (int i = changes.size() - 3; i >= 0; i -= 3) {
        if (!toBuildOnUndo.contains(changes.getLong(i))) {
          change(changes.getLong(i), changes.getLong(i + 1), changes.getLong(i + 2) == 0);
        }
      }
      toBuildOnUndo.forEach(this::build);
    }
    changes.clear();
    toBuildOnUndo.clear();
    toBuildOnUndo.trim();
  }

  /** Replaces the list's tree, if it has one. */
  private void build(long list) {
    if (roots.containsKey(list)) {
      tree.free(roots.remove(list));
      cells.endStep(true);
    }
    int root = 0;
    Cursor edges = new Cursor().openList(newest, TreeNode.high(list), (int) list, 0, TreeWalk.END);
    while (edges.next()) {
      root = root != 0 ? root : cells.allocate();
      ends.read(edges.edge(), newest);
      tree.add(root, entry(edges.vertex()));
      cells.endStep(true);
    }
    if (root != 0) {
      roots.put(list, root);
    }
  }

  /** The entry of the edge in {@link #ends}. */
  private long entry(int farEnd) {
    return ends.cell == 0
        ? TreeNode.key(PACKED, farEnd)
        : TreeNode.key(ends.keyBytes() == 0 ? EMPTY_KEY : place(ends.keyHash()), ends.cell);
  }

  private static int place(int keyHash) {
    return Math.max(keyHash >>> 1, EMPTY_KEY + 1);
  }

  private static long list(int vertex, int type, Direction direction) {
    return TreeNode.key(vertex, EdgeLists.code(type, direction));
  }
}
