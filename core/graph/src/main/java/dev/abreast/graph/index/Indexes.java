package dev.abreast.graph.index;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.IndexDefinition.Field;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Terms;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.memory.PagedLog;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.graph.tree.TreeNode;
import dev.abreast.graph.version.Cells;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A graph's property indexes. They change only when a commit is kept, so never need undoing. Any
 * thread may find one, and the rest is for the writer.
 */
public final class Indexes {
  /** Each costs memory, and time on every commit that writes its property. */
  public static final int MAX_COUNT = 256;

  /** An index that nothing has used for this long is dropped. */
  public static final long IDLE_MILLIS = 600_000;

  /** The same for one that has been replaced, or whose place another needs. */
  public static final long UNWANTED_MILLIS = 3000;

  /** About what an index of numbers or of hashes takes for each vertex. */
  public static final int BYTES_PER_VERTEX = 12;

  /** Indexes may take this share of the graph's memory even on a node that is too small for it. */
  private static final int LEAST_SHARE = 8;

  private static final int PAGES_FREED_IN_SLICE = Scale.of(2048, 2);

  /** A box index is checked for wear each time that one in this many of its vertices has moved. */
  private static final int MOVES_A_CHECK = 8;

  // A move is the index's position over the vertex, then these flags and a key's length, and that
  // key.
  private static final long HAD_ENTRY = 1L << 32;
  private static final long COMES_OR_GOES = 1L << 33;

  /**
   * How many entries a vertex is taken to have in an index of {@link Terms}, before it is built.
   */
  private static final int TERMS_PER_VERTEX = 6;

  private final Store store;
  private final StoreSnapshot newest;
  private final Cells cells;
  private final PageEditor editor;

  /** The newest comes first, so that it is found before one that it replaces. */
  private final Map<Name, List<PropertyIndex>> byLabel = new ConcurrentHashMap<>();

  /** The indexes that queries have missed, and whether that is likely to happen again. */
  private final Map<IndexDefinition, Boolean> missed = new ConcurrentHashMap<>();

  private final List<PropertyIndex> all = new ArrayList<>();
  private final List<PropertyIndex> ofEdges = new ArrayList<>();
  private final PagedLog moves;
  private final IndexEntry from = new IndexEntry();
  private final IndexEntry to = new IndexEntry();
  private long stepStart;
  private long nowMillis;

  /** The roots of what is left of dropped trees. */
  private final IntArrayList unfreed = new IntArrayList();

  public Indexes(Store store) {
    this.store = store;
    newest = StoreSnapshot.ofWriter(store);
    cells = store.newCells(Cells.INDEX);
    editor = new PageEditor(cells);
    moves = new PagedLog(store.memory);
  }

  public int count() {
    return all.size();
  }

  /** The indexes that are complete, and go through at least so many vertices or edges. */
  public List<IndexDefinition> built(long leastSize) {
    return all.stream()
        .filter(
            index -> index.isBuilt() && index.definition.sizeIn(newest.estimates()) >= leastSize)
        .map(index -> index.definition)
        .toList();
  }

  /** The index, if it answers at a revision. That counts as a use. */
  public @Nullable PropertyIndex find(IndexDefinition definition, long revision) {
    List<PropertyIndex> indexes = of(definition.label());
    for (int i = 0; i < indexes.size(); i++) {
      PropertyIndex index = indexes.get(i);
      if (index.definition.equals(definition) && index.answersAt(revision) && index.use()) {
        return index;
      }
    }
    return null;
  }

  /** An index that commits' own queries use. It is never dropped or refused. */
  public PropertyIndex keep(IndexDefinition definition) {
    PropertyIndex index = current(definition);
    index = index == null ? start(definition, filingOf(definition)) : index;
    index.isKept = true;
    return index;
  }

  /** Makes an index that was {@linkplain #keep kept} one like any other. */
  public void release(IndexDefinition definition) {
    keep(definition).isKept = false;
  }

