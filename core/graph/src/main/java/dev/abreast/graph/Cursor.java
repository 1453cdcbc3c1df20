package dev.abreast.graph;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.index.IndexWalk;
import dev.abreast.graph.layout.EdgeLists;
import dev.abreast.graph.layout.Edges;
import dev.abreast.graph.layout.Entity;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.layout.ReusedProperties;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.graph.tree.TreeNode;
import dev.abreast.graph.tree.TreeWalk;
import org.jspecify.annotations.Nullable;

/**
 * Walks vertices or edges of a {@link Snapshot}, in an order that differs between nodes. Make one
 * and point it again and again: walking allocates nothing. One thread uses it at a time, and may
 * put it aside and go on later, while the snapshot is readable.
 */
public final class Cursor {
  /** What follows when the current tree ends. */
  private enum Source {
    ONE_TREE,
    ALL_LISTS,
    ALL_LABELS,
    INDEX
  }

  private final TreeWalk walk = new TreeWalk();
  private final Entity record = new Entity();
  private final EdgeLists lists = new EdgeLists(record);

  private final ReusedProperties properties = new ReusedProperties();
  private Source source = Source.ONE_TREE;
  private @Nullable StoreSnapshot snapshot;
  private int vertex;

  /** How many more keys have had their vertices fetched, or -1 if that was not asked for. */
  private int prefetched = -1;

  private boolean prefetchesEdges;
  private int nearEnd;
  private int type;
  private boolean isOutgoing = true;
  private long firstKey;
  private long lastKey;

  private int nextLabel;

  private @Nullable IndexWalk indexWalk;
  private IndexDefinition.@Nullable Field field;
  private @Nullable Object value;

  /** Moves to the next vertex or edge, and returns false at the end. */
  public boolean next() {
    if (source == Source.INDEX) {
      return nextWithValue();
    }
    while (!step()) {
      if (source == Source.ONE_TREE || !openNextTree()) {
        return false;
      }
    }
    vertex = TreeNode.high(walk.key());
    return true;
  }

  /** The current vertex. For edges it is the far end. */
  public int vertex() {
    return vertex;
  }

  /** The current edge. */
  public long edge() {
    return edgeOf(walk.key());
  }

  private long edgeOf(long key) {
    return Edges.inList(nearEnd, type, isOutgoing, TreeNode.high(key), (int) key);
  }

  /** A property of the current edge, or null. For an outgoing edge this needs no search. */
  public @Nullable Object edgeProperty(Name name) {
    StoreSnapshot at = requireNonNull(snapshot);
    return isOutgoing ? at.edgeProperty(walk, name, properties) : at.edgeProperty(edge(), name);
  }

  /** The same, into a slot. */
  public void readEdgeProperty(Name name, ValueSink sink, int slot) {
    StoreSnapshot at = requireNonNull(snapshot);
    if (isOutgoing) {
      at.readEdgeProperty(walk, name, properties, sink, slot);
    } else {
      at.readEdgeProperty(edge(), name, sink, slot);
    }
  }

  /** All those of the current edge, which must be outgoing. They are valid until it moves. */
  public Properties outgoingEdgeProperties() {
    return requireNonNull(snapshot).propertiesAt(walk, properties);
  }

  /**
   * Says that the caller will read each {@link #vertex}, until the cursor is pointed again. They
   * are then fetched dozens at a time, so that their cache misses overlap.
   */
  public Cursor prefetchVertices() {
    prefetched = 0;
    return this;
  }

  /** The same for the properties of each {@link #edge}. */
  public Cursor prefetchEdges() {
    // Those of outgoing edges lie in the list itself.
    prefetchesEdges = !isOutgoing;
    return prefetchesEdges ? prefetchVertices() : this;
  }

  /**
   * Unless it seeks a value: passes over some that are at hand, and returns how many. That is the
   * cheap way to count them.
   */
  public int skipSome() {
    prefetched = Math.min(prefetched, 0);
    return source == Source.INDEX ? requireNonNull(indexWalk).skipLeaf() : walk.skipLeaf();
  }

