package dev.abreast.graph.index;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Axis;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.IndexDefinition.Field;
import dev.abreast.graph.Name;
import dev.abreast.graph.Terms;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.graph.version.Cells;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A graph's property indexes. Any thread may find one, and the rest is for the writer. */
public final class Indexes {
  /** Each costs memory, and time on every commit that writes its property. */
  public static final int MAX_COUNT = 256;

  /** An index that nothing has used for this long is dropped. */
  public static final long IDLE_MILLIS = 600_000;

  /** The same for one that has been replaced, or whose place another needs. */
  public static final long UNWANTED_MILLIS = 3000;

  /** About what an index of numbers or of hashes takes for each vertex. */
  public static final int BYTES_PER_VERTEX = 12;

  private static final int STEPS_IN_AUDIT = Scale.of(256, 3);

  /** A slice gathers its entries in one {@link IndexRun}, and a vertex may have thousands. */
  private static final int ENTRIES_IN_SLICE = 1 << 18;

  private static final int PAGES_FREED_IN_SLICE = Scale.of(2048, 2);

  /** A box index is checked for wear each time that one in this many of its vertices has moved. */
  private static final int MOVES_A_CHECK = 8;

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

  /** The ordered indexes that have outgrown this node, with the graph's size at the time. */
  private final Map<IndexDefinition, Long> outgrown = new ConcurrentHashMap<>();

  private final List<PropertyIndex> all = new ArrayList<>();
  private final IndexRoom room;
  private long bytesLastChecked;
  private long keptLosses;
  private int lastAudited;
  private boolean isShortOfMemory;
  private long nowMillis;

  /** The roots of what is left of dropped trees. */
  private final IntArrayList unfreed = new IntArrayList();

