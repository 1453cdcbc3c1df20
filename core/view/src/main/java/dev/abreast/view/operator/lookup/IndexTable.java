package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.memory.Scale;
import dev.abreast.view.operator.Run;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for an index during one advance, at a revision for which the node has none. Without it,
 * a join would scan the label once for each row.
 */
abstract class IndexTable implements Run.StandIn {
  /** An advance that has done less than this scans, which takes no memory. */
  private static final long LEAST_WORK = Scale.of(2 << 20, 0);

  /** It takes at most one part in this many of the memory that its view has left. */
  private static final int MEMORY_SHARE = 4;

  final IndexDefinition index;
  private final int entryBytes;

  /** The vertices that are still to be entered. Once there are none, the entries are sorted. */
  private @Nullable Cursor unread;

  private boolean hasScanned;
  private boolean isBegun;
  private boolean isGivenUp;
  private long heldBytes;

  IndexTable(IndexDefinition index, int entryBytes) {
    this.index = index;
    this.entryBytes = entryBytes;
  }

  /** The one that takes the place of a missing index in this advance. */
  static IndexTable of(Run run, IndexDefinition index) {
    return (IndexTable)
        run.standInFor(index, index.isOfValues() ? ValueTable::new : RangeTable::new);
  }

  abstract void reserve(int entries);

  /** How many entries it has room for. */
  abstract int capacity();

  abstract void enter(Run run, int vertex);

  abstract void sort();

  /** Frees the room of all entries. */
  abstract void discard();

  /** Whether to use it for the next row, or else to scan. It is begun once scans have cost more. */
  final boolean pays(Run run) {
    long size = run.graph().estimates().vertices(index.label());
    if (!isBegun
        && hasScanned
        && run.work() >= Math.max(LEAST_WORK, size)
        && size * entryBytes <= run.state.bytesLeft() / MEMORY_SHARE) {
      hold(run, size);
      reserve(Math.toIntExact(size));
      unread = run.graph().vertices(index.label(), new Cursor()).prefetchVertices();
      isBegun = true;
    }
    hasScanned = true;
    return isBegun && !isGivenUp;
  }

  /** Enters a slice of the label, or returns false if all of it was there already. */
  final boolean readSlice(Run run) {
    Cursor cursor = unread;
    if (cursor == null) {
      return false;
    }
    for (long end = run.sliceEnd(); run.work() < end; run.charge(1), run.excusedWork++) {
      if (!cursor.next()) {
        sort();
        unread = null;
        break;
      }
      enter(run, cursor.vertex());
    }
    // A text has an entry for each start of each word, which its label's size doesn't tell.
    long room = run.state.bytesLeft() + heldBytes;
    if ((long) capacity() * entryBytes > room - room / MEMORY_SHARE) {
      discard();
      isGivenUp = true;
    }
    hold(run, capacity());
    return true;
  }

  @Override
  public final void release(Run run) {
    hold(run, 0);
  }

  private void hold(Run run, long count) {
    run.hold(count * entryBytes - heldBytes);
    heldBytes = count * entryBytes;
  }
}
