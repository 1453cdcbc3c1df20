package dev.abreast.view.watch;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.memory.Scale;
import dev.abreast.view.watch.Crowd.Entry;
import dev.abreast.view.watch.Plane.Point;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A list of boxes, packed so that going through it costs few cache misses. The array starts with
 * the <b>gate</b> of each box, which is its mask and its names. Those turn most events away, so the
 * spans that follow are seldom read.
 */
final class Boxes {
  private static final int GATE = 2;
  private static final int SPANS = 5;
  private static final int LOUD = 4;
  private static final int MANY = Scale.of(64, 1);

  private long[] data = new long[GATE + SPANS];
  private @Nullable Entry[] entries = new Entry[1];
  private int capacity = 1;
  private int size;

  /** That of each box, unless this is a cell of a {@link Grid}, whose boxes all have one. */
  private @Nullable Plane @Nullable [] planes;

  /** Once one of many boxes has been removed: where a box of most entries is. */
  private @Nullable Object2IntOpenHashMap<Entry> positions;

  /** Makes a list whose boxes may be in different planes. */
  static Boxes mixed() {
    var list = new Boxes();
    list.planes = new Plane[1];
    return list;
  }

  int size() {
    return size;
  }

  /** The plane is null for a cell, and the same object for all boxes that are in it. */
  void add(Box box, @Nullable Plane plane) {
    if (size == capacity) {
      resize(capacity + Math.ceilDiv(capacity, 2));
    }
    data[GATE * size] = box.entry().mask;
    data[GATE * size + 1] = box.names();
    int at = spansOf(size);
    data[at] = box.left();
    data[at + 1] = box.right();
    data[at + 2] = box.top();
    data[at + 3] = box.bottom();
    data[at + LOUD] = box.loud();
    entries[size] = box.entry();
    if (planes != null) {
      planes[size] = plane;
    }
    if (positions != null) {
      positions.put(box.entry(), size);
    }
    size++;
  }

  void remove(Box box, @Nullable Plane plane) {
    int position = size > MANY || positions != null ? positions().removeInt(box.entry()) : -1;
    if (position < 0 || !isAt(position, box, plane)) {
      position = size - 1;
      while (position >= 0 && !isAt(position, box, plane)) {
        position--;
      }
    }
    ViewBag.checkWatched(position >= 0);
    moveLastTo(position);
  }

  /** Takes out the boxes of one plane. */
  @SuppressWarnings("ReferenceEquality") // A list has one object for each plane.
  List<Box> removeAll(Plane plane) {
    positions = null;
    List<Box> removed = new ArrayList<>();
    for (int i = size - 1; i >= 0; i--) {
      if (requireNonNull(planes)[i] == plane) {
        removed.add(get(i));
        moveLastTo(i);
      }
    }
    return removed;
  }

  /** For {@link ReadAhead}. */
  long readAhead() {
    return data[0] + data[spansOf(0)];
  }

  /** Takes the probe to the entries that its event may concern, in a mixed list. */
  void search(Probe probe, boolean asksForNames) {
    int[] open = probe.positions;
    int count = 0;
    for (int i = 0; (i = nextOpen(i, probe.mask, probe.knownLackedNames())) < size; i++) {
      if (!asksForNames || probe.mayHave(data[GATE * i + 1])) {
        open[count++] = i;
      }
      if (count == open.length) {
        searchAmong(probe, open, count);
        count = 0;
      }
    }
    searchAmong(probe, open, count);
  }

  @SuppressWarnings("ReferenceEquality") // A list has one object for each plane.
  private void searchAmong(Probe probe, int[] open, int count) {
    @Nullable Plane[] all = requireNonNull(planes);
    probe.candidates += count;
    long read = 0;
    for (int i = 0; i < count; i++) {
      read += data[spansOf(open[i])] + data[spansOf(open[i]) + LOUD];
      read += requireNonNull(all[open[i]]).first() == null ? 0 : 1;
    }
    ReadAhead.keep(read);
    Plane known = null;
    Point after = null;
    Point before = null;
    for (int i = 0; i < count; i++) {
      Plane plane = requireNonNull(all[open[i]]);
      if (plane != known) {
        known = plane;
        after = plane.after(probe);
        before = plane.before(probe);
      }
      if (concerns(spansOf(open[i]), probe.mask, after, before, Holding.EITHER)) {
        probe.reach(requireNonNull(entries[open[i]]));
      }
    }
  }

