package dev.abreast.view.watch;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.memory.Scale;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the boxes that an element lay in or lies in, among those over the same measures, of which
 * there are up to two. A box is filed at the scale at which it overlaps at most two cells each way,
 * so a search looks at one cell for each scale in use, and adding or removing moves no other box.
 */
final class Grid {
  /** This many boxes share one list, which costs less to go through than a table. */
  private static final int FEW = Scale.of(32, 1);

  private static final int MOST_SHIFT = Long.SIZE - 1;

  private final @Nullable Measure first;
  private final @Nullable Measure second;

  /** The properties without which a vertex is in none of its boxes, as {@link Event#bits}. */
  long neededNames = -1;

  /** The aspects that any of its boxes has waited for. */
  long masks;

  private int size;
  private final Cell few = new Cell();
  private @Nullable Long2ObjectOpenHashMap<Cell> cells;

  /** It spares most look-ups of cells that aren't there, each of which would miss the cache. */
  private KeyFilter filled = KeyFilter.EMPTY;

  /** How many boxes there are of each scale, which is one shift above the other. */
  private @Nullable Int2IntOpenHashMap scales;

  private int[] scalesInUse = IntArrays.EMPTY_ARRAY;

  /** Where an element is. One that isn't there is in no box. */
  private record Point(long x, long y, boolean isOdd) {}

  /**
   * Boxes side by side: two spans, a mask, the aspects that matter even well inside, and the names
   * that the whole region needs.
   */
  private static final class Cell {
    private static final int STRIDE = 7;
    private static final int MASK = 4;
    private static final int LOUD = 5;
    private static final int NAMES = 6;
    private static final int MANY = Scale.of(64, 1);

    private long[] boxes = new long[STRIDE];
    private final List<Crowd.Entry> entries = new ArrayList<>(1);

    /** Once one of many boxes has been removed: where a box of most entries is. */
    private @Nullable Object2IntOpenHashMap<Crowd.Entry> positions;

    void add(long[] box, Crowd.Entry entry) {
      int at = entries.size() * STRIDE;
      boxes = at == boxes.length ? Arrays.copyOf(boxes, 2 * at) : boxes;
      System.arraycopy(box, 0, boxes, at, STRIDE);
      if (positions != null) {
        positions.put(entry, entries.size());
      }
      entries.add(entry);
    }

    boolean remove(long[] box, Crowd.Entry entry) {
      int position = entries.size() > MANY || positions != null ? positions().removeInt(entry) : -1;
      if (position < 0 || !isAt(position, box, entry)) {
        position = entries.size() - 1;
        while (position >= 0 && !isAt(position, box, entry)) {
          position--;
        }
      }
      if (position >= 0) {
        moveLastTo(position);
      }
      return position >= 0;
    }

    private Object2IntOpenHashMap<Crowd.Entry> positions() {
      if (positions == null) {
        positions = new Object2IntOpenHashMap<>(entries.size());
        positions.defaultReturnValue(-1);
        for (int i = 0; i < entries.size(); i++) {
          positions.put(entries.get(i), i);
        }
      }
      return positions;
    }

    @SuppressWarnings("ReferenceEquality") // A crowd has each entry once.
    private boolean isAt(int position, long[] box, Crowd.Entry entry) {
      int at = position * STRIDE;
      return entries.get(position) == entry
          && Arrays.equals(boxes, at, at + STRIDE, box, 0, STRIDE);
    }

    private void moveLastTo(int position) {
      Crowd.Entry last = entries.removeLast();
      if (position < entries.size()) {
        System.arraycopy(boxes, entries.size() * STRIDE, boxes, position * STRIDE, STRIDE);
        entries.set(position, last);
        if (positions != null) {
          positions.put(last, position);
        }
      }
    }

    /** Takes the boxes that hold a point, but with {@code skips} none that holds the other too. */
    void search(Probe probe, Point point, @Nullable Point other, boolean skips) {
      probe.candidates += entries.size();
      for (int i = 0, at = 0; i < entries.size(); i++, at += STRIDE) {
        if (holds(at, point)
            && (boxes[at + MASK] & probe.mask) != 0
            && probe.mayHave(boxes[at + NAMES])) {
          boolean holdsBoth = other != null && holds(at, other);
          if (!holdsBoth
              || !(skips
                  || ((boxes[at + LOUD] & probe.mask) == 0
                      && isWellInside(at, point)
                      && isWellInside(at, requireNonNull(other))))) {
            probe.reach(entries.get(i));
          }
        }
      }
    }

    private boolean holds(int at, Point point) {
      return (boxes[at] <= point.x
              && point.x <= boxes[at + 1]
              && boxes[at + 2] <= point.y
              && point.y <= boxes[at + 3])
          || point.isOdd;
    }

    /** A span of one value is never quiet, so its measure is as it was. */
    private boolean isWellInside(int at, Point point) {
      return !point.isOdd
          && (boxes[at] == boxes[at + 1] || (boxes[at] < point.x && point.x < boxes[at + 1]))
          && (boxes[at + 2] == boxes[at + 3]
              || (boxes[at + 2] < point.y && point.y < boxes[at + 3]));
    }
  }

