package dev.abreast.graph.store;

import dev.abreast.graph.Checkpoint;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.Head;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.constraint.EdgeDuplicates;
import dev.abreast.graph.constraint.LiveCarriers;
import dev.abreast.graph.index.EdgesByKey;
import dev.abreast.graph.index.IndexUpkeep;
import dev.abreast.graph.index.Indexes;
import dev.abreast.graph.layout.Edges;
import dev.abreast.graph.layout.Entities;
import dev.abreast.graph.layout.ListOwners;
import dev.abreast.graph.layout.LongValues;
import dev.abreast.graph.layout.NameRoom;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.layout.PropertyTypes;
import dev.abreast.graph.layout.ReuseClock;
import dev.abreast.graph.memory.Allocator;
import dev.abreast.graph.memory.HashIndex;
import dev.abreast.graph.memory.Memory;
import dev.abreast.graph.memory.Reservation;
import dev.abreast.graph.version.Cells;
import dev.abreast.graph.version.ChangeLog;
import dev.abreast.graph.version.History;
import dev.abreast.graph.version.Horizon;
import dev.abreast.graph.version.UndoLog;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The parts of a graph that its writer and its readers share. */
public final class Store {
  public static final int MAX_LABELS_OR_TYPES = 1 << 16;
  static final int MAX_PROPERTY_NAMES = 1 << 20;

  private static final AtomicLong SERIALS = new AtomicLong();

  /** Stands for this store in a cache, without keeping it alive. */
  final long serial = SERIALS.incrementAndGet();

  public final Memory memory = new Memory();
  public final Horizon horizon = new Horizon();
  public final UndoLog undo = new UndoLog(memory, horizon);
  private final Allocator allocator = new Allocator(memory);
  public final Reclaimer reclaimer = new Reclaimer(this, allocator);

  /** Vertices, and the {@link Edges} that have a cell. */
  public final Entities entities;

  /** Nodes of edge lists and of labels' trees, and large {@link Properties}. */
  public final Cells parts = newCells(Cells.PARTS);

  final LongValues longValues = new LongValues(parts);

  /** As the dictionary has them now, and so the same on every voter. Only the writer may ask. */
  public final OtherLabels otherLabels = new OtherLabels();

  /** The same for readers, with those of every revision in history. */
  public final OtherLabels otherLabelsInHistory = new OtherLabels();

  public final NameRoom nameRoom = new NameRoom();
  public final Names labels = new Names(this, 1, "labels", MAX_LABELS_OR_TYPES);
  public final Names types = new Names(this, 2, "edge types", MAX_LABELS_OR_TYPES);
  public final Names propertyNames = new Names(this, 3, "property names", MAX_PROPERTY_NAMES);

  public final LogicalSize size = new LogicalSize();
  public final ChangeLog touches = new ChangeLog(this);
  public final Indexes indexes = new Indexes(this);
  public final IndexUpkeep indexUpkeep = new IndexUpkeep(this, indexes);
  public final EdgesByKey edgesByKey = new EdgesByKey(this);
  public final ListOwners owners = new ListOwners();
  public final PropertyTypes propertyTypes = new PropertyTypes();
  public final Registers registers = new Registers();
  public final ReuseClock reuseClock = new ReuseClock(registers);
  public final History history;
  public final GraphOptions options;

  /** The rules in force. The writer raises it between log entries, and any thread may read it. */
  public volatile FeatureLevel level;

  /** Those of a log that release 0.9.0 may have applied. */
  public EdgeDuplicates edgeDuplicates = new EdgeDuplicates(_ -> false);

  /** Those of the labels under constraints, which the dictionaries keep current. */
  public LiveCarriers liveCarriers = new LiveCarriers(this, Set.of());

  /** The checkpoint that an increment would add to, or null. */
  public volatile Checkpoint.@Nullable Parent parent;

  public Store(GraphOptions options, Head head, FeatureLevel level, long expectedEntities) {
    this.options = options;
    this.level = level;
    entities = newEntities(Cells.ENTITIES, expectedEntities);
    history = new History(this, options, head);
  }

  public Cells newCells(int table) {
    return reclaimer.watch(new Cells(memory, allocator, undo, horizon, table));
  }

  /** For a thread that loads cells. */
  public Reservation newReservation() {
    return new Reservation(allocator);
  }

  public Entities newEntities(int table, long expectedSize) {
    return new Entities(newCells(table), new HashIndex(memory, expectedSize), undo, memory);
  }

  public List<Names> dictionaries() {
    return List.of(labels, types, propertyNames);
  }

  /** Cancels every reader, and gives the memory back. */
  public void close() {
    horizon.moveTo(Long.MAX_VALUE, Long.MAX_VALUE);
    memory.discard();
  }

  public boolean isClosed() {
    return horizon.revision() == Long.MAX_VALUE;
  }

  /** Starts a run of writes that are kept or undone together. */
  public void beginStep() {
    undo.beginStep();
    touches.beginStep();
  }

  public void keepStep() {
    endStep(true);
  }

  public void undoStep() {
    undo.visitStep((table, cell, value) -> {
      if (table == Cells.PARTS) {
        parts.write(cell, value);
      } else {
        entities.restore(cell, value);
      }
    });
    touches.undoStep();
    endStep(false);
  }

  /** Frees some of the entities whose deletion has left history, in a step of its own. */
  public void releaseDeleted() {
    propertyNames.trimRetired();
    beginStep();
    entities.releaseDeleted(horizon.position());
    keepStep();
  }

  private void endStep(boolean kept) {
    entities.endStep(kept);
    parts.endStep(kept);
    labels.endStep(kept);
    types.endStep(kept);
    propertyNames.endStep(kept);
    nameRoom.endStep();
    size.endStep(kept);
    indexUpkeep.endStep(kept);
    edgesByKey.endStep(kept);
  }
}
