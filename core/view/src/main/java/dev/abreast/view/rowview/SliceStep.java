package dev.abreast.view.rowview;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the steps before it to their end, sorts their rows, and gives a range of them. */
final class SliceStep extends Step {
  private final Step source;
  private final int[] keys;
  private final KeyOrder order;
  private final Window window;
  private final int state;

  /** A SKIP and a LIMIT, either of which may be absent. */
  record Window(@Nullable Term skip, @Nullable Term limit) {
    static final Window ALL = new Window(null, null);

    int from(RowFrame frame, int size) {
      return skip == null ? 0 : count(skip, frame, size);
    }

    int to(RowFrame frame, int from, int size) {
      return limit == null ? size : from + count(limit, frame, size - from);
    }

    private static int count(Term term, RowFrame frame, int most) {
      return (int) Math.min(most, (Long) requireNonNull(term.eval(frame)));
    }
  }

  private static final class Pending {
    final List<@Nullable Object[]> rows = new ArrayList<>();
  }

  /** The order is by slots. While it runs, it keeps its rows in the slot {@code state}. */
  SliceStep(List<Step> before, int[] keys, KeyOrder order, Window window, int state) {
    this.keys = keys;
    this.order = order;
    this.window = window;
    this.state = state;
    source = link(before, sink(this::take));
  }

  private boolean take(RowFrame frame) {
    frame.charge(1);
    for (int key : keys) {
      frame.chargeFor(frame.slots[key]);
    }
    return ((Pending) requireNonNull(frame.slots[state])).rows.add(frame.copyRow());
  }

  @Override
  boolean run(RowFrame frame) {
    var pending = new Pending();
    frame.slots[state] = pending;
    source.run(frame);
    List<@Nullable Object[]> rows = pending.rows;
    rows.sort(order);
    int from = window.from(frame, rows.size());
    for (@Nullable Object[] row : rows.subList(from, window.to(frame, from, rows.size()))) {
      frame.restore(row);
      if (!emit(frame)) {
        return false;
      }
    }
    return true;
  }
}