  /** For any thread: how an index files or is to file. A new box index takes a sample for that. */
  public IndexKeyLayout filingOf(IndexDefinition definition) {
    PropertyIndex index = current(definition);
    if (index != null) {
      return index.keyLayout;
    }
    if (definition.isOfBoxes()) {
      return new ZOrder(definition, store.history.pinNewest());
    }
    return definition.isOfValues() && !definition.terms().areStarts()
        ? new IndexKeyLayout.ByHash()
        : new IndexKeyLayout.InOrder();
  }

  /** For any thread, as {@link dev.abreast.graph.IndexLookups#miss}. */
  public void miss(IndexDefinition definition, boolean willRecur) {
    if (hasNamesOf(definition)) {
      if (missed.size() >= MAX_COUNT) {
        missed.clear();
      }
      missed.merge(definition, willRecur, (_, _) -> true);
    }
  }

  /**
   * The index to build, or null if the graph lacks one of its names.
   *
   * @throws AbreastException {@code too_expensive} if all places are taken by indexes in use, or
   *     the memory has no room for it
   */
  public @Nullable PropertyIndex findOrStart(IndexDefinition definition, IndexKeyLayout keyLayout) {
    PropertyIndex index = current(definition);
    if (index != null && !index.isKept && !index.isBuilt() && !hasRoom(0)) {
      index.drop();
      forget(index);
      throw noRoom();
    }
    if (index != null || !hasNamesOf(definition)) {
      return index;
    }
    int entries =
        definition.terms() == Terms.ELEMENTS || definition.terms().areStarts()
            ? TERMS_PER_VERTEX
            : 1;
    if (!hasRoom(definition.sizeIn(newest.estimates()) * entries * BYTES_PER_VERTEX)) {
      throw noRoom();
    }
    if (count() >= MAX_COUNT
        && all.stream()
            .sorted(Comparator.comparingLong(each -> each.usedMillis))
            .noneMatch(each -> dropIfIdle(each, UNWANTED_MILLIS))) {
      throw new AbreastException(
          ErrorCode.TOO_EXPENSIVE, "a node keeps at most " + MAX_COUNT + " property indexes");
    }
    return start(definition, keyLayout);
  }

  private boolean hasRoom(long moreBytes) {
    long most = store.options.memoryBytes();
    return store.memory.bytesInUse() - store.history.bytes() + moreBytes <= most
        || cells.valueBytes() + moreBytes <= most / LEAST_SHARE;
  }

  private static AbreastException noRoom() {
    return new AbreastException(
        ErrorCode.TOO_EXPENSIVE, "this node has no memory for another property index");
  }

  /** Drops the indexes that are idle, and returns those that should be built. */
  public List<IndexDefinition> tidy(long millis) {
    nowMillis = millis;
    List<IndexDefinition> due = new ArrayList<>(missed.keySet());
    due.removeIf(definition -> !missed.remove(definition, true));
    for (PropertyIndex index : List.copyOf(all)) {
      IndexDefinition definition = index.definition;
      boolean isUsed =
          !dropIfIdle(index, index.isWorn ? UNWANTED_MILLIS : IDLE_MILLIS)
              && index.usedMillis == millis;
      if (isUsed
          && !index.isWorn
          && index.keyLayout instanceof ZOrder squares
          && index.movesSinceCheck * MOVES_A_CHECK
              > newest.estimates().vertices(definition.label())) {
        index.movesSinceCheck = 0;
        index.isWorn = squares.isWorn(store.history.pinNewest());
        due.addAll(index.isWorn ? List.of(definition) : List.of());
      }
    }
    return due;
  }

  /** Any thread may ask, and may get an answer that is out of date. */
  public boolean hasPagesToFree() {
    return !unfreed.isEmpty();
  }

  /** Frees some pages of dropped indexes. */
  public void freeSlice() {
    Page page = new Page();
    cells.keepHistory(false);
    for (int budget = PAGES_FREED_IN_SLICE; budget > 0 && !unfreed.isEmpty(); budget--) {
      int cell = unfreed.popInt();
      page.read(cells, cell, Cells.NEWEST);
      for (int i = 0; page.isInner() && i < page.count(); i++) {
        unfreed.add(page.child(i));
      }
      cells.free(cell);
    }
    cells.endStep(true);
    cells.keepHistory(true);
  }

