package dev.abreast.graph.layout;

import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.version.Cells;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/** The writer's cache of each {@link LongValue}, which lasts until its cell is overwritten. */
public final class LongValues {
  /** A property of this many bytes is long. */
  static final int LEAST_BYTES = Scale.of(4096, 16);

  private static final int BYTES_EACH = 1024;
  private static final long MOST = Scale.ofHeap(256, 4 * BYTES_EACH) / BYTES_EACH;

  private final Cells parts;
  private final Int2ObjectMap<LongValue> byCell = new Int2ObjectOpenHashMap<>();
  private long made;

  public LongValues(Cells parts) {
    this.parts = parts;
    parts.onOverwriting(LEAST_BYTES, byCell::remove);
  }

  LongValue in(int cell) {
    if (byCell.size() >= MOST) {
      byCell.clear();
    }
    return byCell.computeIfAbsent(cell, (int _) -> new LongValue(parts, cell, made++));
  }
}
