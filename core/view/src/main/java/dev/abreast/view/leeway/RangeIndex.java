package dev.abreast.view.leeway;

import dev.abreast.view.operator.Output;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The views that have leeway in one part. It looks at them only when a number leaves the range that
 * they all allow. For one thread at a time.
 *
 * @param <T> whatever stands for a view
 */
public final class RangeIndex<T> {
  private final Map<T, Ranges> views = new LinkedHashMap<>();

  /** For the cells that have moved: a range that is within that of every view. */
  private final Map<Integer, Overlap> overlaps = new HashMap<>();

  private static final class Overlap {
    final int cell;
    double low = Double.NEGATIVE_INFINITY;
    double high = Double.POSITIVE_INFINITY;

    Overlap(int cell) {
      this.cell = cell;
    }

    void narrowTo(Ranges ranges) {
      low = Math.max(low, ranges.low(cell));
      high = Math.min(high, ranges.high(cell));
    }
  }

  public void add(T view, Ranges ranges) {
    views.put(view, ranges);
    overlaps.values().forEach(overlap -> overlap.narrowTo(ranges));
  }

  public void remove(T view) {
    views.remove(view);
  }

  /** Visits the views whose ranges don't allow a change of the part. */
  public void forEachConcerned(Output old, Output now, Consumer<T> visitor) {
    if (views.isEmpty()) {
      return;
    }
    List<Move> moves = Move.between(old, now, views.values().iterator().next().kinds);
    if (moves == null) {
      views.keySet().forEach(visitor);
      return;
    }
    moves.removeIf(this::suitsAll);
    if (!moves.isEmpty()) {
      List<Overlap> renewed = moves.stream().map(move -> new Overlap(move.cell())).toList();
      renewed.forEach(overlap -> overlaps.put(overlap.cell, overlap));
      views.forEach((view, ranges) -> {
        renewed.forEach(overlap -> overlap.narrowTo(ranges));
        if (!ranges.allow(moves)) {
          visitor.accept(view);
        }
      });
    }
  }

  private boolean suitsAll(Move move) {
    Overlap overlap = overlaps.get(move.cell());
    return overlap != null && move.endsIn(overlap.low, overlap.high);
  }
}