  public Indexes(Store store) {
    this.store = store;
    newest = StoreSnapshot.ofWriter(store);
    cells = store.newCells(Cells.INDEX);
    editor = new PageEditor(cells);
    room = new IndexRoom(store, all);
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

  /**
   * Keeps an index that the log counts on, however idle it is, and works on {@linkplain
   * PropertyIndex proving} it. No step may be open.
   *
   * @param revision the writer's newest, which it may not have published yet
   * @return how many of the slices are left
   */
  public int keep(IndexDefinition definition, int slices, long revision) {
    for (int left = slices; ; left--) {
      PropertyIndex index = current(definition);
      index = index == null ? start(definition, filingOf(definition), 0) : index;
      index.isKept = true;
      if (left > 0 && !index.isProved) {
        index.sweepSlice(revision, Indexes::mayGoOn);
      }
      if (index.hasGap) {
        drop(index);
      } else if (left == 0 || index.isProved) {
        return left;
      }
    }
  }

  private static boolean mayGoOn(EntrySweep slice) {
    return slice.visits() <= PropertyIndex.VERTICES_IN_SLICE && slice.entries() <= ENTRIES_IN_SLICE;
  }

  /** As {@link #keep}, but it gives up an index that the node has no memory for. */
  public int tryToKeep(IndexDefinition definition, int slices, long revision) {
    if (isShortOfMemory && current(definition) == null) {
      // It waits for ample room, or every commit would pay for another attempt.
      isShortOfMemory =
          !room.hasRoomToKeep(2 * definition.sizeIn(newest.estimates()) * BYTES_PER_VERTEX);
      if (isShortOfMemory) {
        return slices;
      }
    }
    for (int left = slices; left > 0; left--) {
      keep(definition, 1, revision);
      PropertyIndex index = requireNonNull(current(definition));
      if (index.isProved) {
        return left;
      }
      if (!index.isBuilt() && !room.hasRoomToKeep(0) && !(freeAll() && room.hasRoomToKeep(0))) {
        isShortOfMemory = true;
        drop(index);
        return left;
      }
      stayWithinMemory();
      if (index.isDropped()) {
        return left;
      }
    }
    return 0;
  }

  /**
   * As {@link #keep} for an ordered index, unless it {@linkplain #hasOutgrown outgrows} the node.
   */
  public void keepWhileItFits(IndexDefinition definition, int slices, long revision) {
    for (int left = slices; left > 0 && !isProved(definition) && !hasOutgrown(definition); left--) {
      keep(definition, 1, revision);
      dropOutgrown(true);
    }
  }

  /**
   * Whether commits' queries must do without an index here. It gets another try once the graph has
   * shrunk by a quarter. Any thread may ask.
   */
  public boolean hasOutgrown(IndexDefinition definition) {
    Long sizeThen = outgrown.get(definition);
    return sizeThen != null && store.size.keptBytes() > sizeThen - sizeThen / 4;
  }

  /** A step may be open. An index that only a large block has pushed out may be built again. */
  public void dropOutgrown() {
    dropOutgrown(false);
  }

  private void dropOutgrown(boolean isBuilding) {
    for (PropertyIndex next; (next = room.outgrownOrder()) != null; ) {
      if (isBuilding || !room.isInLargeBlock()) {
        outgrown.put(next.definition, store.size.keptBytes());
      }
      drop(next);
      freeAll();
    }
  }

  /** Whether an outcome may rest on an index. */
  public boolean isProved(IndexDefinition definition) {
    PropertyIndex index = current(definition);
    return index != null && index.isKept && index.isProved;
  }

  /** How many indexes have been dropped although they were kept. */
  public long keptLosses() {
    return keptLosses;
  }

  /** Makes an index that was {@linkplain #keep kept} one like any other. */
  public void release(IndexDefinition definition) {
    PropertyIndex index = current(definition);
    if (index != null) {
      index.isKept = false;
    }
  }

  /** Drops an index that is not kept, if there are too many. No step may be open. */
  public void dropIfSurplus(IndexDefinition definition) {
    PropertyIndex index = current(definition);
    if (index != null && !index.isKept && count() > MAX_COUNT) {
      drop(index);
    }
  }

  /** As {@link dev.abreast.graph.Graph#auditIndexes}. */
  public Optional<IndexDefinition> audit(long revision) {
    for (int tried = 0; tried < all.size(); tried++) {
      lastAudited = (lastAudited + 1) % all.size();
      PropertyIndex index = all.get(lastAudited);
      if (index.isKept && index.isProved && (index.isInSweep() || index.movesSinceCheck > 0)) {
        index.movesSinceCheck = index.isInSweep() ? index.movesSinceCheck : 0;
        index.sweepSlice(revision, slice -> slice.steps() <= STEPS_IN_AUDIT);
        if (!index.hasGap) {
          break;
        }
        drop(index);
        return Optional.of(index.definition);
      }
    }
    return Optional.empty();
  }

  /** Drops indexes while the node has no memory for them. A step may be open. */
  void stayWithinMemory() {
    if (store.memory.bytesInUse() == bytesLastChecked) {
      return;
    }
    dropOutgrown();
    if (room.isOverrun()) {
      store.history.trimWithinStep();
      for (PropertyIndex next; room.isOverrun() && (next = room.nextToGo()) != null; ) {
        drop(next);
        freeAll();
      }
    }
    bytesLastChecked = store.memory.bytesInUse();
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
    if (index != null && !index.isKept && !index.isBuilt() && !room.hasRoomForReaders(0)) {
      drop(index);
      throw noRoom();
    }
    if (index != null || !hasNamesOf(definition)) {
      return index;
    }
    int entries = 1;
    for (IndexDefinition.Field field : definition.fields()) {
      entries *=
          field.terms() == Terms.ELEMENTS || field.terms().areStarts() ? TERMS_PER_VERTEX : 1;
    }
    if (!room.hasRoomForReaders(
        definition.sizeIn(newest.estimates()) * entries * BYTES_PER_VERTEX)) {
      throw noRoom();
    }
    if (count() >= MAX_COUNT
        && all.stream()
            .sorted(Comparator.comparingLong(each -> each.usedMillis))
            .noneMatch(each -> dropIfIdle(each, UNWANTED_MILLIS))) {
      throw new AbreastException(
          ErrorCode.TOO_EXPENSIVE, "a node keeps at most " + MAX_COUNT + " property indexes");
    }
    return start(definition, keyLayout, room.heapForBuild());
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
    // The order of the map differs between processes.
    due.sort(Comparator.comparing(IndexDefinition::toString));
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

  /** Frees all pages of dropped indexes, and returns whether there were any. */
  private boolean freeAll() {
    boolean hadAny = hasPagesToFree();
    while (hasPagesToFree()) {
      freeSlice();
    }
    return hadAny;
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

  private @Nullable PropertyIndex current(IndexDefinition definition) {
    return of(definition.label()).stream()
        .filter(index -> index.definition.equals(definition) && !index.isWorn && index.use())
        .findFirst()
        .orElse(null);
  }

  private boolean hasNamesOf(IndexDefinition definition) {
    return (definition.isOfEdges() ? store.types : store.labels).find(definition.label()) != null
        && definition.fields().stream()
            .allMatch(field ->
                field.property() == null || field.axis() == Axis.GROUP || nameOf(field) != null);
  }

  private PropertyIndex start(
      IndexDefinition definition, IndexKeyLayout keyLayout, long heapBytes) {
    var index = new PropertyIndex(store, definition, keyLayout, cells, editor, heapBytes);
    Name label = definition.label();
    byLabel.put(label, Stream.concat(Stream.of(index), of(label).stream()).toList());
    index.position = all.size();
    all.add(index);
    return index;
  }

  private boolean dropIfIdle(PropertyIndex index, long idleMillis) {
    boolean isDropped = index.dropIfIdle(nowMillis, idleMillis);
    if (isDropped) {
      drop(index);
    }
    return isDropped;
  }

  void drop(PropertyIndex index) {
    index.drop();
    keptLosses += index.isKept ? 1 : 0;
    Name label = index.definition.label();
    List<PropertyIndex> rest = of(label).stream().filter(each -> !each.equals(index)).toList();
    byLabel.compute(label, (_, _) -> rest.isEmpty() ? null : rest);
    all.getLast().position = index.position;
    all.set(index.position, all.getLast());
    all.removeLast();
    unfreed.add(index.root);
  }

  private Names.@Nullable Entry nameOf(Field field) {
    return field.property() == null ? null : store.propertyNames.find(field.property());
  }

  /** Those of a label, and of a type with the same name. The list never changes. */
  List<PropertyIndex> of(Name label) {
    return byLabel.getOrDefault(label, List.of());
  }
}
