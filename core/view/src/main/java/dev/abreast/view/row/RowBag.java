package dev.abreast.view.row;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows with their weights, which may be negative. A row whose weight reaches 0 is gone. */
public final class RowBag extends RowTable {
  private static final int WEIGHT = 0;

  public RowBag() {
    super(1);
  }

  /** The bag may keep the array, which must not change. */
  public void add(@Nullable Object[] values, long weight) {
    int number = findOrAdd(values);
    if (addToWord(number, WEIGHT, weight) == 0) {
      remove(number);
    }
  }

  /** A copy of the contents. */
  public List<Row> rows() {
    List<Row> rows = new ArrayList<>(size());
    forEachNumber(number -> rows.add(new Row(key(number), word(number, WEIGHT))));
    return rows;
  }
}
