package dev.abreast.view.row;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RowBag} for each number from 0, as a rule those of a {@link RowTable}. Most hold one
 * row, which costs no object.
 */
public final class RowBags extends RowColumn {
  private static final int BAG_BYTES = 128;
  private static final RowBag[] NO_BAGS = {};

  /** The bags that hold several rows. */
  private @Nullable RowBag[] large = NO_BAGS;

  private long roundingOfBags;

  /** The bag may keep the array, which must not change. */
  public void add(int number, @Nullable Object[] values, long weight) {
    RowBag bag = large(number);
    if (bag != null) {
      addToLarge(number, bag, values, weight);
    } else if (!has(number)) {
      putLone(number, values, weight);
    } else {
      addToLone(number, values, weight);
    }
  }

  public boolean isEmpty(int number) {
    return !has(number) && large(number) == null;
  }

  /** A copy of one bag's contents. */
  public List<Row> rows(int number) {
    if (has(number)) {
      return List.of(new Row(valuesAt(number), weightAt(number)));
    }
    RowBag bag = large(number);
    return bag == null ? List.of() : bag.rows();
  }

  /** Empties a bag, and returns what it held. */
  public List<Row> take(int number) {
    List<Row> rows = rows(number);
    if (has(number)) {
      erase(number);
    } else {
      rows.forEach(row -> add(number, row.values(), -row.weight()));
    }
    return rows;
  }

  @Override
  long roundingBytes() {
    return super.roundingBytes() + roundingOfBags;
  }

  private @Nullable RowBag large(int number) {
    return number < large.length ? large[number] : null;
  }

  private void putLone(int number, @Nullable Object[] values, long weight) {
    put(number, Packer.of(values, weight, MAX_BYTES), values);
  }

  private void addToLone(int number, @Nullable Object[] values, long weight) {
    long loneWeight = weightAt(number);
    if (matches(number, Packer.of(values, loneWeight, MAX_BYTES), values)) {
      erase(number);
      if (Math.addExact(loneWeight, weight) != 0) {
        putLone(number, values, loneWeight + weight);
      }
      return;
    }
    RowBag bag = new RowBag();
    bag.add(valuesAt(number), loneWeight);
    erase(number);
    large = number < large.length ? large : Arrays.copyOf(large, capacity());
    large[number] = bag;
    grow(BAG_BYTES);
    addToLarge(number, bag, values, weight);
  }

  private void addToLarge(int number, RowBag bag, @Nullable Object[] values, long weight) {
    bag.add(values, weight);
    if (bag.size() == 1) {
      Row last = bag.rows().getFirst();
      bag.add(last.values(), -last.weight());
      large[number] = null;
      grow(-BAG_BYTES);
      putLone(number, last.values(), last.weight());
    }
    grow(bag.takeGrowth());
    roundingOfBags += bag.takeRoundingGrowth();
  }
}
