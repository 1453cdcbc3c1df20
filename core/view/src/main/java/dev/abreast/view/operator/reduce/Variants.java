package dev.abreast.view.operator.reduce;

import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Order;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.eval.Tag;
import dev.abreast.view.operator.Run;
import dev.abreast.view.row.FlatBags;
import dev.abreast.view.row.FlatTable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers groups of rows that are alike, such as 1 and 1.0, and knows the least row of each, which
 * is the one to show. Nearly always they are all the group's key itself, and only a count is kept.
 * A key is in the form of {@link Equality#groupKey}, which is less than any other form.
 */
class Variants extends FlatTable {
  /** The first word that is free for other uses. */
  static final int WORDS = 1;

  private static final int PLAIN = 0;

  private @Nullable FlatBags others;

  Variants(int values, int words) {
    super(values, words);
  }

  /**
   * The key of the frame's row, in slots from 0, or null if the row is in that form already.
   *
   * @param compared how many of the first slots hold values of the query. The rest are taken as
   *     they are
   */
  @SuppressWarnings("ReferenceEquality") // A value that is its own group key comes back as it is.
  static @Nullable Registers keyOf(Run run, int[] slots, int compared) {
    Registers key = null;
    for (int i = 0; i < compared; i++) {
      int slot = slots[i];
      byte tag = run.tag(slot);
      if (tag == Tag.OBJECT || (tag == Tag.FLOAT && run.real(slot) == Math.rint(run.real(slot)))) {
        Object value = run.get(slot);
        Object own = Equality.groupKey(value);
        if (own != value) {
          key = key == null ? copyOf(run, slots) : key;
          key.set(i, own);
        }
      }
    }
    return key;
  }

  /** The group of the frame's row among those of an owner, given its {@link #keyOf}. */
  final int open(Run run, long owner, int[] slots, @Nullable Registers key) {
    if (key == null) {
      return findOrAdd(owner, run, slots);
    }
    int[] positions = new int[slots.length];
    Arrays.setAll(positions, position -> position);
    return findOrAdd(owner, key, positions);
  }

  /** Counts a row in the key's own form, and returns how many there are. */
  final long count(int group, long weight) {
    return addToWord(group, PLAIN, weight);
  }

  /** Counts the frame's row, given its {@link #keyOf}. */
  final void count(Run run, int group, int[] slots, @Nullable Registers key, long weight) {
    if (key == null) {
      count(group, weight);
      return;
    }
    others = others == null ? new FlatBags(slots.length) : others;
    others.add(group, run, slots, weight);
    run.holdGrowth(others);
  }

  final boolean isEmpty(int group) {
    return word(group, PLAIN) == 0 && (others == null || others.isEmpty(group));
  }

  /** Puts the least row of a group that isn't empty into so many slots in a row. */
  final void loadLeast(int group, int values, Registers target, int firstSlot) {
    FlatTable table = this;
    int least = group;
    if (others != null && word(group, PLAIN) <= 0 && !others.isEmpty(group)) {
      table = others;
      least = others.first(group);
      for (int row = others.next(least); row != NONE; row = others.next(row)) {
        least = isLess(others, row, least, values) ? row : least;
      }
    }
    for (int i = 0; i < values; i++) {
      table.load(least, i, target, firstSlot + i);
    }
  }

  private static boolean isLess(FlatTable table, int row, int other, int values) {
    int order = 0;
    for (int i = 0; order == 0 && i < values; i++) {
      order = Order.TOTAL.compare(table.get(row, i), table.get(other, i));
    }
    return order < 0;
  }

  private static Registers copyOf(Registers row, int[] slots) {
    Registers copy = new Registers(slots.length);
    for (int i = 0; i < slots.length; i++) {
      copy.copy(i, row, slots[i]);
    }
    return copy;
  }
}
