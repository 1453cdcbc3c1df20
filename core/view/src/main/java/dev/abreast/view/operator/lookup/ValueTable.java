package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.Walk;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Stands in for an index of values. */
final class ValueTable extends IndexTable {
  private final Name property;

  /** The hash of a value above each vertex's handle. */
  private final LongArrayList entries = new LongArrayList(0);

  ValueTable(IndexDefinition index) {
    super(index, Long.BYTES);
    property = requireNonNull(index.fields().getFirst().property());
  }

  /** As {@link Lookup#open}. The walk may also come to a few vertices with other values. */
  boolean open(Run run, Walk walk, Object value) {
    if (readSlice(run)) {
      return false;
    }
    long first = entry(value, 0);
    int found = Arrays.binarySearch(entries.elements(), 0, entries.size(), first);
    int[] next = {found < 0 ? ~found : found};
    walk.listed =
        own -> {
          if (next[0] == entries.size()
              || (entries.getLong(next[0]) ^ first) >>> Integer.SIZE != 0) {
            return false;
          }
          own.vertex = (int) entries.getLong(next[0]++);
          return true;
        };
    return true;
  }

  @Override
  void reserve(int count) {
    entries.ensureCapacity(count);
  }

  @Override
  int capacity() {
    return entries.elements().length;
  }

  @Override
  void enter(Run run, int vertex) {
    StoredTerms.of(run, index.terms(), run.graph().vertexProperty(vertex, property)).stream()
        .mapToLong(term -> entry(term, vertex))
        .distinct()
        .forEach(entries::add);
  }

  @Override
  void sort() {
    Arrays.sort(entries.elements(), 0, entries.size());
  }

  @Override
  void discard() {
    entries.clear();
    entries.trim();
  }

  private long entry(Object value, int vertex) {
    long hash = HashCommon.mix(Keys.indexValue(index.label(), property, value));
    return hash << Integer.SIZE | Integer.toUnsignedLong(vertex);
  }
}
