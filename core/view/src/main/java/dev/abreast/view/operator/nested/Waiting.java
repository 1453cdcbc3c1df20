package dev.abreast.view.operator.nested;

import dev.abreast.view.operator.RowQueue;
import dev.abreast.view.operator.Run;
import dev.abreast.view.row.FlatBags;
import dev.abreast.view.row.FlatTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The changes to some bags that wait for a {@link Join}'s flush. A row that waits is in its bag
 * already, with its old weight. Its note is twice its change plus 1, and it is on its scope's
 * <b>list</b>, which is known by its first entry.
 */
final class Waiting {
  static final int NO_LIST = -1;

  final FlatBags bags;

  /** For each entry, its row or {@link FlatTable#NONE}, and the next entry. */
  private int[] entries = IntArrays.EMPTY_ARRAY;

  private int end;

  Waiting(FlatBags bags) {
    this.bags = bags;
  }

  /** Takes the frame's row, and returns the scope's list. A new scope's rows don't have to wait. */
  int add(Run run, Scope scope, int list, int[] slots, long weight) {
    run.chargeForSlots(slots);
    int row = bags.open(scope.number, run, slots);
    if (scope.isNew) {
      bags.add(row, weight);
      return list;
    }
    long note = bags.word(row, FlatBags.NOTE);
    bags.setWord(row, FlatBags.NOTE, Math.addExact(note | 1, Math.multiplyExact(weight, 2)));
    if (note != 0) {
      return list;
    }
    if (end == entries.length) {
      entries = Arrays.copyOf(entries, Math.addExact(end, end + 4));
    }
    entries[end++] = row;
    entries[end++] = list;
    return end - 2;
  }

  /** Makes the changes of a list that are less than some weight, and appends them. */
  void commit(int list, long below, RowQueue target) {
    for (int entry = list; entry != NO_LIST; entry = entries[entry + 1]) {
      int row = entries[entry];
      long change = row == FlatTable.NONE ? below : bags.word(row, FlatBags.NOTE) >> 1;
      if (change < below) {
        entries[entry] = FlatTable.NONE;
        if (change != 0) {
          target.add(bags, row, change);
        }
        bags.setWord(row, FlatBags.NOTE, 0);
        bags.add(row, change);
      }
    }
  }
}