  /**
   * Notes that the aspects in {@code mask} of a vertex are about to change. The two sets of
   * properties need hold only those that do.
   */
  public void changed(Name label, int vertex, long mask, Properties before, Properties after) {
    List<PropertyIndex> indexes = of(label);
    for (int i = 0; i < indexes.size(); i++) {
      PropertyIndex index = indexes.get(i);
      if (index.definition.isOfGroups() || index.definition.isOfTuples()) {
        changedInAnyField(index, vertex, mask, before, after);
        continue;
      }
      List<Field> fields = index.definition.fields();
      Names.Entry first = nameOf(fields.getFirst());
      Names.Entry second = index.definition.isOfBoxes() ? nameOf(fields.getLast()) : null;
      boolean comesOrGoes = (mask & Keys.EXISTENCE) != 0 && index.definition.isOfOrder();
      if (index.definition.isOfEdges()
          || (!comesOrGoes && ((bitOf(first) | bitOf(second)) & mask) == 0)) {
        continue;
      }
      Object old = oldValue(first, vertex, before, after);
      Terms terms = index.definition.terms();
      if (terms == Terms.VALUE) {
        boolean had =
            index.keyLayout.file(old, oldValue(second, vertex, before, after), vertex, from);
        note(index, vertex, (had ? HAD_ENTRY : 0) | (comesOrGoes ? COMES_OR_GOES : 0));
        continue;
      }
      Set<Object> staying = terms.keysOf(after.get(requireNonNull(first).number));
      for (Object term : terms.keysOf(old)) {
        if (!staying.contains(term) && index.keyLayout.file(term, null, vertex, from)) {
          note(index, vertex, HAD_ENTRY);
        }
      }
      note(index, vertex, 0);
    }
  }

  private void changedInAnyField(
      PropertyIndex index, int vertex, long mask, Properties before, Properties after) {
    long filed = Keys.EXISTENCE;
    for (Field field : index.definition.fields()) {
      filed |= bitOf(nameOf(field));
    }
    if ((mask & filed) == 0) {
      return;
    }
    boolean comesOrGoes = (mask & Keys.EXISTENCE) != 0 && index.definition.isOfOrder();
    if (comesOrGoes && !newest.hasVertex(vertex)) {
      note(index, vertex, COMES_OR_GOES);
      return;
    }
    boolean had =
        index.fileByAll(
            field ->
                field.property() == null
                    ? newest.id(vertex)
                    : oldValue(nameOf(field), vertex, before, after),
            vertex,
            from);
    note(index, vertex, (had ? HAD_ENTRY : 0) | (comesOrGoes ? COMES_OR_GOES : 0));
  }

  /** As {@link #changed}, for an edge whose type has this number. */
  public void edgeChanged(int type, long edge, Properties before, Properties after) {
    for (int i = 0; i < ofEdges.size(); i++) {
      PropertyIndex index = ofEdges.get(i);
      Names.Entry property = nameOf(index.definition.fields().getFirst());
      if (property != null && index.definition.label().equals(store.types.get(type).name)) {
        Object old = before.get(property.number);
        if (old != null || after.get(property.number) != null) {
          note(index, 0, index.fileEdge(edge, old, from) ? HAD_ENTRY : 0);
        }
      }
    }
  }

  /** Notes a move from the key in {@link #from}. */
  private void note(PropertyIndex index, int vertex, long flags) {
    moves.append(TreeNode.key(index.position, vertex));
    moves.append(flags | from.key.length);
    moves.append(from.key.data, 0, from.key.length);
  }

