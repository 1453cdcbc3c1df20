package dev.abreast.graph.index;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Ranges;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.graph.tree.Node;
import dev.abreast.graph.tree.TreeEditor;
import dev.abreast.graph.tree.TreeWalk;
import dev.abreast.graph.version.Cells;
import org.jspecify.annotations.Nullable;

/**
 * Finds the vertices of one label by the value of one property: a B-tree whose keys are a hash of
 * the value, or for ranges its {@linkplain Ranges place}, and the vertex. It belongs to this node
 * alone, and no checkpoint holds it.
 *
 * <p>Commits keep it up to date from the start, while slices of a scan add the vertices that were
 * there before. Nobody reads it until the scan ends, so until then it keeps no history.
 */
public final class PropertyIndex {
  public static final int VERTICES_IN_SLICE = Scale.of(256, 3);

  /** The {@link #mark} of a value that is not filed. No key of a vertex is this. */
  private static final long UNFILED = Ranges.NOWHERE;

  final int number;
  final Name label;
  public final Name property;
  final boolean isForRanges;

  private final Store store;
  private final Cells cells;
  private final TreeEditor tree;
  private final int root;
  private long nextToScan;
  private volatile long builtAtRevision = Long.MAX_VALUE;

  PropertyIndex(Store store, int number, Name label, Name property, boolean isForRanges) {
    this.number = number;
    this.store = store;
    this.label = label;
    this.property = property;
    this.isForRanges = isForRanges;
    cells = store.newCells(Cells.INDEX);
    cells.keepHistory(false);
    tree = new TreeEditor(cells);
    root = tree.plant();
  }

  public boolean answersAt(long revision) {
    return revision >= builtAtRevision;
  }

  /**
   * Scans some more, and returns whether the index is complete.
   *
   * @param revision the writer's newest, which it may not have published yet
   */
  public boolean buildSlice(long revision) {
    StoreSnapshot newest = StoreSnapshot.ofWriter(store);
    if (answersAt(revision)) {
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
        move(vertex, UNFILED, mark(newest.vertexProperty(vertex, property)));
      }
    }
    cells.keepHistory(true);
    builtAtRevision = revision;
    return true;
  }

  /** Follows a change of a vertex's value from one {@link #mark} to another. */
  void move(int vertex, long from, long to) {
    int left = placeOf(from);
    int entered = placeOf(to);
    if (left != entered && left != Ranges.NOWHERE) {
      tree.remove(root, Node.key(left, vertex));
    }
    if (left != entered && entered != Ranges.NOWHERE) {
      tree.add(root, Node.key(entered, vertex));
    }
    cells.endStep(true);
  }

  /** Points {@code walk} at keys whose low halves are the vertices filed in these places. */
  public void open(TreeWalk walk, int first, int last, long position) {
    walk.open(cells, root, position, Node.key(first, 0), Node.key(last, Integer.MAX_VALUE));
  }

  /** The high half of the key under which a value is filed, or {@link Ranges#NOWHERE}. */
  public int place(@Nullable Object value) {
    return placeOf(mark(value));
  }

  /** All that the index needs to know of a value: its key, or for ranges its place. */
  long mark(@Nullable Object value) {
    return isForRanges || value == null
        ? Ranges.place(value)
        : Keys.indexValue(label, property, value);
  }

  private static int placeOf(long mark) {
    return mark == UNFILED
        ? Ranges.NOWHERE
        : (int) (mark ^ (mark >>> Integer.SIZE)) & Integer.MAX_VALUE;
  }
}
