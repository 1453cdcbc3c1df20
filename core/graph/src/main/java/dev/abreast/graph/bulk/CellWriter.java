package dev.abreast.graph.bulk;

import dev.abreast.graph.checkpoint.Frames;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.version.Cells;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Spills one task's cells as the content of a checkpoint's frames, and counts what they hold. */
final class CellWriter {
  private static final int FRAME_BYTES = Scale.of(Frames.TARGET_BYTES, 200);

  /** How many cells a task takes at a time. Those that it leaves over are free in the graph. */
  private static final int CELLS_AT_ONCE = Scale.of(64, 3);

  /** Where a frame's content is spilled. */
  record Frame(long address, int length) {}

  final List<Frame> frames = new ArrayList<>();

  /** Its share of the {@link dev.abreast.graph.store.LogicalSize}. */
  long size;

  /** For each dictionary, the uses of each name by its number. */
  final List<Int2LongOpenHashMap> uses =
      List.of(new Int2LongOpenHashMap(), new Int2LongOpenHashMap(), new Int2LongOpenHashMap());

  private final Spill spill;
  private final Bytes frame = new Bytes();

  // By table: the first cell that no task has taken, and the cells that this one has left.
  private final AtomicIntegerArray limits;
  private final int[] next = new int[2];
  private final int[] end = new int[2];

  CellWriter(Spill spill, AtomicIntegerArray limits) {
    this.spill = spill;
    this.limits = limits;
  }

  void writeVertex(int cell, Bytes record) {
    write(Cells.ENTITIES, cell, record);
  }

  int addEntity(Bytes record) {
    return add(Cells.ENTITIES, record);
  }

  int addPart(Bytes value) {
    return add(Cells.PARTS, value);
  }

  private int add(int table, Bytes value) {
    if (next[table] == end[table]) {
      end[table] = limits.accumulateAndGet(table, CELLS_AT_ONCE, Math::addExact);
      next[table] = end[table] - CELLS_AT_ONCE;
    }
    write(table, next[table], value);
    return next[table]++;
  }

  private void write(int table, int cell, Bytes value) {
    frame.writeVarint((long) cell << 2 | table).writeVarint(value.length).write(value);
    if (frame.length >= FRAME_BYTES) {
      spillFrame();
    }
  }

  private void spillFrame() {
    if (frame.length > 0) {
      frames.add(new Frame(spill.write(frame), frame.length));
      frame.clear();
    }
  }

  /** Ends the task, and gives back its buffer. */
  void flush() {
    spillFrame();
    frame.wrap(new byte[0]);
  }
}
