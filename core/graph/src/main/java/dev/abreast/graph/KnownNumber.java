package dev.abreast.graph;

/**
 * The number that a {@link Name} has for good in one dictionary of the last graph that was asked.
 * It spares readers the dictionary, whose cache lines the writer takes with every commit.
 */
public final class KnownNumber {
  private static final int NUMBER_BITS = 16;

  private volatile long storeAndNumber;

  KnownNumber() {}

  /** The number in the store with this positive serial number, or -1 if it is not known. */
  public int in(long store) {
    long known = storeAndNumber;
    return known >>> NUMBER_BITS == store ? (char) known : -1;
  }

  public void set(long store, char number) {
    storeAndNumber = (store << NUMBER_BITS) | number;
  }
}
