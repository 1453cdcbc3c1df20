package dev.abreast.graph.index;

import static dev.abreast.graph.layout.LongValue.sampleOf;

import dev.abreast.graph.Axis;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.IndexDefinition.Field;
import dev.abreast.graph.Terms;
import dev.abreast.graph.layout.LongValue;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.graph.version.Cells;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the vertices of one label by one or two of their values: a B-tree of {@link IndexEntry}s,
 * with keys that its {@link IndexKeyLayout} makes. It belongs to this node alone, and no checkpoint
 * holds it.
 *
 * <p>Commits keep it up to date from the start, while the vertices that were there before are
 * added. Nobody reads it until that ends, so until then it keeps no history. An {@link IndexBuild}
 * adds them if it can. If there is none, or it is spoiled, the writer sweeps the data from their
 * start, which nothing can interrupt. An index is <b>proved</b> once the writer has made or found
 * each of its entries in such a sweep, and only then may an outcome rest on it.
 */
public final class PropertyIndex {
  /** How many vertices the writer adds in one slice. */
  public static final int VERTICES_IN_SLICE = Scale.of(2048, 3);

  /** A vertex's last field counts as odd where its terms would give it more entries than this. */
  private static final int MOST_ENTRIES = Scale.of(8 * Terms.MOST, 3);

  /** A reader moves it from idle to used, and the writer from used to idle to dropped. */
  private enum Use {
    USED,
    IDLE,
    DROPPED
  }

  final IndexDefinition definition;
  final IndexKeyLayout keyLayout;
  final int root;
  final Moves moves;

  // For the writer.
  int position;
  long usedMillis;
  long movesSinceCheck;
  boolean isKept;
  boolean isProved;

  /** Whether a sweep has found that it lacks an entry. */
  boolean hasGap;

  /** Whether a fresh one is to take its place. */
  volatile boolean isWorn;

  private final Store store;
  private final Cells cells;
  private final PageEditor editor;
  private final AtomicReference<Use> use = new AtomicReference<>(Use.USED);
  private volatile @Nullable IndexBuild build;
  private volatile long builtAtRevision = Long.MAX_VALUE;
  private @Nullable EntrySweep sweep;
  private long pageBytes;

  PropertyIndex(
      Store store,
      IndexDefinition definition,
      IndexKeyLayout keyLayout,
      Cells cells,
      PageEditor editor,
      long heapBytes) {
    this.store = store;
    this.definition = definition;
    this.keyLayout = keyLayout;
    this.cells = cells;
    this.editor = editor;
    moves = new Moves(store.memory);
    build = heapBytes > 0 ? new IndexBuild(this, heapBytes) : null;
    beginEdit();
    root = editor.plant();
    endEdit();
  }

  public boolean answersAt(long revision) {
    return revision >= builtAtRevision;
  }

  /** For any thread: gets more vertices ready for {@link #addSlice}. */
  public void readSlice() {
    IndexBuild own = build;
    try {
      if (own != null) {
        own.read(store.history, 2 * VERTICES_IN_SLICE);
      }
    } catch (AbreastException interrupted) {
      // The build is spoiled, and the next slice starts over.
      if (interrupted.failure().code() != ErrorCode.COMPACTED) {
        throw interrupted;
      }
    }
  }

  /**
   * For the writer, between two steps: adds some vertices, and returns whether the index is built.
   *
   * @param revision the writer's newest, which it may not have published yet
   */
  public boolean addSlice(long revision) {
    IndexBuild own = build;
    if (own != null) {
      beginEdit();
      IndexBuild.State state = own.add(editor, VERTICES_IN_SLICE);
      endEdit();
      build = state == IndexBuild.State.UNFINISHED ? own : null;
      builtAtRevision = state == IndexBuild.State.FINISHED ? revision : Long.MAX_VALUE;
    } else if (!isBuilt()) {
      sweepSlice(revision, slice -> slice.steps() <= VERTICES_IN_SLICE);
    }
    return isBuilt();
  }

