package dev.abreast.graph;

import org.jspecify.annotations.Nullable;

/**
 * Finds the vertices of one label by the value of one property: a B-tree whose keys are a hash of
 * the value, and the vertex. It belongs to this node alone, and no checkpoint holds it.
 *
 * <p>Commits keep it up to date from the start, while slices of a scan add the vertices that were
 * there before. Nobody reads it until the scan ends, so until then it keeps no history.
 */
final class PropertyIndex {
  private static final int VERTICES_IN_SLICE = 256;

  final Name label;
  final Name property;

  private final Store store;
  private final Cells cells;
  private final TreeEditor tree;
  private final int root;
  private long nextToScan;
  private volatile long builtAtRevision = Long.MAX_VALUE;

  PropertyIndex(Store store, Name label, Name property) {
    this.store = store;
    this.label = label;
    this.property = property;
    cells = store.newCells(Cells.INDEX);
    cells.keepHistory(false);
    tree = new TreeEditor(cells);
    root = tree.plant();
  }

  boolean answersAt(long revision) {
    return revision >= builtAtRevision;
  }

  /** Scans some more, and returns whether the index is complete. */
  boolean buildSlice() {
    StoreSnapshot newest = store.history.pinNewest();
    if (answersAt(newest.revision())) {
      return true;
    }
    Names.Entry known = store.labels.find(label);
    if (known != null) {
      TreeWalk members = new TreeWalk();
      members.open(store.parts, known.members, Cells.NEWEST, nextToScan, TreeWalk.END);
      for (int budget = VERTICES_IN_SLICE; members.next(); budget--) {
        if (budget == 0) {
          nextToScan = members.key();
          return false;
        }
        int vertex = Node.high(members.key());
        move(vertex, null, newest.vertexProperty(vertex, property));
      }
    }
    cells.keepHistory(true);
    builtAtRevision = newest.revision();
    return true;
  }

  /** Follows a change of a vertex's value, where null is none. */
  void move(int vertex, @Nullable Object from, @Nullable Object to) {
    if (from != null) {
      tree.remove(root, Node.key(hash(from), vertex));
    }
    if (to != null) {
      tree.add(root, Node.key(hash(to), vertex));
    }
    cells.endStep(true);
  }

  /** Points {@code walk} at keys whose low halves are the vertices that may have the value. */
  void open(TreeWalk walk, Object value, long position) {
    int hash = hash(value);
    walk.open(cells, root, position, Node.key(hash, 0), Node.key(hash, Integer.MAX_VALUE));
  }

  long key(Object value) {
    return Keys.indexValue(label, property, value);
  }

  private int hash(Object value) {
    return (int) key(value) & Integer.MAX_VALUE;
  }
}
