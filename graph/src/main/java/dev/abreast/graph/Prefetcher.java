package dev.abreast.graph;

import static dev.abreast.graph.Direction.IN;
import static dev.abreast.graph.Direction.OUT;
import static dev.abreast.graph.EncodedEdges.ANY;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rehearses the reads of the next changes, only to get them into the cache.
 *
 * <p>One change is a chain of cache misses: the index, a slot, a record, and then a slot and a node
 * for each level of a tree. Here many such chains advance together, one link a round, so that their
 * misses overlap. It changes nothing, and may guess wrong.
 */
final class Prefetcher {
  /** How many changes are rehearsed together. What they read fits the second-level cache. */
  static final int CHANGES_AT_ONCE = 128;

  private static final int MAX_DESCENTS = 8 * CHANGES_AT_ONCE;
  private static final int MAX_FAR_ENDS = 4;
  private static final int NO_LIST = -1;

  /** A way down from a vertex to an entry of one of its lists. */
  private static final class Descent {
    EncodedCommit commit;

    /** The vertices: first their places in the commit, or {@code ANY}, and then their cells. */
    int near;

    int far;
    int list;

    /** The node to read next, or 0 while the vertex's record is next. */
    int node;

    Descent(EncodedCommit commit) {
      this.commit = commit;
    }
  }

  private final Store store;
  private final CacheWarmer warmer = new CacheWarmer();
  private final List<Descent> descents = new ArrayList<>();
  private int count;

  private final Bytes identity = new Bytes();
  private final EncodedEdges edges = new EncodedEdges();
  private final Entity record = new Entity();
  private final EdgeLists lists = new EdgeLists(record);
  private final Node node = new Node();

  Prefetcher(Store store) {
    this.store = store;
  }

  CacheWarmer warmer() {
    return warmer;
  }

  /** Notes the next {@link #CHANGES_AT_ONCE} of the changes that a commit is about to read. */
  void add(EncodedCommit commit, int changesLeft) {
    Bytes in = commit.in;
    int resumeAt = in.at;
    for (int i = Math.min(changesLeft, CHANGES_AT_ONCE); i > 0; i--) {
      int kind = in.readByte() & CommitCodec.KIND_MASK;
      if (kind == CommitCodec.PUT || kind == CommitCodec.DELETE) {
        addVertex(commit, in.readVarint(), ANY, NO_LIST);
      } else {
        edges.read(in);
        Names.Entry type = commit.find(edges.type, store.types);
        addVertex(commit, edges.from, edges.to, listOf(type, OUT));
        addVertex(commit, edges.to, edges.from, listOf(type, IN));
      }
      if (kind == CommitCodec.PUT || kind == CommitCodec.LINK) {
        PropertyEditor.skip(in);
      }
    }
    in.seek(resumeAt);
  }

  boolean isFull() {
    return count >= 2 * CHANGES_AT_ONCE;
  }

  /** Fetches what was noted. */
  void run() {
    warmer.load(store.memory);
    for (int i = 0; i < count; i++) {
      Descent descent = descents.get(i);
      descent.near = guess(descent.commit, descent.near);
      descent.far = descent.far == ANY ? ANY : guess(descent.commit, descent.far);
    }
    while (count > 0) {
      for (int i = 0; i < count; i++) {
        Descent descent = descents.get(i);
        tableOf(descent).warmSlot(cellOf(descent), warmer);
      }
      warmer.load(store.memory);
      for (int i = 0; i < count; i++) {
        Descent descent = descents.get(i);
        tableOf(descent).warmForWrite(cellOf(descent), warmer);
      }
      warmer.load(store.memory);
      for (int i = count - 1; i >= 0; i--) {
        if (!advance(descents.get(i))) {
          descents.set(i, descents.set(--count, descents.get(i)));
        }
      }
    }
  }

  private static int listOf(Names.@Nullable Entry type, Direction direction) {
    return type == null ? NO_LIST : EdgeLists.code(type.number, direction);
  }

  private void addVertex(EncodedCommit commit, int near, int far, int list) {
    if (near == ANY) {
      return;
    }
    if (commit.guesses[near] == EncodedCommit.UNKNOWN) {
      Names.Entry label = commit.find(commit.label(near), store.labels);
      commit.guesses[near] = label == null ? 0 : EncodedCommit.HASHED;
      if (label != null) {
        commit.hashes[near] = (int) commit.identity(near, label, identity).hash();
        store.entities.index.warm(commit.hashes[near], warmer);
      }
    }
    addDescent(commit, near, far, list);
  }

  private void addDescent(EncodedCommit commit, int near, int far, int list) {
    if (count == MAX_DESCENTS) {
      return;
    }
    if (count == descents.size()) {
      descents.add(new Descent(commit));
    }
    Descent descent = descents.get(count++);
    descent.commit = commit;
    descent.near = near;
    descent.far = far;
    descent.list = list;
    descent.node = 0;
  }

  /** The cell that the vertex probably has, or 0. */
  private int guess(EncodedCommit commit, int place) {
    if (commit.guesses[place] == EncodedCommit.HASHED) {
      commit.guesses[place] = store.entities.index.first(commit.hashes[place]);
    }
    return commit.guesses[place];
  }

  private Cells tableOf(Descent descent) {
    return descent.node == 0 ? store.entities.cells : store.parts;
  }

  private static int cellOf(Descent descent) {
    return descent.node == 0 ? descent.near : descent.node;
  }

  /** Reads what has just been fetched, and returns whether there is a node below it. */
  private boolean advance(Descent descent) {
    if (descent.list == NO_LIST || descent.near == 0) {
      return false;
    }
    if (descent.node != 0) {
      node.read(store.parts, descent.node, Cells.NEWEST);
    } else if (!lists
        .rewind(store.entities.read(descent.near, Cells.NEWEST, record))
        .seek(descent.list)) {
      return false;
    } else if (lists.root != 0) {
      descent.node = lists.root;
      return true;
    } else {
      node.copy(record.bytes, lists.treeAt, lists.end);
    }
    if (node.isInner()) {
      // A vertex that is yet to be made will probably get the highest handle.
      int far = descent.far == 0 ? Integer.MAX_VALUE : Math.max(descent.far, 0);
      descent.node = node.child(node.childIndex(Node.key(far, 0)));
      return true;
    }
    for (int i = 0; descent.far == ANY && i < Math.min(node.count(), MAX_FAR_ENDS); i++) {
      int reverse = EdgeLists.reverse(descent.list);
      addDescent(descent.commit, Node.high(node.key(i)), descent.near, reverse);
    }
    return false;
  }
}
