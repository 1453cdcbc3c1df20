package dev.abreast.view.row;

import dev.abreast.view.eval.Registers;
import java.util.Arrays;

/**
 * A bag of rows for each number from 0, as a rule those of another {@link FlatTable}. A row has a
 * weight, which may be negative, and is gone once that reaches 0. All bags share one table, in
 * which a row's key is its bag, so a bag costs no object. Change it only through its own methods.
 */
public final class FlatBags extends FlatTable {
  private static final int WEIGHT = 0;

  /** A bag's rows are a list, linked both ways by their numbers plus 1. */
  private static final int NEXT = 1;

  private static final int PREVIOUS = 2;
  private static final int ARRAY_BYTES = 16;
  private static final int[] NO_BAGS = {};

  /** The first row of each bag, plus 1. */
  private int[] firsts = NO_BAGS;

  /** Each row has so many values. */
  public FlatBags(int values) {
    super(values, 3);
  }

  /** Adds copies of the row in these slots to a bag, or takes them out. */
  public void add(int bag, Registers row, int[] slots, long weight) {
    int number = rowOf(bag, row, slots);
    if (number == NONE) {
      int first = first(bag);
      number = addUnlisted(bag, row, slots);
      if (first != NONE) {
        list(first);
        list(number);
      }
      putInFront(bag, number);
    }
    if (addToWord(number, WEIGHT, weight) == 0) {
      discard(number);
    }
  }

  /**
   * The number of a row in a bag, or {@link #NONE}. Most are alone in theirs, and need no index.
   */
  public int rowOf(int bag, Registers row, int[] slots) {
    int first = first(bag);
    if (first == NONE || next(first) != NONE) {
      return first == NONE ? NONE : find(bag, row, slots);
    }
    return matches(first, bag, row, slots) ? first : NONE;
  }

  public boolean isEmpty(int bag) {
    return first(bag) == NONE;
  }

  /** The number of one of a bag's rows, or {@link #NONE}. A row that comes goes in front. */
  public int first(int bag) {
    return bag < firsts.length ? firsts[bag] - 1 : NONE;
  }

  /** The next row of the same bag, or {@link #NONE}. */
  public int next(int number) {
    return (int) word(number, NEXT) - 1;
  }

  public long weight(int number) {
    return word(number, WEIGHT);
  }

  /** Takes all copies of a row out of its bag. */
  public void discard(int number) {
    int next = next(number);
    int previous = (int) word(number, PREVIOUS) - 1;
    if (previous == NONE) {
      firsts[(int) key(number)] = next + 1;
    } else {
      setWord(previous, NEXT, next + 1L);
    }
    if (next != NONE) {
      setWord(next, PREVIOUS, previous + 1L);
    }
    remove(number);
    firsts = size() == 0 ? NO_BAGS : firsts;
  }

  /** Empties a bag. */
  public void discardAll(int bag) {
    while (!isEmpty(bag)) {
      discard(first(bag));
    }
  }

  @Override
  long otherBytes() {
    return ARRAY_BYTES + (long) Integer.BYTES * firsts.length;
  }

  private void putInFront(int bag, int number) {
    if (bag >= firsts.length) {
      firsts = Arrays.copyOf(firsts, Math.addExact(bag, 1 + bag / 2));
    }
    int next = first(bag);
    if (next != NONE) {
      setWord(number, NEXT, next + 1L);
      setWord(next, PREVIOUS, number + 1L);
    }
    firsts[bag] = number + 1;
  }
}
