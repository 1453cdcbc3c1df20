package dev.abreast.graph.layout;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.HashIndex;
import dev.abreast.graph.version.Cells;
import dev.abreast.graph.version.UndoLog;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Cells that are found by their identity: each holds an {@link Entity}.
 *
 * <p>The index from identity to cell has no versions. A deleted entity stays in it, and keeps its
 * cell, until its deletion has left history, so the cell alone says whether it existed at a
 * position.
 */
public final class Entities {
  /** Bounds the work that a mass deletion adds to any one later block. */
  private static final int MAX_RELEASES_AT_ONCE = 4096;

  public final Cells cells;
  public final HashIndex index;

  private final UndoLog undo;

  /** Hash and cell of each entity that this step has added to the index. */
  private final LongArrayList addedInStep = new LongArrayList();

  /** Pairs of a position and a cell that was deleted before it, oldest first. */
  private final LongArrayFIFOQueue deletions = new LongArrayFIFOQueue();

  private final Entity released = new Entity();

  public Entities(Cells cells, HashIndex index, UndoLog undo) {
    this.cells = cells;
    this.index = index;
    this.undo = undo;
  }

  /** The cell with this identity, whose record is left in {@code out}, alive or not; or 0. */
  public int find(Bytes identity, long position, Entity out) {
    return index.find(
        (int) identity.hash(), cell -> read(cell, position, out).hasIdentity(identity));
  }

  public Entity read(int cell, long position, Entity out) {
    cells.read(cell, position, out.bytes);
    return out;
  }

  /** A cell for an identity that {@link #find} doesn't know. The caller writes its record. */
  public int add(Bytes identity) {
    int hash = (int) identity.hash();
    int cell = cells.allocate();
    index.add(hash, cell);
    addedInStep.add((long) hash << Integer.SIZE | cell);
    return cell;
  }

  public void write(int cell, Entity entity) {
    cells.write(cell, entity.bytes);
  }

  /** Deletes the entity, of which {@code record} is a copy. */
  public void delete(int cell, Entity record) {
    record.markDeleted();
    write(cell, record);
    queueForRelease(cell);
  }

  /** Frees the cell at once, which is safe only if nobody reads it. */
  public void release(int cell, Entity record) {
    index.remove(record.identityHash(), cell);
    cells.free(cell);
  }

  /** Frees the cells of entities that are deleted at {@code oldestPosition} and ever since. */
  public void releaseDeleted(long oldestPosition) {
    for (int budget = MAX_RELEASES_AT_ONCE;
        budget > 0 && !deletions.isEmpty() && deletions.firstLong() <= oldestPosition;
        budget--) {
      deletions.dequeueLong();
      int cell = (int) deletions.dequeueLong();
      if (!read(cell, Cells.NEWEST, released).isDeleted()) {
        continue;
      }
      if (cells.changedSince(cell, oldestPosition)) {
        queueForRelease(cell);
      } else {
        release(cell, released);
      }
    }
  }

  private void queueForRelease(int cell) {
    deletions.enqueue(undo.head());
    deletions.enqueue(cell);
  }

  /** Ends a step whose writes are kept, or else have been undone. */
  public void endStep(boolean kept) {
    for (int i = 0; !kept && i < addedInStep.size(); i++) {
      long added = addedInStep.getLong(i);
      index.remove((int) (added >>> Integer.SIZE), (int) added);
    }
    addedInStep.clear();
    cells.endStep(kept);
  }
}
