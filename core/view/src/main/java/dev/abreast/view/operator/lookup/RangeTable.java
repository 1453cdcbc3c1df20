package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Axis;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.IndexDefinition.Field;
import dev.abreast.graph.Interval;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.Walk;
import it.unimi.dsi.fastutil.Arrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Stands in for an ordered index, or for one of boxes, of which it sorts by the first field. */
final class RangeTable extends IndexTable {
  /** Where each vertex lies on the first field's axis. One that is odd in any field comes first. */
  private final LongArrayList places = new LongArrayList(0);

  private final IntArrayList vertices = new IntArrayList(0);

  RangeTable(IndexDefinition index) {
    super(index, Long.BYTES + Integer.BYTES);
  }

  /**
   * As {@link Lookup#open}. The walk comes to the odd vertices, and then to those in an interval.
   */
  boolean open(Run run, Walk walk, Interval interval) {
    if (readSlice(run)) {
      return false;
    }
    int odd = firstFrom(Axis.ODD + 1);
    int first = Math.max(odd, firstFrom(interval.low()));
    int[] next = {0};
    walk.listed =
        own -> {
          int at = next[0] == odd ? first : next[0];
          if (at == places.size() || (at >= odd && places.getLong(at) > interval.high())) {
            return false;
          }
          own.vertex = vertices.getInt(at);
          next[0] = at + 1;
          return true;
        };
    return true;
  }

  @Override
  void reserve(int count) {
    places.ensureCapacity(count);
    vertices.ensureCapacity(count);
  }

  @Override
  int capacity() {
    return places.elements().length;
  }

  @Override
  void enter(Run run, int vertex) {
    long place = 0;
    for (Field field : index.fields().reversed()) {
      place = place == Axis.ODD ? place : field.axis().of(field.read(run.graph(), vertex));
    }
    places.add(place);
    vertices.add(vertex);
  }

  @Override
  void sort() {
    long[] keys = places.elements();
    int[] values = vertices.elements();
    Arrays.quickSort(
        0,
        places.size(),
        (a, b) -> Long.compare(keys[a], keys[b]),
        (a, b) -> {
          LongArrays.swap(keys, a, b);
          IntArrays.swap(values, a, b);
        });
  }

  @Override
  void discard() {
    places.clear();
    places.trim();
    vertices.clear();
    vertices.trim();
  }

  /** How many entries lie before a place. */
  private int firstFrom(long place) {
    int low = 0;
    for (int high = places.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (places.getLong(middle) < place) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
