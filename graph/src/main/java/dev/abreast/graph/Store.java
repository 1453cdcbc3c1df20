package dev.abreast.graph;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of a graph that its writer and its readers share. */
final class Store {
  static final int MAX_LABELS_OR_TYPES = 1 << 16;
  static final int MAX_PROPERTY_NAMES = 1 << 20;

  /** Stands for this store in a cache, without keeping it alive. */
  final Object token = new Object();

  final Memory memory = new Memory();
  final Horizon horizon = new Horizon();
  final UndoLog undo = new UndoLog(memory, horizon);
  private final Allocator allocator = new Allocator(memory);

  /** Vertices, and the {@link Edges} that have a cell. */
  final Entities entities;

  /** Nodes of edge lists and of labels' trees, and large {@link Properties}. */
  final Cells parts = newCells(Cells.PARTS);

  final Names labels = new Names(1, "labels", MAX_LABELS_OR_TYPES);
  final Names types = new Names(2, "edge types", MAX_LABELS_OR_TYPES);
  final Names propertyNames = new Names(3, "property names", MAX_PROPERTY_NAMES);

  final Touches touches = new Touches(this);
  final Indexes indexes = new Indexes(this);
  final ListOwners owners = new ListOwners();
  final History history;

  /** The checkpoint that an increment would add to, or null. */
  volatile Checkpoint.@Nullable Parent parent;

  private final Bytes saved = new Bytes();

  Store(GraphOptions options, Head head, long expectedEntities) {
    entities = newEntities(Cells.ENTITIES, expectedEntities);
    history = new History(this, options, head);
  }

  Cells newCells(int table) {
    return new Cells(memory, allocator, undo, horizon, table);
  }

  Entities newEntities(int table, long expectedSize) {
    return new Entities(newCells(table), new HashIndex(memory, expectedSize), undo);
  }

  List<Names> dictionaries() {
    return List.of(labels, types, propertyNames);
  }

  /** Cancels every reader, and gives the memory back. */
  void close() {
    horizon.moveTo(Long.MAX_VALUE, Long.MAX_VALUE);
    memory.discard();
  }

  boolean isClosed() {
    return horizon.revision() == Long.MAX_VALUE;
  }

  /** Starts a run of writes that are kept or undone together. */
  void beginStep() {
    undo.beginStep();
    touches.beginStep();
  }

  void keepStep() {
    endStep(true);
  }

  void undoStep() {
    for (long entry = undo.stepStart(); entry < undo.head(); ) {
      int length = undo.length(entry);
      undo.readValue(entry, length, saved.clear());
      (undo.table(entry) == Cells.PARTS ? parts : entities.cells).write(undo.cell(entry), saved);
      entry = UndoLog.next(entry, length);
    }
    touches.undoStep();
    endStep(false);
  }

  private void endStep(boolean kept) {
    entities.endStep(kept);
    parts.endStep(kept);
    labels.endStep(kept);
    types.endStep(kept);
    propertyNames.endStep(kept);
    indexes.endStep(kept);
  }
}
