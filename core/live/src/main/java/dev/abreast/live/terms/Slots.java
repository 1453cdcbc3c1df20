package dev.abreast.live.terms;

/** Finds what has stayed when an array is replaced, without reading the objects in it. */
public final class Slots {
  private Slots() {}

  /**
   * For each element of {@code next}, a slot of {@code old} that holds that very object, or -1. No
   * slot is given twice. It takes one pass if few are new, and the others have kept their order.
   */
  @SuppressWarnings("ReferenceEquality") // Comparing more would read them.
  public static <T> int[] match(T[] next, T[] old) {
    int[] slots = new int[next.length];
    boolean[] isTaken = new boolean[old.length];
    int at = 0;
    for (int slot = 0; slot < next.length; slot++) {
      slots[slot] = -1;
      for (int tried = 0; tried < old.length && slots[slot] < 0; tried++) {
        if (old[at] == next[slot] && !isTaken[at]) {
          isTaken[at] = true;
          slots[slot] = at;
        }
        at = at + 1 == old.length ? 0 : at + 1;
      }
    }
    return slots;
  }
}
