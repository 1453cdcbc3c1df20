package dev.abreast.view.hub;

import dev.abreast.graph.Keys;
import dev.abreast.view.watch.Measure;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The edges of a {@link Hub} that have changed since its copy, with what askers have read of them.
 * Each has a place, which never changes. A reading holds from the edge's last change on, so one
 * asker's serves all the others until a change touches it.
 *
 * <p>Its own lock guards all of it, and is never held while the graph is read.
 */
final class ChangedEdges {
  private static final int EDGE_BYTES = 56;

  final LongArrayList edges = new LongArrayList(0);

  /** The far end of each edge that has been found to exist. */
  final IntArrayList vertices = new IntArrayList(0);

  /** The aspects of each that have changed, and the revision of its last change. */
  final LongArrayList masks = new LongArrayList(0);

  final LongArrayList revisions = new LongArrayList(0);

  /** It has a value for the edges that exist, and lead to the family's label. */
  final Readings presence = new Readings(null, 0);

  private final List<Readings> all = new ArrayList<>(List.of(presence));
  private final Long2IntOpenHashMap places = new Long2IntOpenHashMap(0);

  /** One measure, by place. */
  static final class Readings {
    private final @Nullable Measure measure;
    private final long mask;
    final BitSet known = new BitSet(0);
    final BitSet hasValue = new BitSet(0);
    long[] values = {};

    private Readings(@Nullable Measure measure, long mask) {
      this.measure = measure;
      this.mask = mask | Keys.EXISTENCE;
    }

    void set(int place, long value) {
      values = LongArrays.grow(values, place + 1);
      values[place] = value;
    }
  }

  synchronized void mark(long edge, long mask, long revision) {
    int place = places.getOrDefault(edge, edges.size());
    if (place == edges.size()) {
      places.put(edge, place);
      edges.add(edge);
      vertices.add(-1);
      masks.add(mask);
      revisions.add(revision);
      return;
    }
    masks.set(place, masks.getLong(place) | mask);
    revisions.set(place, Math.max(revisions.getLong(place), revision));
    for (Readings readings : all) {
      if ((readings.mask & mask) != 0) {
        readings.known.clear(place);
      }
    }
  }

  /** Those of a measure that a write to these aspects may change. */
  synchronized Readings readingsOf(Measure measure, long mask) {
    for (Readings readings : all) {
      if (measure.equals(readings.measure)) {
        return readings;
      }
    }
    all.add(new Readings(measure, mask));
    return all.getLast();
  }

  /** Whether an edge is at one of some places. */
  synchronized boolean isAmong(long edge, BitSet some) {
    int place = places.getOrDefault(edge, -1);
    return place >= 0 && some.get(place);
  }

  synchronized int size() {
    return edges.size();
  }

  synchronized long bytes() {
    long bytes = (long) EDGE_BYTES * edges.size();
    for (Readings readings : all) {
      bytes += (long) Long.BYTES * readings.values.length + readings.known.size() / 4;
    }
    return bytes;
  }
}