  /**
   * For the writer, between two steps: goes on with its sweep, or begins one. That adds the entries
   * until the index is built, and looks for them afterwards.
   */
  void sweepSlice(long revision, Predicate<EntrySweep> mayGoOn) {
    build = null;
    EntrySweep own = sweep == null ? new EntrySweep(this) : sweep;
    IndexRun run = new IndexRun();
    boolean hasEnded =
        own.proceed(StoreSnapshot.ofWriter(store), () -> mayGoOn.test(own), run::take);
    run.sort();
    beginEdit();
    run.drain(Integer.MAX_VALUE, isBuilt() ? this::lookFor : entry -> editor.add(this, entry));
    endEdit();
    sweep = hasEnded ? null : own;
    if (hasEnded) {
      isProved = true;
      if (!isBuilt()) {
        builtAtRevision = revision;
      }
    }
  }

  private void lookFor(IndexEntry entry) {
    hasGap |= !editor.has(this, entry);
  }

  boolean isInSweep() {
    return sweep != null;
  }

  /** What it takes outside the heap, without its history. */
  long bytes() {
    return pageBytes + moves.heldBytes();
  }

  /** How much of the heap its build has been given. */
  long heapBytes() {
    IndexBuild own = build;
    return own == null ? 0 : own.heapBytes;
  }

  /** Notes a use, unless it has been dropped. */
  boolean use() {
    return use.get() == Use.USED || use.compareAndExchange(Use.IDLE, Use.USED) != Use.DROPPED;
  }

  boolean isBuilt() {
    return builtAtRevision != Long.MAX_VALUE;
  }

  boolean isDropped() {
    return use.get() == Use.DROPPED;
  }

  /** Ends its walks, and lets go of all but its pages. */
  void drop() {
    use.set(Use.DROPPED);
    build = null;
    moves.discard();
  }

  /** Drops it if nobody has used it for so long, and returns whether it did. */
  boolean dropIfIdle(long nowMillis, long idleMillis) {
    if (use.compareAndSet(Use.USED, Use.IDLE) || isKept) {
      usedMillis = nowMillis;
      return false;
    }
    return nowMillis - usedMillis >= idleMillis && use.compareAndSet(Use.IDLE, Use.DROPPED);
  }

  /** The pages of a dropped index are reused, so a walk of it ends. */
  void read(int cell, StoreSnapshot snapshot, Page out) {
    out.read(cells, cell, snapshot.position);
    if (!use()) {
      throw new AbreastException(
          ErrorCode.COMPACTED, "an index was dropped while it was being read");
    }
  }

  /**
   * A field of a vertex or an edge. A value that is filed whole may come as a {@link LongValue}.
   */
  @Nullable Object read(Field field, StoreSnapshot data, long subject) {
    if (field.property() == null || field.terms() != Terms.VALUE) {
      return field.read(data, (int) subject);
    }
    int number = data.numberOf(field.property());
    if (number < 0) {
      return null;
    }
    return data.brief(
        definition.isOfEdges()
            ? data.propertiesOfEdge(subject)
            : data.propertiesOfVertex((int) subject),
        number);
  }

  /** Fills in the one entry of an element with these values, or returns false if it has none. */
  boolean file(Function<Field, @Nullable Object> valueOf, long subject, IndexEntry out) {
    List<Field> fields = definition.fields();
    if (definition.isOfGroups() || definition.isOfTuples()) {
      return fileByAll(valueOf, (int) subject, out);
    }
    Object first = valueOf.apply(fields.getFirst());
    if (definition.isOfEdges()) {
      boolean has = keyLayout.file(first, null, 0, out);
      out.ofEdge(subject);
      return has;
    }
    if (definition.isOfOrder()) {
      fileInOrder(first, (int) subject, out);
      return true;
    }
    Object second = definition.isOfBoxes() ? sampleOf(valueOf.apply(fields.getLast())) : null;
    return keyLayout.file(
        definition.isOfValues() ? first : sampleOf(first), second, (int) subject, out);
  }

