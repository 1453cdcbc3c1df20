package dev.abreast.view.operator.reduce;

import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Order;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.eval.Tag;
import dev.abreast.view.operator.Run;
import dev.abreast.view.row.FlatBags;
import dev.abreast.view.row.FlatTable;
import dev.abreast.view.row.Shelf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers groups of rows that are alike, such as 1 and 1.0, and knows the least row of each, which
 * is the one to show. Nearly always they are all the group's key itself, and only a count is kept.
 * A key is in the form of {@link Equality#groupKey}, which is less than any other form.
 */
class Variants extends FlatTable {
  /** The first word that is free for other uses. */
  static final int WORDS = 2;

  private static final int PLAIN = 0;
  private static final int FIRST_OTHER = 1;

  private final Places places;
  private final int values;
  private @Nullable FlatBags others;

  /** Where a view has the groups, and the rows that are in another form than their key. */
  record Places(int groups, int others) {
    Places(Shelf.Layout layout) {
      this(layout.newTable(), layout.newTable());
    }
  }

  Variants(Shelf shelf, Places places, int values, int attachments, int words) {
    super(shelf, places.groups, values, attachments, words);
    this.places = places;
    this.values = values;
  }

  @Override
  protected boolean isRare(int word) {
    return word == FIRST_OTHER;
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
    others().add(group, run, slots, weight);
  }

  final boolean isEmpty(int group) {
    return word(group, PLAIN) == 0 && word(group, FIRST_OTHER) == 0;
  }

  /** Puts the least row of a group that isn't empty into slots in a row. */
  final void loadLeast(int group, Registers target, int firstSlot) {
    FlatTable table = this;
    int least = group;
    if (word(group, FIRST_OTHER) != 0 && word(group, PLAIN) <= 0) {
      FlatBags others = others();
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

  private FlatBags others() {
    others = others == null ? new FlatBags(this, FIRST_OTHER, places.others, values) : others;
    return others;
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