  private boolean step() {
    if (!walk.next()) {
      return false;
    }
    if (prefetched > 0) {
      prefetched--;
    } else if (prefetched == 0 && walk.keysAhead() > 0) {
      prefetched = walk.keysAhead();
      if (prefetchesEdges) {
        requireNonNull(snapshot)
            .prefetchEdges(
                prefetched + 1,
                i -> edgeOf(walk.keyAhead(i - 1)),
                i -> TreeNode.high(walk.keyAhead(i - 1)));
      } else {
        requireNonNull(snapshot).prefetchVertices(walk, Integer.SIZE);
      }
    }
    return true;
  }

  public Cursor openNothing() {
    prefetched = -1;
    prefetchesEdges = false;
    if (source != Source.ONE_TREE) {
      source = Source.ONE_TREE;
    }
    walk.close();
    return this;
  }

  /** Walks the entries from {@code first} to {@code last} of all the lists of one direction. */
  public Cursor openAllLists(
      StoreSnapshot snapshot, int nearEnd, Direction direction, long first, long last) {
    pointAt(snapshot);
    this.nearEnd = nearEnd;
    isOutgoing = direction == Direction.OUT;
    firstKey = first;
    lastKey = last;
    openNothing();
    lists.rewind(snapshot.read(nearEnd, record));
    source = Source.ALL_LISTS;
    return this;
  }

  /** The same for the list that has this {@linkplain EdgeLists#code code}, if there is one. */
  public Cursor openList(StoreSnapshot snapshot, int nearEnd, int code, long first, long last) {
    pointAt(snapshot);
    this.nearEnd = nearEnd;
    openNothing();
    EdgeLists all = snapshot.edgeLists(nearEnd);
    if (all.seek(code)) {
      isOutgoing = all.isOutgoing();
      type = all.type();
      all.open(walk, snapshot.store.parts, snapshot.position, first, last);
    }
    return this;
  }

  /** Walks the vertices of one label, or of all. */
  public Cursor openVertices(StoreSnapshot snapshot, Names.@Nullable Entry label) {
    pointAt(snapshot);
    openNothing();
    if (label == null) {
      source = Source.ALL_LABELS;
      nextLabel = 0;
    } else {
      openMembers(snapshot, label);
    }
    return this;
  }

  /**
   * Follows a walk of an index, which the caller opens. It passes over the vertices that lack a
   * value, if one is given.
   */
  public IndexWalk openIndex(
      StoreSnapshot snapshot, IndexDefinition.@Nullable Field field, @Nullable Object value) {
    pointAt(snapshot);
    this.field = field;
    this.value = value;
    source = Source.INDEX;
    prefetched = value == null ? -1 : 0;
    if (indexWalk == null) {
      indexWalk = new IndexWalk();
    }
    return indexWalk;
  }

  /** Under G1, storing a reference in an old object costs a memory fence, even if it was there. */
  @SuppressWarnings("ReferenceEquality")
  private void pointAt(StoreSnapshot at) {
    if (snapshot != at) {
      snapshot = at;
    }
  }

  private void openMembers(StoreSnapshot at, Names.Entry label) {
    walk.open(at.store.parts, label.members, at.position, 0, TreeWalk.END);
  }

  private boolean openNextTree() {
    StoreSnapshot at = requireNonNull(snapshot);
    if (source == Source.ALL_LABELS && nextLabel < at.store.labels.acceptedSize()) {
      openMembers(at, at.store.labels.get(nextLabel++));
      return true;
    }
    while (source == Source.ALL_LISTS && lists.next()) {
      if (lists.isOutgoing() == isOutgoing) {
        type = lists.type();
        lists.open(walk, at.store.parts, at.position, firstKey, lastKey);
        return true;
      }
    }
    return false;
  }

  /** An index of values holds only hashes, so each vertex is checked. */
  private boolean nextWithValue() {
    IndexWalk entries = requireNonNull(indexWalk);
    while ((vertex = entries.next(requireNonNull(snapshot), prefetched >= 0)) != Snapshot.NONE) {
      if (value == null) {
        return true;
      }
      Object stored = requireNonNull(field).read(requireNonNull(snapshot), vertex);
      if (stored != null && field.terms().has(stored, value)) {
        return true;
      }
    }
    return false;
  }
}
