package dev.abreast.graph.checkpoint;

import dev.abreast.graph.layout.Entity;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.version.Cells;
import java.util.BitSet;
import java.util.List;

/**
 * Stores frames of cells, on any number of threads. They take turns only to claim a batch of cells
 * and allocate its blocks, which touches none of the graph's memory. The first frame to claim a
 * cell gives its value, so all of an increment must be stored before its parent begins.
 */
final class CellLoader {
  private static final int BATCH = Scale.of(2048, 2);
  private static final long NO_VALUE = 0;

  private final List<Cells> tables;
  private final Object allocationLock;
  private final BitSet[] claimed;

  CellLoader(List<Cells> tables, Object allocationLock) {
    this.tables = tables;
    this.allocationLock = allocationLock;
    claimed = tables.stream().map(cells -> new BitSet(cells.limit())).toArray(BitSet[]::new);
  }

  void load(Bytes frame) {
    var batch = new Batch();
    while (frame.hasMore()) {
      batch.read(frame);
      synchronized (allocationLock) {
        batch.claim();
      }
      batch.store(frame);
    }
  }

  private final class Batch {
    private final Cells[] cellTables = tables.toArray(Cells[]::new);
    private final long[] cellsAndTables = new long[BATCH];
    private final int[] starts = new int[BATCH];
    private final int[] lengths = new int[BATCH];
    private final long[] blocks = new long[BATCH];
    private int count;

    void read(Bytes frame) {
      for (count = 0; count < BATCH && frame.hasMore(); count++) {
        cellsAndTables[count] = frame.readVarlong();
        int from = frame.skipSized();
        // A loaded graph has no history, so nobody can ask about what was deleted.
        boolean hasValue =
            from < frame.at && (table(count) != Cells.ENTITIES || Entity.isAlive(frame.data[from]));
        starts[count] = from;
        lengths[count] = hasValue ? frame.at - from : 0;
      }
    }

    void claim() {
      for (int i = 0; i < count; i++) {
        Cells cells = cellTables[table(i)];
        blocks[i] = NO_VALUE;
        // A replica's increment has no writers, and may add to a voter's checkpoint.
        if (cell(i) < cells.limit() && !claimed[table(i)].get(cell(i))) {
          claimed[table(i)].set(cell(i));
          blocks[i] = lengths[i] > 0 ? cells.allocateValue(lengths[i]) : NO_VALUE;
        }
      }
    }

    void store(Bytes frame) {
      for (int i = 0; i < count; i++) {
        if (blocks[i] != NO_VALUE) {
          cellTables[table(i)].fill(cell(i), blocks[i], frame.data, starts[i], lengths[i]);
        }
      }
    }

    private int table(int i) {
      return (int) cellsAndTables[i] & 3;
    }

    private int cell(int i) {
      return (int) (cellsAndTables[i] >>> 2);
    }
  }
}
