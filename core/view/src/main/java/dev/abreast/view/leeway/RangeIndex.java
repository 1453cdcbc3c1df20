package dev.abreast.view.leeway;

import dev.abreast.view.operator.Output;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * The views that have leeway in one part, and read its columns alike. It looks at them only when a
 * number leaves the range that they all allow. For one thread at a time.
 *
 * @param <T> whatever stands for a view
 */
public final class RangeIndex<T> {
  private final List<ColumnKind> kinds;

  /** Where each view is in the lists, and in the columns. */
  private final Object2IntMap<T> places = new Object2IntOpenHashMap<>(0);

  private final List<T> views = new ArrayList<>(0);
  private final List<Ranges> ranges = new ArrayList<>(0);

  /** For the cells that have moved. */
  private final Int2ObjectMap<Column> columns = new Int2ObjectOpenHashMap<>(0);

  /** One cell's ranges side by side, since going to each view's own would miss the cache. */
  private static final class Column {
    final int cell;
    double[] ends;

    /** A range that is within them all. */
    double low = Double.NEGATIVE_INFINITY;

    double high = Double.POSITIVE_INFINITY;

    Column(int cell, List<Ranges> all) {
      this.cell = cell;
      ends = new double[2 * all.size()];
      for (int place = 0; place < all.size(); place++) {
        set(place, all.get(place));
      }
    }

    void set(int place, Ranges ofView) {
      ends = 2 * place < ends.length ? ends : Arrays.copyOf(ends, 2 * (place + place / 2 + 1));
      ends[2 * place] = ofView.low(cell);
      ends[2 * place + 1] = ofView.high(cell);
      narrowTo(place);
    }

    /**
     * Marks those of the first places that a move leaves, and makes its range as wide as it may.
     */
    void markLeft(Move move, int count, BitSet left) {
      low = Double.NEGATIVE_INFINITY;
      high = Double.POSITIVE_INFINITY;
      for (int place = 0; place < count; place++) {
        narrowTo(place);
        if (!move.endsIn(ends[2 * place], ends[2 * place + 1])) {
          left.set(place);
        }
      }
    }

    private void narrowTo(int place) {
      low = Math.max(low, ends[2 * place]);
      high = Math.min(high, ends[2 * place + 1]);
    }
  }

  public RangeIndex(List<ColumnKind> kinds) {
    this.kinds = kinds;
  }

  /** Whether it is for views with such ranges. */
  public boolean takes(Ranges ofView) {
    return kinds.equals(ofView.kinds);
  }

  /** Adds a view that it takes, or gives it other ranges. Returns whether it is new. */
  public boolean put(T view, Ranges ofView) {
    int place = places.getOrDefault(view, views.size());
    boolean isNew = place == views.size();
    if (isNew) {
      places.put(view, place);
      views.add(view);
      ranges.add(ofView);
    }
    set(place, ofView);
    return isNew;
  }

  public void remove(T view) {
    if (places.containsKey(view)) {
      int place = places.removeInt(view);
      T last = views.removeLast();
      Ranges ofLast = ranges.removeLast();
      if (place < views.size()) {
        places.put(last, place);
        views.set(place, last);
        set(place, ofLast);
      }
    }
  }

  private void set(int place, Ranges ofView) {
    ranges.set(place, ofView);
    columns.values().forEach(column -> column.set(place, ofView));
  }

  /** Visits the views whose ranges don't allow a change of the part. */
  public void forEachConcerned(Output old, Output now, Consumer<T> visitor) {
    if (views.isEmpty()) {
      return;
    }
    List<Move> moves = Move.between(old, now, kinds);
    if (moves == null) {
      views.forEach(visitor);
      return;
    }
    var left = new BitSet(0);
    for (Move move : moves) {
      Column column = columns.get(move.cell());
      if (column == null) {
        column = new Column(move.cell(), ranges);
        columns.put(move.cell(), column);
      }
      if (!move.endsIn(column.low, column.high)) {
        column.markLeft(move, views.size(), left);
      }
    }
    for (int place = left.nextSetBit(0); place >= 0; place = left.nextSetBit(place + 1)) {
      visitor.accept(views.get(place));
    }
  }
}
