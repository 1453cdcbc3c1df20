package dev.abreast.view.operator;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.memory.Scale;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for an index of values during one advance, at a revision for which the node has none.
 * Without it, a join would scan the label once for each row.
 */
final class ValueTable {
  /** An advance that has done less than this scans, which takes no memory. */
  private static final long LEAST_WORK = Scale.of(2 << 20, 0);

  /** It takes at most one part in this many of the memory that its view has left. */
  private static final int MEMORY_SHARE = 4;

  private final Name label;
  private final Name property;

  /** The hash of a value above each vertex's handle. Null until it is worth making. */
  private @Nullable LongArrayList entries;

  /** The vertices that are still to be entered. Once there are none, the entries are sorted. */
  private @Nullable Cursor unread;

  private boolean hasScanned;
  private long heldBytes;

  ValueTable(IndexDefinition index) {
    label = index.label();
    property = requireNonNull(index.fields().getFirst().property());
  }

  /** Whether to use it for the next row, or else to scan. It is begun once scans have cost more. */
  boolean pays(Run run) {
    long size = run.graph().estimates().vertices(label);
    if (entries == null
        && hasScanned
        && run.work() >= Math.max(LEAST_WORK, size)
        && size * Long.BYTES <= run.pipeline.bytesLeft() / MEMORY_SHARE) {
      hold(run, size);
      entries = new LongArrayList(Math.toIntExact(size));
      unread = run.graph().vertices(label, new Cursor()).prefetchVertices();
    }
    hasScanned = true;
    return entries != null;
  }

  /** As {@link Lookup#open}. The walk may also come to a few vertices with other values. */
  boolean open(Run run, Walk walk, Object value) {
    LongArrayList all = requireNonNull(entries);
    if (unread != null) {
      readSlice(run, unread, all);
      return false;
    }
    long first = entry(value, 0);
    int found = Arrays.binarySearch(all.elements(), 0, all.size(), first);
    int[] next = {found < 0 ? ~found : found};
    walk.listed =
        own -> {
          if (next[0] == all.size() || (all.getLong(next[0]) ^ first) >>> Integer.SIZE != 0) {
            return false;
          }
          own.vertex = (int) all.getLong(next[0]++);
          return true;
        };
    return true;
  }

  void release(Run run) {
    hold(run, 0);
  }

  private void readSlice(Run run, Cursor cursor, LongArrayList all) {
    Snapshot graph = run.graph();
    for (long end = run.sliceEnd(); run.work() < end; run.charge(1)) {
      if (!cursor.next()) {
        Arrays.sort(all.elements(), 0, all.size());
        unread = null;
        break;
      }
      Object value = SeekStep.sourceFor(graph.vertexProperty(cursor.vertex(), property));
      if (value != null) {
        all.add(entry(value, cursor.vertex()));
      }
    }
    hold(run, all.elements().length);
  }

  private long entry(Object value, int vertex) {
    long hash = HashCommon.mix(Keys.indexValue(label, property, value));
    return hash << Integer.SIZE | Integer.toUnsignedLong(vertex);
  }

  private void hold(Run run, long count) {
    run.hold(count * Long.BYTES - heldBytes);
    heldBytes = count * Long.BYTES;
  }
}
