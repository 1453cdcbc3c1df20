package dev.abreast.graph.store;

import dev.abreast.graph.memory.Allocator;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.version.Cells;
import java.util.ArrayList;
import java.util.List;

/**
 * Gets back the memory that deletes and growing records leave behind, in slices between blocks. It
 * frees deleted entities and dropped indexes, moves values out of sparse pages, and returns free
 * pages to the system. Nothing that can be read changes, so each node does it when it likes.
 */
public final class Reclaimer {
  /** A slice does about as much work as copying this many bytes. */
  private static final int SLICE_BYTES = Scale.of(512 << 10, 4096);

  // What looking at a cell and moving its value cost, besides the bytes.
  private static final int LOOK_BYTES = 32;
  private static final int MOVE_BYTES = 512;

  private static final int NO_PASS = -1;

  private final Store store;
  private final Allocator allocator;
  private final List<Cells> tables = new ArrayList<>();

  // Where the pass over all cells has got to.
  private int table = NO_PASS;
  private int cell;

  Reclaimer(Store store, Allocator allocator) {
    this.store = store;
    this.allocator = allocator;
  }

  Cells watch(Cells cells) {
    tables.add(cells);
    return cells;
  }

  /** Any thread may ask, and may get an answer that is out of date. */
  public boolean isDue() {
    return hasDeletions()
        || store.indexes.hasPagesToFree()
        || allocator.isFragmented()
        || store.memory.hasExcessPages();
  }

  /** For the writer: does a slice of the work, and returns whether there may be more. */
  public boolean runSlice() {
    if (hasDeletions()) {
      store.releaseDeleted();
      return true;
    }
    if (store.indexes.hasPagesToFree()) {
      store.indexes.freeSlice();
      return true;
    }
    if (table == NO_PASS && allocator.isFragmented()) {
      tables.forEach(Cells::beginCompaction);
      table = 0;
    }
    // Pages go back during a pass too, since under load one pass may follow another.
    boolean hasMorePages = store.memory.returnSomePages();
    for (int budget = SLICE_BYTES; budget > 0 && table != NO_PASS; ) {
      budget -= compactNext();
    }
    return table != NO_PASS || hasMorePages || store.memory.hasExcessPages();
  }

  private int compactNext() {
    Cells cells = tables.get(table);
    if (++cell >= cells.limit()) {
      table = table + 1 < tables.size() ? table + 1 : NO_PASS;
      cell = 0;
      return LOOK_BYTES;
    }
    int moved = cells.compact(cell);
    return moved == 0 ? LOOK_BYTES : MOVE_BYTES + moved;
  }

  private boolean hasDeletions() {
    return store.entities.hasDeletionBefore(store.horizon.position());
  }
}