  public void endStep(boolean kept) {
    if (stepStart == moves.head()) {
      return;
    }
    for (long at = stepStart; kept && at < moves.head(); ) {
      long subject = moves.get(at);
      long details = moves.get(at + Long.BYTES);
      at += 2 * Long.BYTES;
      moves.read(at, (int) details, from.key.clear());
      at += PagedLog.padded((int) details);
      from.vertex = (int) subject;
      move(all.get(TreeNode.high(subject)), from.vertex, details);
    }
    stepStart = moves.head();
    moves.dropBefore(stepStart);
  }

  /**
   * Files a vertex as the step has left it, and takes out an entry that it had on the way. An index
   * of {@link Terms} does those in separate moves, and files last.
   */
  private void move(PropertyIndex index, int vertex, long details) {
    boolean had = (details & HAD_ENTRY) != 0;
    boolean comesOrGoes = (details & COMES_OR_GOES) != 0;
    if (index.definition.isOfEdges()) {
      long edge = from.edge();
      boolean isFiled =
          newest.hasEdge(edge) && index.fileEdge(edge, index.valueOf(edge, newest), to);
      index.move(edge, had ? from : null, isFiled ? to : null);
      return;
    }
    if (index.definition.terms() != Terms.VALUE) {
      index.move(vertex, had ? from : null, null);
      if (!had) {
        index.fileAll(newest, vertex, to, () -> index.move(vertex, null, to));
      }
      return;
    }
    boolean has = index.file(newest, vertex, to);
    if (comesOrGoes && index.definition.fields().getFirst().property() == null) {
      from.set(to);
    }
    has = has && (!(index.keyLayout instanceof IndexKeyLayout.InOrder) || newest.hasVertex(vertex));
    if (comesOrGoes || had != has || (has && from.compareTo(to) != 0)) {
      index.move(vertex, had ? from : null, has ? to : null);
    }
  }

  private @Nullable PropertyIndex current(IndexDefinition definition) {
    return of(definition.label()).stream()
        .filter(index -> index.definition.equals(definition) && !index.isWorn && index.use())
        .findFirst()
        .orElse(null);
  }

  private boolean hasNamesOf(IndexDefinition definition) {
    return (definition.isOfEdges() ? store.types : store.labels).find(definition.label()) != null
        && definition.fields().stream()
            .allMatch(field -> field.property() == null || nameOf(field) != null);
  }

  private PropertyIndex start(IndexDefinition definition, IndexKeyLayout keyLayout) {
    var index = new PropertyIndex(store, definition, keyLayout, cells, editor);
    Name label = definition.label();
    byLabel.put(label, Stream.concat(Stream.of(index), of(label).stream()).toList());
    index.position = all.size();
    all.add(index);
    if (definition.isOfEdges()) {
      ofEdges.add(index);
    }
    return index;
  }

  private boolean dropIfIdle(PropertyIndex index, long idleMillis) {
    boolean isDropped = index.dropIfIdle(nowMillis, idleMillis);
    if (isDropped) {
      forget(index);
    }
    return isDropped;
  }

  private void forget(PropertyIndex index) {
    Name label = index.definition.label();
    List<PropertyIndex> rest = of(label).stream().filter(each -> !each.equals(index)).toList();
    byLabel.compute(label, (_, _) -> rest.isEmpty() ? null : rest);
    all.getLast().position = index.position;
    all.set(index.position, all.getLast());
    all.removeLast();
    ofEdges.remove(index);
    unfreed.add(index.root);
  }

  private Names.@Nullable Entry nameOf(Field field) {
    return field.property() == null ? null : store.propertyNames.find(field.property());
  }

  private static long bitOf(Names.@Nullable Entry property) {
    return property == null ? 0 : property.bit;
  }

  private @Nullable Object oldValue(
      Names.@Nullable Entry property, int vertex, Properties before, Properties after) {
    if (property == null) {
      return null;
    }
    Object old = before.get(property.number);
    return old != null || after.get(property.number) != null
        ? old
        : newest.vertexProperty(vertex, property.name);
  }

  private List<PropertyIndex> of(Name label) {
    return byLabel.getOrDefault(label, List.of());
  }
}
