package dev.abreast.view.leeway;

import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.Order;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A trial's rows under one order. */
final class Standings {
  /** What {@link #compare} gives for values whose order depends on where a span's number is. */
  private static final int OPEN = 2;

  /** The same for those whose order is steady, but not known. */
  private static final int HIDDEN = 3;

  private final List<SortKey> order;
  private final Calculator calculator;
  private List<Entry> entries = new ArrayList<>();

  private record Entry(TrialRow row, List<@Nullable Object> keys) {}

  Standings(List<TrialRow> rows, List<SortKey> order, Calculator calculator) {
    this.order = order;
    this.calculator = calculator;
    for (TrialRow row : rows) {
      List<@Nullable Object> keys = new ArrayList<>(order.size());
      order.forEach(key -> keys.add(calculator.value(key.variable(), row)));
      entries.add(new Entry(row, keys));
    }
  }

  /** Drops the rows that are sure to have so many before them, and returns the others. */
  List<TrialRow> keepFirst(long count) {
    entries = entries.stream().filter(entry -> !follows(entry, count)).toList();
    return entries.stream().map(Entry::row).toList();
  }

  /** Blames the spans that could change the order. */
  void requireSteady() {
    if (entries.stream().anyMatch(entry -> Span.isAmong(entry.keys))) {
      for (int i = 0; i < entries.size(); i++) {
        for (int j = 0; j < i; j++) {
          requireSteady(entries.get(i), entries.get(j));
        }
      }
    }
  }

  private void requireSteady(Entry one, Entry other) {
    for (int i = 0; i < order.size(); i++) {
      Object a = one.keys.get(i);
      Object b = other.keys.get(i);
      int verdict = compare(a, b, order.get(i).order());
      if (verdict == OPEN) {
        blameUnlessNarrow(a, b);
        blameUnlessNarrow(b, a);
      }
      if (verdict != 0 && verdict != HIDDEN) {
        return;
      }
    }
  }

  private static void blameUnlessNarrow(@Nullable Object value, @Nullable Object rival) {
    if (2 * Span.widthOf(value) >= Span.widthOf(rival)) {
      Span.blame(value);
    }
  }

  private boolean follows(Entry entry, long count) {
    long left = count;
    for (int i = 0; i < entries.size() && left > 0; i++) {
      left -= precedes(entries.get(i), entry) ? entries.get(i).row.weight : 0;
    }
    return left <= 0;
  }

  private boolean precedes(Entry one, Entry other) {
    int verdict = 0;
    for (int i = 0; i < order.size() && verdict == 0; i++) {
      verdict = compare(one.keys.get(i), other.keys.get(i), order.get(i).order());
    }
    return verdict < 0;
  }

  private int compare(@Nullable Object a, @Nullable Object b, Order by) {
    calculator.steps++;
    if (!(a instanceof Span || b instanceof Span)) {
      return isOpaque(a) || isOpaque(b) ? HIDDEN : Integer.signum(by.compare(a, b));
    }
    if (a instanceof Span span && span.equals(b)) {
      return 0;
    }
    if (isOpaque(a) || isOpaque(b)) {
      return OPEN;
    }
    int sign = Integer.signum(by.compare(Span.end(a, false), Span.end(b, true)));
    return sign != 0 && sign == Integer.signum(by.compare(Span.end(a, true), Span.end(b, false)))
        ? sign
        : OPEN;
  }

  private static boolean isOpaque(@Nullable Object value) {
    return value instanceof Unknown || (value instanceof Span span && span.isPartialSum);
  }
}