  /** A grid for boxes like this one. */
  Grid(List<Region.Span> box) {
    first = box.isEmpty() ? null : box.get(0).measure().shared();
    second = box.size() < 2 ? null : box.get(1).measure().shared();
  }

  boolean files(List<Region.Span> box) {
    return Objects.equals(first, measure(box, 0)) && Objects.equals(second, measure(box, 1));
  }

  void add(List<Region.Span> spans, Crowd.Entry entry) {
    long[] box = pack(spans, entry);
    masks |= entry.mask;
    neededNames &= box[Cell.NAMES] | namesOf(spans);
    size++;
    if (few.entries.size() < FEW || first == null) {
      few.add(box, entry);
      return;
    }
    var table = cells == null ? new Long2ObjectOpenHashMap<Cell>() : cells;
    cells = table;
    file(
        box,
        1,
        key -> {
          table.computeIfAbsent(key, _ -> new Cell()).add(box, entry);
          filled = filled.with(key, table.keySet());
        });
  }

  /** Returns whether that was the last box. */
  boolean remove(List<Region.Span> spans, Crowd.Entry entry) {
    long[] box = pack(spans, entry);
    if (!few.remove(box, entry)) {
      var table = requireNonNull(cells);
      file(
          box,
          -1,
          key -> {
            Cell cell = table.get(key);
            ViewBag.checkWatched(cell.remove(box, entry));
            if (cell.entries.isEmpty()) {
              table.remove(key);
            }
          });
    }
    return --size == 0;
  }

  /** Takes the probe to the entries that its event may concern. */
  void search(Probe probe) {
    if (first == null) {
      few.search(probe, new Point(0, 0, false), null, false);
      return;
    }
    Event event = probe.event();

    Point before = pointOf(event.before());
    Point after = pointOf(event.after());
    if (after != null) {
      search(probe, after, before, false);
    }
    if (before != null && !before.equals(after)) {
      search(probe, before, after, true);
    }
  }

  private void search(Probe probe, Point point, @Nullable Point other, boolean skips) {
    few.search(probe, point, other, skips);
    if (cells != null && point.isOdd) {
      cells.values().forEach(cell -> cell.search(probe, point, other, skips));
    } else if (cells != null) {
      for (int scale : scalesInUse) {
        long key = key(scale, point.x >> (scale >> Byte.SIZE), point.y >> (byte) scale);
        Cell cell = filled.mayHave(key) ? cells.get(key) : null;
        if (cell != null) {
          cell.search(probe, point, other, skips);
        }
      }
    }
  }

  private @Nullable Point pointOf(Event.@Nullable Side element) {
    if (element == null || first == null) {
      return null;
    }
    long x = element.measure(first);
    long y = second == null ? 0 : element.measure(second);
    return new Point(x, y, first.isOdd(x) || (second != null && second.isOdd(y)));
  }

  /** Counts a box towards its scale, and visits the keys of its cells. */
  private void file(long[] box, int change, LongConsumer visitor) {
    int across = shift(box[0], box[1]);
    int down = shift(box[2], box[3]);
    int scale = (across << Byte.SIZE) | down;
    scales = scales == null ? new Int2IntOpenHashMap(0) : scales;
    scales.addTo(scale, change);
    scales.remove(scale, 0);
    if (scales.size() != scalesInUse.length) {
      scalesInUse = scales.keySet().toIntArray();
    }
    for (long x : cellsOf(box[0], box[1], across)) {
      for (long y : cellsOf(box[2], box[3], down)) {
        visitor.accept(key(scale, x, y));
      }
    }
  }

  private static long[] cellsOf(long low, long high, int shift) {
    return low >> shift < high >> shift
        ? new long[] {low >> shift, high >> shift}
        : new long[] {low >> shift};
  }

  /** Only every second shift is used, which halves the scales. */
  private static int shift(long low, long high) {
    int bits = low < high ? Long.SIZE - Long.numberOfLeadingZeros(high - low) : 0;
    return Math.min(MOST_SHIFT, (bits + 1) & ~1);
  }

  /** Cells whose keys collide are one, which costs time and no box. */
  private static long key(int scale, long x, long y) {
    return HashCommon.mix(HashCommon.mix(x) + y) + scale;
  }

  private static long namesOf(List<Region.Span> box) {
    long needed = 0;
    for (Region.Span span : box) {
      needed |= span.neededNames();
      if (span.measure().axis().hasOddValues()) {
        break;
      }
    }
    return needed;
  }

  private static long[] pack(List<Region.Span> spans, Crowd.Entry entry) {
    // Asking for names costs more than it saves where the box already settles them.
    long[] box = {0, 0, 0, 0, entry.mask, entry.mask, entry.neededNames & ~namesOf(spans)};
    for (int i = 0; i < spans.size(); i++) {
      Region.Span span = spans.get(i);
      box[2 * i] = span.low();
      box[2 * i + 1] = span.high();
      box[Cell.LOUD] &= span.low() < span.high() ? ~span.quiet() : -1;
    }
    return box;
  }

  private static @Nullable Measure measure(List<Region.Span> box, int index) {
    return index < box.size() ? box.get(index).measure() : null;
  }
}
