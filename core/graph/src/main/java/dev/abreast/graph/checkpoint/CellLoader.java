package dev.abreast.graph.checkpoint;

import dev.abreast.graph.layout.Entity;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Reservation;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.version.Cells;
import java.util.Arrays;
import java.util.List;

/**
 * Stores and indexes frames of cells, on any number of threads. They take turns only to reserve the
 * blocks of a whole batch. The first frame to claim a cell gives its value, so all of an increment
 * must be stored before its parent begins.
 */
final class CellLoader {
  private static final int BATCH = Scale.of(2048, 2);

  private final Store store;
  private final Cells[] tables;
  private final EntityIndexer entities;
  private final EntityIndexer writers;
  private final Object allocationLock;
  private final CellSet[] claimed;

  CellLoader(
      Store store,
      List<Cells> tables,
      EntityIndexer entities,
      EntityIndexer writers,
      Object allocationLock) {
    this.store = store;
    this.tables = tables.toArray(Cells[]::new);
    this.entities = entities;
    this.writers = writers;
    this.allocationLock = allocationLock;
    claimed = tables.stream().map(cells -> new CellSet(cells.limit())).toArray(CellSet[]::new);
  }

  void load(Bytes frame) {
    var batch = new Batch();
    while (frame.hasMore()) {
      batch.claim(frame);
      Runnable preparation;
      synchronized (allocationLock) {
        batch.allocate();
        preparation = store.memory.needsPreparingToLoad() ? store.memory.prepare() : () -> {};
      }
      // In the helpers' queue it would wait behind the very frames that need the pages.
      preparation.run();
      batch.store(frame);
      batch.index(frame);
    }
  }

  /** Cells that this thread has claimed, and that have a value. */
  private final class Batch {
    // Each allocation writes next to the tables' own figures, so these are read only once.
    private final int[] limits = Arrays.stream(tables).mapToInt(Cells::limit).toArray();

    private final Reservation blocks = store.newReservation();
    private final EntityIndexer.Worker ofEntities = entities.new Worker();
    private final EntityIndexer.Worker ofWriters = writers.new Worker();
    private final long[] valueBytes = new long[tables.length];
    private final long[] cellsAndTables = new long[BATCH];
    private final int[] starts = new int[BATCH];
    private final int[] lengths = new int[BATCH];
    private int count;

    void claim(Bytes frame) {
      for (count = 0; count < BATCH && frame.hasMore(); ) {
        cellsAndTables[count] = frame.readVarlong();
        int table = table(count);
        int from = frame.skipSized();
        // A replica's increment has no writers, and may add to a voter's checkpoint.
        boolean isFirst = cell(count) < limits[table] && claimed[table].add(cell(count));
        // A loaded graph has no history, so nobody can ask about what was deleted.
        if (isFirst
            && from < frame.at
            && (table != Cells.ENTITIES || Entity.isAlive(frame.data[from]))) {
          starts[count] = from;
          lengths[count++] = frame.at - from;
          valueBytes[table] += frame.at - from;
          blocks.request(frame.at - from);
        }
      }
    }

    void allocate() {
      blocks.allocate();
      for (int table = 0; table < tables.length; table++) {
        tables[table].countFilled(valueBytes[table]);
        valueBytes[table] = 0;
      }
    }

    void store(Bytes frame) {
      for (int i = 0; i < count; i++) {
        tables[table(i)].fill(cell(i), blocks.take(lengths[i]), frame.data, starts[i], lengths[i]);
      }
    }

    void index(Bytes frame) {
      for (int i = 0; i < count; i++) {
        if (table(i) != Cells.PARTS) {
          (table(i) == Cells.ENTITIES ? ofEntities : ofWriters)
              .add(cell(i), frame.data, starts[i], starts[i] + lengths[i]);
        }
      }
      ofEntities.flush();
      ofWriters.flush();
    }

    private int table(int i) {
      return (int) cellsAndTables[i] & 3;
    }

    private int cell(int i) {
      return (int) (cellsAndTables[i] >>> 2);
    }
  }
}
