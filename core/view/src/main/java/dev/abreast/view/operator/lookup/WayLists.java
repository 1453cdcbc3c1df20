package dev.abreast.view.operator.lookup;

import dev.abreast.view.eval.Registers;
import dev.abreast.view.row.FlatTable;
import dev.abreast.view.row.Shelf;
import java.util.function.LongConsumer;

/**
 * The first elements that lead to each of some vertices. A row has a vertex as its key and an
 * element as its value. Those of one vertex are linked, and the caller keeps the list's
 * <b>head</b>. Heads and links are numbers of rows, plus 1.
 */
final class WayLists extends FlatTable {
  static final int EMPTY = 0;

  // The words of a row.
  private static final int WAYS = 0;
  private static final int NEXT = 1;
  private static final int PREVIOUS = 2;

  private static final int[] ELEMENT = {0};

  private final Registers sought = new Registers(1);

  WayLists(Shelf shelf, int place) {
    super(shelf, place, 1, 3);
  }

  /** Counts more or fewer ways from an element to a vertex, and returns the list's new head. */
  int count(int head, int vertex, long element, int change) {
    sought.setInteger(0, element);
    int row = findOrAdd(vertex, sought, ELEMENT);
    long ways = addToWord(row, WAYS, change);
    if (ways == change) {
      join(row + 1, head);
      return row + 1;
    }
    if (ways != 0) {
      return head;
    }
    int next = (int) word(row, NEXT);
    join((int) word(row, PREVIOUS), next);
    remove(row);
    return head == row + 1 ? next : head;
  }

  void forEach(int head, LongConsumer visitor) {
    for (int at = head; at != EMPTY; at = (int) word(at - 1, NEXT)) {
      visitor.accept(bits(at - 1, 0));
    }
  }

  private void join(int previous, int next) {
    if (previous != EMPTY) {
      setWord(previous - 1, NEXT, next);
    }
    if (next != EMPTY) {
      setWord(next - 1, PREVIOUS, previous);
    }
  }
}
