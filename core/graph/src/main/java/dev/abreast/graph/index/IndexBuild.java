package dev.abreast.graph.index;

import dev.abreast.graph.Terms;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.graph.tree.TreeNode;
import dev.abreast.graph.tree.TreeWalk;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Fills a new index with the vertices that were there before it. It takes them in <em>runs</em>:
 * any thread reads and sorts one from snapshots, and the writer then adds it leaf by leaf. Whoever
 * needs both the writer's lock and this object's takes the writer's first.
 */
final class IndexBuild {
  private static final int POSITION_BITS = 20;
  private static final int RUN_ENTRIES = Scale.of((1 << POSITION_BITS) - Terms.MOST, 7);
  private static final int RUN_BYTES = 32 << 20;

  private static final int GATHERED = 4;

  /** The bytes of a key that fit in a long beside a position. */
  private static final int SORTED_BYTES = 5;

  /**
   * For the writer: the vertices whose entries commits have made or removed since the start. Any
   * other has the same key in every snapshot since.
   */
  private final BitSet moved = new BitSet();

  private final LongOpenHashSet movedEdges = new LongOpenHashSet(0);
  private final @Nullable EdgesToFile edges;

  private final PropertyIndex index;
  private final IndexEntry entry = new IndexEntry();
  private final TreeWalk members = new TreeWalk();
  private long nextMember;

  private final Bytes keys = new Bytes();
  private final IntArrayList starts = IntArrayList.of(0);
  private final IntArrayList vertices = new IntArrayList();

  /** Once the run is sorted: its positions, each under some bytes of its key. */
  private long @Nullable [] order;

  private int added;

  /**
   * For each entry about to be added: its vertex, where its key starts and ends, and a byte of
   * that.
   */
  private int[] gathered = {};

  IndexBuild(PropertyIndex index) {
    this.index = index;
    edges = index.definition.isOfEdges() ? new EdgesToFile(index.definition.label()) : null;
  }

  /** For the writer: a commit has made or removed an entry of this vertex or edge. */
  void noteMoved(long subject) {
    if (edges == null) {
      moved.set((int) subject);
    } else {
      movedEdges.add(subject);
    }
  }

  /**
   * Reads some vertices, unless a run is waiting to be added.
   *
   * @param graph no older than the index
   * @param endsRun whether to sort the run even if it has room
   */
  synchronized void read(StoreSnapshot graph, int most, boolean endsRun) {
    if (order != null) {
      return;
    }
    if (edges == null) {
      readVertices(graph, most);
    } else {
      readEdges(edges, graph, most);
    }
    if (endsRun || nextMember == TreeWalk.END || !hasRoom()) {
      long[] sorted = new long[vertices.size()];
      Arrays.setAll(sorted, position -> position);
      sort(sorted, 0, sorted.length, 0);
      order = sorted;
    }
  }

  private void readVertices(StoreSnapshot graph, int most) {
    Names.Entry label = graph.store.labels.find(index.definition.label());
    if (label == null || nextMember == TreeWalk.END) {
      members.close();
    } else {
      members.open(graph.store.parts, label.members, graph.position, nextMember, TreeWalk.END);
    }
    for (int budget = most, fetched = 0; budget > 0 && hasRoom(); budget--) {
      if (!members.next()) {
        nextMember = TreeWalk.END;
        break;
      }
      if (fetched-- == 0) {
        fetched = members.keysAhead();
        graph.prefetchVertices(members, Integer.SIZE);
      }
      index.fileAll(graph, TreeNode.high(members.key()), entry, this::takeEntry);
      nextMember = members.key() + 1;
    }
  }

  private void readEdges(EdgesToFile unread, StoreSnapshot graph, int most) {
    int[] budget = {most};
    boolean hasEnded =
        unread.proceed(
            graph,
            () -> budget[0]-- > 0 && hasRoom(),
            edge -> {
              if (index.fileEdge(edge, index.valueOf(edge, graph), entry)) {
                takeEntry();
              }
            });
    nextMember = hasEnded ? TreeWalk.END : 0;
  }

  /** For the writer: adds some of a sorted run, and returns whether the index is complete. */
  synchronized boolean add(PageEditor editor, int most) {
    long[] run = order;
    if (run == null) {
      return false;
    }
    int count = Math.min(run.length - added, most);
    gather(run, count);
    for (int i = 0; i < count; i++) {
      int vertex = gathered[GATHERED * i];
      entry.set(keys.data, gathered[GATHERED * i + 1], gathered[GATHERED * i + 2], vertex);
      if (!(edges == null ? moved.get(vertex) : movedEdges.contains(entry.edge()))) {
        editor.add(index, entry);
      }
    }
    added += count;
    if (added < run.length) {
      return false;
    }
    order = null;
    added = 0;
    keys.clear();
    starts.size(1);
    vertices.clear();
    return nextMember == TreeWalk.END;
  }

  /** Fetches the next entries of a run in loops so tight that their cache misses overlap. */
  private void gather(long[] run, int count) {
    gathered = IntArrays.grow(gathered, GATHERED * count);
    for (int i = 0; i < count; i++) {
      int at = position(run[added + i]);
      gathered[GATHERED * i] = vertices.getInt(at);
      gathered[GATHERED * i + 1] = starts.getInt(at);
      gathered[GATHERED * i + 2] = starts.getInt(at + 1);
    }
    for (int i = 0; i < count; i++) {
      gathered[GATHERED * i + 3] = keys.data[Math.max(0, gathered[GATHERED * i + 2] - 1)];
    }
  }

  private void takeEntry() {
    starts.add(keys.write(entry.key).length);
    vertices.add(entry.vertex);
  }

  private boolean hasRoom() {
    return vertices.size() < RUN_ENTRIES && keys.length < RUN_BYTES;
  }

  /** Sorts entries whose keys agree before an offset. Positions ascend as vertices do. */
  private void sort(long[] run, int from, int to, int offset) {
    boolean hasMoreBytes = false;
    for (int i = from; i < to; i++) {
      int at = position(run[i]);
      int start = starts.getInt(at) + offset;
      int end = starts.getInt(at + 1);
      run[i] = (IndexEntry.number(keys.data, start, end, SORTED_BYTES) << POSITION_BITS) | at;
      hasMoreBytes |= start + SORTED_BYTES < end;
    }
    Arrays.sort(run, from, to);
    for (int start = from, end = from; hasMoreBytes && start < to; start = end) {
      while (end < to && run[end] >> POSITION_BITS == run[start] >> POSITION_BITS) {
        end++;
      }
      if (end - start > 1) {
        sort(run, start, end, offset + SORTED_BYTES);
      }
    }
  }

  private static int position(long sorted) {
    return (int) sorted & ((1 << POSITION_BITS) - 1);
  }
}