  /** Which of a cell's boxes to take, by the points that they hold. */
  enum Holding {
    EITHER,
    AFTER,
    ONLY_BEFORE
  }

  /** The same for a cell. */
  void search(Probe probe, @Nullable Point after, @Nullable Point before, Holding wanted) {
    for (int i = 0; (i = nextOpen(i, probe.mask, probe.knownLackedNames())) < size; i++) {
      probe.candidates++;
      if (concerns(spansOf(i), probe.mask, after, before, wanted)) {
        probe.reach(requireNonNull(entries[i]));
      }
    }
  }

  /** There may be thousands of gates, so this loop calls nothing. */
  private int nextOpen(int from, long mask, long lackedNames) {
    long[] gates = data;
    for (int i = from; i < size; i++) {
      if ((gates[GATE * i + 1] & lackedNames) == 0 && (gates[GATE * i] & mask) != 0) {
        return i;
      }
    }
    return size;
  }

  private boolean concerns(
      int at, long mask, @Nullable Point after, @Nullable Point before, Holding wanted) {
    if (!holds(at, after)) {
      return wanted != Holding.AFTER && holds(at, before);
    }
    boolean isQuiet =
        (data[at + LOUD] & mask) == 0 && isWellInside(at, after) && isWellInside(at, before);
    return wanted != Holding.ONLY_BEFORE && !isQuiet;
  }

  private boolean holds(int at, @Nullable Point point) {
    return point != null
        && ((data[at] <= point.x()
                && point.x() <= data[at + 1]
                && data[at + 2] <= point.y()
                && point.y() <= data[at + 3])
            || point.isOdd());
  }

  /** A span of one value is never quiet, so its measure is as it was. */
  private boolean isWellInside(int at, @Nullable Point point) {
    return point != null
        && holds(at, point)
        && !point.isOdd()
        && (data[at] == data[at + 1] || (data[at] < point.x() && point.x() < data[at + 1]))
        && (data[at + 2] == data[at + 3] || (data[at + 2] < point.y() && point.y() < data[at + 3]));
  }

  private int spansOf(int position) {
    return GATE * capacity + SPANS * position;
  }

  private Box get(int position) {
    int at = spansOf(position);
    return new Box(
        data[at],
        data[at + 1],
        data[at + 2],
        data[at + 3],
        data[GATE * position + 1],
        data[at + LOUD],
        requireNonNull(entries[position]));
  }

  @SuppressWarnings("ReferenceEquality") // A crowd has each entry once, and a list each plane.
  private boolean isAt(int position, Box box, @Nullable Plane plane) {
    return entries[position] == box.entry()
        && (planes == null || planes[position] == plane)
        && get(position).equals(box);
  }

  private Object2IntOpenHashMap<Entry> positions() {
    if (positions == null) {
      positions = new Object2IntOpenHashMap<>(size);
      positions.defaultReturnValue(-1);
      for (int i = 0; i < size; i++) {
        positions.put(requireNonNull(entries[i]), i);
      }
    }
    return positions;
  }

  private void moveLastTo(int position) {
    size--;
    if (position < size) {
      System.arraycopy(data, GATE * size, data, GATE * position, GATE);
      System.arraycopy(data, spansOf(size), data, spansOf(position), SPANS);
      entries[position] = entries[size];
      if (planes != null) {
        planes[position] = planes[size];
      }
      if (positions != null) {
        positions.put(requireNonNull(entries[position]), position);
      }
    }
    entries[size] = null;
    if (planes != null) {
      planes[size] = null;
    }
    if (4 * size < capacity && capacity > 1) {
      resize(capacity / 2);
    }
  }

  private void resize(int count) {
    long[] resized = new long[(GATE + SPANS) * count];
    System.arraycopy(data, 0, resized, 0, GATE * size);
    System.arraycopy(data, spansOf(0), resized, GATE * count, SPANS * size);
    data = resized;
    capacity = count;
    entries = Arrays.copyOf(entries, count);
    planes = planes == null ? null : Arrays.copyOf(planes, count);
  }
}