  /** Fills in an entry by the value of the last field alone. */
  private void fileInOrder(@Nullable Object value, int vertex, IndexEntry out) {
    Axis axis = definition.fields().getLast().axis();
    if (axis.isOfCoordinates()) {
      IndexKeyLayout.InOrder.fileAt(axis.of(sampleOf(value)), vertex, out);
    } else {
      keyLayout.file(sampleOf(value), null, vertex, out);
    }
  }

  private boolean fileByAll(Function<Field, @Nullable Object> valueOf, int vertex, IndexEntry out) {
    List<@Nullable Object> values = new ArrayList<>();
    definition.fields().forEach(field -> values.add(valueOf.apply(field)));
    return fileTuple(values, vertex, out);
  }

  /** Fills in each entry of an element with these values in turn, and has a taker take it. */
  void fileAll(
      Function<Field, @Nullable Object> valueOf, long subject, IndexEntry out, Runnable taker) {
    if (!definition.isOfTerms()) {
      if (file(valueOf, subject, out)) {
        taker.run();
      }
      return;
    }
    for (List<@Nullable Object> tuple : tuplesOf(valueOf)) {
      if (fileTuple(tuple, (int) subject, out)) {
        taker.run();
      }
    }
  }

  /** For an index of terms: each way to take one key of a vertex for each field. */
  List<List<@Nullable Object>> tuplesOf(Function<Field, @Nullable Object> valueOf) {
    List<Field> fields = definition.fields();
    Map<Field, Set<Object>> terms = new HashMap<>();
    for (Field field : fields) {
      if (field.terms() != Terms.VALUE) {
        Set<Object> keys = field.terms().keysOf(valueOf.apply(field));
        if (keys.isEmpty()) {
          return List.of();
        }
        terms.put(field, keys);
      }
    }
    List<List<@Nullable Object>> tuples = List.of(List.of());
    for (Field field : fields) {
      Set<?> keys = terms.get(field);
      if (keys == null) {
        keys = Collections.singleton(valueOf.apply(field));
      } else if (tuples.size() * keys.size() > MOST_ENTRIES) {
        keys = Set.of(Terms.ODD);
      }
      List<List<@Nullable Object>> longer = new ArrayList<>();
      for (List<@Nullable Object> start : tuples) {
        for (Object key : keys) {
          List<@Nullable Object> tuple = new ArrayList<>(fields.size());
          tuple.addAll(start);
          tuple.add(key);
          longer.add(tuple);
        }
      }
      tuples = longer;
    }
    return tuples;
  }

  /** Fills in the entry with one key for each field, or returns false if there is none. */
  boolean fileTuple(List<@Nullable Object> keys, int vertex, IndexEntry out) {
    if (definition.isOfTuples()) {
      return keyLayout.file(keys.contains(null) ? null : keys, null, vertex, out);
    }
    if (!definition.isOfGroups()) {
      return keyLayout.file(keys.getFirst(), null, vertex, out);
    }
    boolean isHashed = definition.isForLookups() && !definition.terms().areStarts();
    fileInOrder(isHashed ? null : keys.getLast(), vertex, out);
    IndexKeyLayout.InOrder.group(isHashed ? keys : keys.subList(0, keys.size() - 1), out);
    return !isHashed || keys.getLast() != null;
  }

  /** Replaces the entry of a vertex or an edge. The old one need not be there. */
  void move(long subject, @Nullable IndexEntry from, @Nullable IndexEntry to) {
    IndexBuild own = build;
    if (own != null && !own.noteMoved(subject)) {
      build = null;
    }
    beginEdit();
    if (from != null) {
      editor.remove(this, from);
    }
    if (to != null) {
      editor.add(this, to);
    }
    endEdit();
    movesSinceCheck++;
  }

  private void beginEdit() {
    cells.keepHistory(isBuilt());
    pageBytes -= cells.valueBytes();
  }

  private void endEdit() {
    editor.flush();
    pageBytes += cells.valueBytes();
    cells.endStep(true);
    cells.keepHistory(true);
  }
}
