package dev.abreast.graph.index;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.IndexDefinition.Field;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.Terms;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.graph.version.Cells;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the vertices of one label by one or two of their values: a B-tree of {@link IndexEntry}s,
 * with keys that its {@link IndexKeyLayout} makes. It belongs to this node alone, and no checkpoint
 * holds it.
 *
 * <p>Commits keep it up to date from the start, while a {@link IndexBuild} adds the vertices that
 * were there before. Nobody reads it until that ends, so until then it keeps no history.
 */
public final class PropertyIndex {
  /** How many vertices the writer adds in one slice. */
  public static final int VERTICES_IN_SLICE = Scale.of(2048, 3);

  /** A reader moves it from idle to used, and the writer from used to idle to dropped. */
  private enum Use {
    USED,
    IDLE,
    DROPPED
  }

  final IndexDefinition definition;
  final IndexKeyLayout keyLayout;
  final int root;

  // For the writer.
  int position;
  long usedMillis;
  long movesSinceCheck;
  boolean isKept;

  /** Whether a fresh one is to take its place. */
  volatile boolean isWorn;

  private final Store store;
  private final Cells cells;
  private final PageEditor editor;
  private final AtomicReference<Use> use = new AtomicReference<>(Use.USED);
  private volatile @Nullable IndexBuild build;
  private volatile long builtAtRevision = Long.MAX_VALUE;

  PropertyIndex(
      Store store,
      IndexDefinition definition,
      IndexKeyLayout keyLayout,
      Cells cells,
      PageEditor editor) {
    this.store = store;
    this.definition = definition;
    this.keyLayout = keyLayout;
    this.cells = cells;
    this.editor = editor;
    build = new IndexBuild(this);
    cells.keepHistory(false);
    root = editor.plant();
    endEdit();
  }

  public boolean answersAt(long revision) {
    return revision >= builtAtRevision;
  }

  /**
   * For the writer, between two steps: reads and adds some more vertices, and returns whether the
   * index is complete.
   *
   * @param revision the writer's newest, which it may not have published yet
   */
  public boolean buildSlice(long revision) {
    IndexBuild own = build;
    if (own != null) {
      own.read(StoreSnapshot.ofWriter(store), VERTICES_IN_SLICE, true);
    }
    return addSlice(revision);
  }

  /** For any thread: gets more vertices ready, from a revision that is no older than the index. */
  public void readSlice(StoreSnapshot graph) {
    IndexBuild own = build;
    if (own != null) {
      own.read(graph, 2 * VERTICES_IN_SLICE, false);
    }
  }

  /** As {@link #buildSlice}, but only with vertices that are ready. */
  public boolean addSlice(long revision) {
    IndexBuild own = build;
    if (own == null) {
      return true;
    }
    cells.keepHistory(false);
    boolean isComplete = own.add(editor, VERTICES_IN_SLICE);
    endEdit();
    if (isComplete) {
      build = null;
      builtAtRevision = revision;
    }
    return isComplete;
  }

  /** Notes a use, unless it has been dropped. */
  boolean use() {
    return use.get() == Use.USED || use.compareAndExchange(Use.IDLE, Use.USED) != Use.DROPPED;
  }

  boolean isBuilt() {
    return build == null;
  }

  /** Only for one that is not built, and so has no reader. */
  void drop() {
    use.set(Use.DROPPED);
  }

  /** Drops it if nobody has used it for so long, and returns whether it did. */
  boolean dropIfIdle(long nowMillis, long idleMillis) {
    if (use.compareAndSet(Use.USED, Use.IDLE) || isKept) {
      usedMillis = nowMillis;
      return false;
    }
    return nowMillis - usedMillis >= idleMillis && use.compareAndSet(Use.IDLE, Use.DROPPED);
  }

  /** The pages of a dropped index are reused, so a walk that was put aside for that long ends. */
  void read(int cell, StoreSnapshot snapshot, Page out) {
    out.read(cells, cell, snapshot.position);
    if (!use()) {
      throw new AbreastException(
          ErrorCode.COMPACTED, "an index was dropped while it was being read");
    }
  }

  /** Fills in the entry of a vertex that exists, or returns false if it has none. */
  boolean file(Snapshot graph, int vertex, IndexEntry out) {
    Field last = definition.fields().getLast();
    if (definition.isOfGroups() || definition.isOfTuples()) {
      return fileByAll(field -> field.read(graph, vertex), vertex, out);
    }
    Object second = definition.isOfBoxes() ? last.read(graph, vertex) : null;
    return keyLayout.file(definition.fields().getFirst().read(graph, vertex), second, vertex, out);
  }

  /** The same in an index of groups or tuples, for a vertex with these values. */
  boolean fileByAll(Function<Field, @Nullable Object> valueOf, int vertex, IndexEntry out) {
    List<@Nullable Object> values = new ArrayList<>();
    definition.fields().forEach(field -> values.add(valueOf.apply(field)));
    if (definition.isOfTuples()) {
      return keyLayout.file(values.contains(null) ? null : values, null, vertex, out);
    }
    keyLayout.file(values.removeLast(), null, vertex, out);
    IndexKeyLayout.InOrder.group(values, out);
    return true;
  }

  /** Fills in the entry of an edge with a value, or returns false if it has none. */
  boolean fileEdge(long edge, @Nullable Object value, IndexEntry out) {
    boolean has = keyLayout.file(value, null, 0, out);
    out.ofEdge(edge);
    return has;
  }

  /** The value by which an index of edges files one. */
  @Nullable Object valueOf(long edge, Snapshot graph) {
    return graph.edgeProperty(edge, requireNonNull(definition.fields().getFirst().property()));
  }

  /** Fills in each entry that a vertex has in turn, and has a taker take it. */
  void fileAll(Snapshot graph, int vertex, IndexEntry out, Runnable taker) {
    if (definition.terms() == Terms.VALUE) {
      if (file(graph, vertex, out)) {
        taker.run();
      }
      return;
    }
    for (Object term :
        definition.terms().keysOf(definition.fields().getFirst().read(graph, vertex))) {
      if (keyLayout.file(term, null, vertex, out)) {
        taker.run();
      }
    }
  }

  /** Replaces the entry of a vertex or an edge. The old one need not be there. */
  void move(long subject, @Nullable IndexEntry from, @Nullable IndexEntry to) {
    IndexBuild own = build;
    if (own != null) {
      own.noteMoved(subject);
    }
    cells.keepHistory(own == null);
    if (from != null) {
      editor.remove(this, from);
    }
    if (to != null) {
      editor.add(this, to);
    }
    endEdit();
    movesSinceCheck++;
  }

  private void endEdit() {
    editor.flush();
    cells.endStep(true);
    cells.keepHistory(true);
  }
}
